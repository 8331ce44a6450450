# One memory bound per process

## The problem

Each handle and each connection had budgets of its own, whose defaults ignored the job's limits. With stalled servers a rank grew by 319 MiB, which is
40 GiB on a host with 128 ranks, and a C program could not lower that from outside. Near `RLIMIT_DATA` an allocation failed, and Rust aborted the rank.

## Options

| option | result |
|---|---|
| One semaphore for all buffers | Rejected: it deadlocks. Copies can take all of it and then wait for parity, and open handles hold unfinished units indefinitely. |
| A fixed share per kind of buffer | Rejected: a rank either writes or reads, so half of a small bound would be unused. |
| Fallible allocation everywhere | Rejected: it does not help under a control group, where the kernel kills instead, and the small allocations would still abort. |
| One counter, with a guarantee per budget | Chosen. |

The existing budgets stay, and each also charges the counter (`session/src/memory.rs`). Read-ahead stops at half of the bound and queued writes at three quarters,
so the transfers that free them have room. A budget that holds only what it cannot release may always charge once more. That is the whole argument
against deadlock, and its price is the bounded excess in the manual. Pooled free buffers may fill what is not charged, so a second checkpoint still reuses the pages of the first.

A model allocates after it has opened its run, so a bound from the time of the connect is too high. Under a resource limit, each put and get reads
`/proc/self/statm`; without one it costs an atomic load. The bound is a third of what is left, because a charge precedes its allocation.

Gets, transfers and comparisons at first had only limits per call: 24 concurrent gets aborted with 192 MiB left. The batches of a connection's blocking gets now share one account.
A get waits only for its first batch, in order of arrival and under the session's timeout, and starts further ones only if there is room. A transfer's records and a comparison's
tiles are charged too, and their sizes follow the bound. File calls check the resource limits once per MiB, because a check reads `/proc`.

## Measurements

`memory_limit_bounds_all_buffers` writes 96 MiB through each of two handles, and reads one back. These are single runs of the development build.

| bound | growth of the resident memory |
|---|---|
| `EPOCHSTORE_MEMORY_LIMIT=32MiB`, one server stopped for 1 s | 31 MiB |
| the lowest default, from a launcher's rank count, likewise | 33 MiB |
| 160 MiB left below `RLIMIT_DATA`; below `RLIMIT_AS` | 52 MiB; 50 MiB |
| `EPOCHSTORE_MEMORY_LIMIT=32MiB`, 24 concurrent gets of 48 MiB (`concurrent_gets_exceed_memory_limit`) | 16 MiB |
| 24 MiB left | the put fails, and names the limit |

The effect of the default bound on a rank's rate has not been measured. From 4 GiB per rank on, a handle still gets its whole `put_buffer_bytes` and `get_buffer_bytes`.

## Limits

Another thread of the program can take the remaining memory during a call. Metadata is not charged. Plain arrays are bounded, but their calls are not refused near a resource limit.
