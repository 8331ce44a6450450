# The main job's concurrency on release 0.6.0

**Question.** Do 40,000 rank processes on 512 servers write compressed fields, with readers and a silent rack, without a failed call or a false verdict?
The shares by host, the compressed streams and the verdicts on flapping and slow servers have run with at most 1,536 ranks and 44 servers.

**Why many machines.** One host allows 32,768 threads, and the job has 5 million connections. Ranks in waves show the commit's cost, but not the congestion
that caused the false verdicts of the last such run. That run's 64 machines with 8 cores had no memory to spare, so this one has the same size.
