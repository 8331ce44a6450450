# The pool service's leadership changed four times per second

**Found by** a [run of 27,000 ranks](../../main-job-time.md): about 220 leaders in a minute, and no map.

**The wrong guess** was the transfer in `repair_voters`. Each transfer goes to a voter that the map ranks strictly higher, so transfers alone cannot form a cycle without a new map.

**Cause.** The rate is that of the voters' rounds of lateness, 250 ms. One prompt voter finds the leader late and deposes it. The election prefers the longest log and then the highest id, which can be another late
voter, and the verdict on that one is ready too. A late leader reaches no verdicts itself, so it marks and replaces nobody. With the datagrams to four voters 2 s late, 24 servers had 57 leaders in 20 s. A slow winner
that transfers the leadership back to a late voter continues the cycle as well.

**Fix.**
- An election prefers a voter with a current verdict, which proves that its own link is prompt.
- Whatever the reason, a leader that still runs is replaced at once only twice per minute. Its successors keep the leadership for 1, 2, 4 and then 8 s (`raft/tenure.rs`). Crashes and silence are exempt.
- A leader transfers only to a voter that has its log and answers a ping. A transfer to a stalled one stopped all commits until Raft's timers fired. Without a successor, the leader replaces the other voters meanwhile.

The same fault now causes one election. The full-size run has not been repeated.

**Cost.** After many changes, a slow, late or draining leader stays for up to 8 s. A voter's status has one more field.

**Tests.** `late_voters_exchange_leadership`, and `the_tenures_of_a_series_double_and_an_isolated_leader_has_no_protection`.
