# A cold start sometimes had no leader for 7 s

**Found** by a model, in an occasional failure of `restarts_prevent_complete_scrub`, whose schedule assumes a prompt start.

Voters start Raft at slightly different times. The best of the first three won an election while a later and better one was polling its
peers. That one then began a second election, which deposed the winner, and which the winner's lease kept from succeeding. Nobody
campaigned again until Raft's timeout. It happened in 4 of 360 starts of 0.4.0, and in 16 of 360 with the surveys of a cold start.

A voter that has just seen another's vote now waits 0.3 s and polls again. `second_election_delays_cold_start` then showed it in none of 720 starts.

A window remained, which a run of all tests showed in 1 of 180 starts: the later voter began its election 0.8 ms after the earlier one, before that one's vote request had arrived. Both had
the same term, so the later deposed the winner, and the pool had no leader for 4 s. A voter now begins no first election within 0.1 s of its start. A cold start takes that much longer.

Repeated runs on a saturated host showed another window, in 4 of 15 runs of 60 starts. A restarted leader announces its own failure, so the others
choose a successor without it, while its own poll chooses itself. Only the 0.1 s separated the two campaigns. It now waits 0.3 s once if the others
have a quorum without it, in which case the successor begins sooner. The case then passed 19 of 19 runs, at a somewhat lower load.
