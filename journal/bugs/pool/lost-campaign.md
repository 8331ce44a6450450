# A lost election left the pool without a leader for 12 s

**Found by** a run of CI on a fresh clone, in which `late_rack_fails_checkpoint` failed once. It passed 32 further runs.

**Cause.** The voter with the longest log campaigns after a leader's failure. A late leader still runs, and its entries can reach the others between that poll and the vote.
The candidate then loses. Its own vote no longer equalled the failed leader's, so it stopped, and the others took its higher vote for an election in progress. Only Raft's timers remained, and a loser's are the longest.
The logs of that run fit this, and a test that builds the state never got a leader without those timers.

**Fix.** The failure stays in force until a committed vote replaces it. A campaign that the polled logs doom is superseded at once, and one that can win gets 4 s, so slow disks cause no livelock.
The new candidate first adopts the highest vote, because in the same term the loser could depose it. Every vote request names the deposed leader, whose lease would otherwise refuse it.

**Test.** `lost_campaign_is_followed_by_another`.
