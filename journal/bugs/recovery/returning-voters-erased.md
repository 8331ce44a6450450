# Three voters that returned were erased

**Found by** a model, in a test of backups that stopped three of six servers for 30 s.

**Symptom.** The pool service never regained its quorum, although all disks were intact. Only `pool recover` could have restarted it.

**Cause.** After 20 s the leader took the three voters for lost. Without a quorum the map still listed their servers as up, so it chose those servers for the replacements,
and waited to confirm its leadership. The returning voters confirmed it, and its `Join` requests then erased their state.

**Fix.** `Join` lists the members. A server refuses it if its voter is one, unless that voter has failed to start for 20 s.

**Rejected.** Choosing the replacements again after the confirmation: a voter can still return between that choice and the request.

**Test.** `majority_that_returns_after_a_long_outage_keeps_its_state`, which did not end before the fix.
