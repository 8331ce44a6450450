# The duration and reliability of CI

## Problem

CI took 29 to 37 minutes on 32 cores: in one cold run, 7.5 for builds, 6 for the suites and 15 for the cases. It refused two of
four changes, and four of those failures were never identified, because their logs were gone.

- The phases ran in sequence, and a failing one hid the later ones.
- A case started when a sample of the load showed idle cores. That took 0.3 s per case, and did not limit what ran already.
- 13 cases compiled Rust programs and 26 the Fortran module, beside cases that measure time.
- All pools shared one disk, so one case's `fdatasync` delayed the others.

## Design

Builds come first. Then suites, linters and cases share one queue, scheduled from a table of measured costs
([manual](../scripts/README.md)). Cores form sets of four. A job reserves 1.3 times its mean usage, and at least a quarter of a
core. Jobs that need whole sets start first, the widest and longest first. Others pass a waiting job only if they do not delay it.

Each job's parent is the init process of a PID namespace. It therefore reaps the servers and gets their CPU time, without
cgroups. After SIGKILL it aborts the FUSE connections and thaws the file systems of processes that remain. Three probes that timed
out with a frozen file system, a hung disk and a stopped mount left no loop device, and ended within 3 s.

## Gains

Every measurement is a single run on 32 cores with a load average of 50 to 160 from other work, so CPU seconds are more reliable than
wall times. *Simulated* figures replay the table through the scheduler. That gives 601 s for the queue, which took 660 s.

| change | its own gain |
|---|---|
| One queue with reservations, without load sampling | 21 minutes to 11, together with the next four rows. The sampling alone was 200 s in series. |
| Long and wide jobs first | 642 s to 601 s against the order of names, simulated |
| One executable for the cases' Rust clients, in the product's build | One Cargo build and 12 links fewer; not timed. Examples would each instantiate and link the client library. |
| The Fortran module once per compiler and flags | 18 cases take 1 CPU s instead of about 8. |
| Optimization level 2, and data on tmpfs | Not timed alone |
| Third-party crates from a cache | Clippy takes 162 CPU s instead of 617. The three other builds were not timed with it. |
| The old release's binary from the cache | 929 CPU s |

| build, without the cache | Rust tests | product | Python extension | Clippy |
|---|---|---|---|---|
| CPU s, in two runs | 3,764; 4,337 | 1,914; 2,265 | 812; 1,048 | 617 |

The queue uses 9,400 CPU s, which is 290 s of 32 cores.

## Rejected options and wrong guesses

- **Reserving twice the mean usage** takes 779 s, simulated, and 1.5 times 655 s. In a run of all other cases on shared cores under that
  load, none failed because of it, so only those that measure time need the margin.
- **16 cores for each of the 13 exclusive cases.** Ten use under three on average.
- **16 cores for `silent_rack_fails_checkpoint`.** It failed in both loaded runs. On nine otherwise idle cores its puts took 15.9 s of
  their 20 s: the failover of 999 servers is CPU-bound. It gets 32 cores, as it had before.
- **Caching the workspace's crates.** Cargo compares their sources by modification time, so a shared target directory can pass a stale
  build. Sources from the registry are immutable.
- **One build for tests and product** would put deliberate bugs and Tokio's `test-util` into the tested product.
- **The extension in the product's build** would leave `pip install` untested.
- **Failing every expected failure that passes.** Four did not occur in the first run. Only deterministic ones fail then.

## Where the remaining time goes

A later run took 239 s for builds and 690 s for the queue, which used 12,850 CPU s. Its table replays in 626 s, and its reservations alone
need 617 s of 32 cores. A better order therefore gains at most 9 s; only smaller reservations or less work shorten it.

| reservation | core seconds | used |
|---|---|---|
| the two Python suites | 3,660 | 85% |
| the six Rust test jobs | 2,960 | 56% |
| other jobs with cores of their own, mostly cases that measure time | 3,160 | not summed |
| all other jobs | 9,970 | not summed |
| each job without a row in the table | 156, or 5 s of the queue | |

In a sixth of the Python tests, with the dev profile, the servers took over half of the CPU time, spread over many tests. Fewer groups
in their pool might reduce it, but also the operations that cross groups, so that was not tried.

## Do the race cases still detect their bugs?

Eleven cases of races in c6b619c ran against that commit, with the new profile, tmpfs and core sets. Ten failed with their bugs' symptoms:
`cross_group_write_observed_half_applied`, `rename_observed_half_applied`, `concurrent_makedirs_not_found`,
`deleted_attempt_still_commits`, `paused_server_restores_pin`, `mount_open_during_replacement`, `mount_rename_succeeds_twice`,
`mount_create_fails_with_stale_handle`, `mount_seek_end_is_stale` and `mount_signal_duplicates_append`.

`own_background_commit_fences_beginning` passed. In all it failed in 3 of 4 runs on tmpfs, and in 3 of 3 on a disk, where it now runs.
