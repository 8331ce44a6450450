# A commit across groups never finished beside a late index replica

**Found by** a sweep of delays, with three racks of nine 4 s late and one server killed.

**Symptom.** `OutcomeUnknown` after 30 s, with "the cross-group commit was aborted". With that fixed, the same with "waiting for the votes of" six groups.

**Cause.** The killed server used one of the three units in the budget of late units, so one late rack kept its index roles. A prompt participant aborted its intent after 8 s, although the coordinator was still collecting votes.
The coordinator also forgot all votes when it made the client retry after 5 s, so all had to arrive within one such period.

**Fix.** An intent that blocks nothing is aborted only if its commit is idle. After those 5 s the coordinator keeps the votes, and expects a retry, for 12 s.
The next attempt receives them like delayed messages, which it accepted already. Lateness that has lasted for 10 s marks up to half of the units slow.

**Cost.** The intents of a client that dies during such a wait last up to 17 s instead of 8 s. An intent that outlasts 8 s causes one inquiry per second.

**Tests.** `an_intent_outlasts_its_timeout_while_its_commit_waits_for_a_late_vote`, `lateness_marks_as_many_units_as_may_fail_and_half_of_all_if_it_lasts`, and
`late_racks_fail_no_call` with `CASE_RACK_COUNT=3 CASE_DELAY_SECONDS=4 CASE_VOTER_COUNT=0 CASE_IS_SUDDEN=1`.
