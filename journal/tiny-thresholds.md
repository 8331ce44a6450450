# Tiny thresholds

## Problem

A job of 256 ranks that defined a scalar after its fields could not commit. The fault needed two sizes at once: more than 256
directory entries, and at least 64 streams. An audit of 823,000 calls missed it, because it had 2 to 5 ranks.

## Options

Only the last was built. The others were rejected by argument.

| option | objection |
|---|---|
| fields of the options structs | About 90 values would pass through every layer, and become settings that users can break. |
| a Cargo feature | Servers and tests need one more build of the workspace, or feature unification puts it into a product. |
| one process-wide seed | Simulator seeds and `cargo test` run in parallel threads of one process. |
| a central table of names | Every new threshold edits two files, and the value leaves the code that it explains. |
| `PartialOrd` between integers and thresholds | Comparisons would stay as they are, but a second `PartialEq` for `usize` breaks type inference elsewhere. |
| **a constant in its module, variable only with debug assertions** | A long simulator run needs a profile with debug assertions. |

The value is a hash of the seed and the constant's path. It takes no number from the simulator's generator, so the first 90 seeds run
as before, and a new threshold changes no other's value. Processes agree on it without a message, which stored layouts need.
The path comes from `type_name` of a type inside the initializer; a file and line would change the values with every edit.

Thresholds register themselves with `inventory`. Counting only those that were evaluated would have missed the important case: in
the first run, both thresholds of replication were never evaluated, because the count of manifest copies was still a constant.

## Results

On a host with a load average of 70 to 260 on 32 cores, in the dev profile:

| run | result | time |
|---|---|---|
| tiny thresholds, seeds 0 to 7: 24 jobs of five ranks | passed | 70 s |
| seeds 8 to 39: 96 jobs | passed | 345 s |
| defaults, 256 to 4,096 writers, seeds 0 to 3 | passed | 25 s |
| seeds 4 to 27 | passed | 338 s |
| defaults, 1 to 70 writers, seeds 15 to 74 | passed | 169 s |
| simulator, seeds 90 to 129 | passed | 45 s |

The first version of the test with tiny thresholds took 142 s. Two steps instead of three, fields of 600 elements instead of 1,000,
and 30 array operations instead of 120 halved that.

The expectation was that these runs would find further faults. They found none.

`staggered_model.c` wrote a 521 by 389 grid on 256 MPI ranks, restarted on 96, and matched a serial integration bit for bit; so did 96
and then 256. Two other restarts on 256 ranks ended with `mpirun` reporting a rank that exited without finalizing, and with no failed
check. The cause was not established.
