# A case's abort raced with the check of dead processes

**Found by** a model's repeated runs of the cases on a loaded host.

**Symptom and cause.** `shared_commit_under_faults` killed a rank, waited 1 s, aborted, and required the error "was aborted". The owner checks
its host's processes every 2 s, and then fails the commit with "has ended without closing", as CK28 promises. The case failed 1 of 20 runs.

**Fix.** The pending commit and the abort's error are checked with a paused rank, where only they are right. A second attempt has the killed
rank, and accepts either error if all writers get the same one. It passed 20 of 20 runs, and 3 of 3 with 4 s between the kill and the wait.

**Cost.** The case takes about 2 s longer.

**Test.** `shared_commit_under_faults`.
