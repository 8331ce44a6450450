# Running servers kept a history that `pool recover` had discarded

**Found by** a model that read the code, and reproduced by another.

**Symptom.** Three paused voters that had been declared lost kept running after their return, with containers and maps that the pool did not have.

**Cause.** A registered server compared histories only when it received an update, and it receives none while its own versions are at least as high.

**Fix.** A server that hears of a leader from after a recovery has that leader verify its versions, as at a registration, and exits if it refuses.

**Rejected.** A verification after every election: only a recovery discards entries under running servers.

**Cost.** One request per server after a recovery. Servers behind a partition remain a second pool until it heals.

**Tests.** The case `lost_voters_outlive_recovery`.
