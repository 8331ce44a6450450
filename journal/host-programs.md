# Running inside a model, on a site's network

Cases that imitate compute nodes found these faults. Each is in `cases/environment/` or `cases/c_library/`.

## Threads and calls

| fault | fix | rejected |
|---|---|---|
| glibc takes static TLS out of each thread's stack, so 2 MB of `threadprivate` data crashed the library's threads. | Every thread's stack grows by the sum of the TLS segments (`transport/src/thread.rs`). The case passes with 64 MiB. | `__pthread_get_minstack` is private to glibc. |
| Each C run had its own connections: 258 descriptors for 10 runs on 20 servers. | Equal arguments share a connection, through weak references, so closing the last handle still ends its threads. | A lock during the connect would let one pool that is down delay the others. |
| A call from a signal handler that interrupted another panicked. | It is refused before any lock or allocation, with a constant message. | |
| -1 is not `FE_DFL_ENV` with glibc on POWER. | That target uses `__fe_dfl_env`. It has been neither compiled nor run there. | `feholdexcept` leaves flush-to-zero set. |

## Addresses

**Several addresses per name.** Connects start 150 ms apart, and the first to succeed wins. The host's winner and its family then come first.
A datagram goes to all addresses until an acknowledgment has come from one, and again once the server is suspected. Rotating among them was rejected: it loses half
of the first probes of every pair. A refusal proves a crash only at the winner, or at all addresses, because a server need not listen on every one.

**Lookups.** A rank looked up each server that it used, which is 5 million lookups for 40,000 ranks. The reply with the map now has the addresses that
the replying server has cached. They are not in the map itself, which would make every change of a name a Raft entry. The handshake verifies the server, so a wrong hint
costs only time. A rank looks a name up after a refusal, a failed handshake, or 3.5 s of silence; a shorter time would send all ranks to the name server after one lost SYN.
It ignores all hints if one contradicts its own lookup of the seed, as at sites where names differ by network. That comparison was impossible
where a server resolves its own name to a loopback address, as Debian's do. With the servers' network silent, a checkpoint of 32 MiB then took 6 to 7 s instead of 0.7 s,
and failed with a timeout of 3 s. If those addresses accepted connections without answering, each server cost 20 s. Now a rank without a comparable lookup makes one
before it takes hints (`client_resolves_names_to_other_network`).

## Kernels before 6.15

They cannot bound TCP's backoff, so a call resumed 5.3 s after a partition of 7 s. Now the session's watchdog examines connections that have been silent for 3 s. If the retransmission
timeout is above 3 s, and a new connect to the same address succeeds while it still is, the connection is replaced. The case then resumed after 0.5 s.
With nothing in flight, an empty frame is sent every 3 s, so that an outage also shows when the server's kernel is the one that backs off. That direction has no test.

`TCP_USER_TIMEOUT` was rejected, since it also ends a connection whose server is only not reading. A timer per connection would wake an idle model.
