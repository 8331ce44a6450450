# `status` overstated the tolerances and the remaining time of a maintenance window

**Found by** a model's review of the windows, and a model's test of the commands' output.

**Symptom.** While the rack still ran, `status` tolerated two failures, and a moment later one or none. `--for 36h` printed `expires in 2 days`.

**Cause.** The tolerances counted only the servers that had stopped. The duration was rounded to the nearest value of one unit.

**Fix.** The groups' leaders and the client count the servers of an active window as stopped. The duration is rounded down to minutes.

**Tests.** The cases `tolerance_anticipates_rack_stop` and `maintenance_expiry_is_overstated`.
