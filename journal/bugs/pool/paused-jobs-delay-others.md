# A suspended job delayed other clients for a minute

**Found** by a model, in a test. With 1,000 writers or 400 readers stopped by SIGSTOP, one call of another client took 37 to 86 s.

## Cause

A server learned that a peer was paused only by giving it the link and waiting for the grant to expire. The wait of a live client
was therefore at least linear in the paused connections ahead of it.

- Writers: at most 1 MiB was granted at a time, and the timeout grew while the link carried nothing.
- Readers: a paused process's kernel still accepts replies, but acknowledges each after 40 ms. That looked like congestion, so the
  host's window shrank to one reply, and the server sent 25 replies per second. The unsent replies also held the reply budget,
  and their connections could be evicted only after a grant.

## Fix

A `Probe` frame asks a peer's process for an answer. It costs 32 bytes, so all peers can be asked at once. While transfers wait, the
server probes the latest grantee every 40 ms. If a fifth of these samples are silent, it probes every connection with outstanding
requests. A silent connection leaves the queues of the link and of the reply budget, and counts as stalled for eviction. It returns
at the current virtual time when any packet arrives.

Options that lost:

- Doubling the grants after each round without progress gives a logarithmic wait, but releases a burst when a partition heals.
- My first trigger counted grants without progress for 0.3 s. It fixed the writers, and left the readers at 59 s, because
  their grants do progress, slowly.

## Cost

Up to 25 probes per second and direction while a link has a backlog, and one per busy connection and second while many peers
answer late. The frame is part of wire format 5.

## Tests

The cases `paused_writers_delay_other_writer` and `paused_readers_delay_other_reader` now have longest calls of 0.7 s and 1.0 s, on a
loaded host. `a_sender_does_not_wait_until_each_paused_one_has_had_a_grant` counts grants instead of time.
It once assumed that the last connection is suspended before it gets a grant. With 40 copies on one core, that was false in 12 of 200 runs.
