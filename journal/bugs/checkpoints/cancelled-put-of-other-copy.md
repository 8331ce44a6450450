# A commit succeeded without a cancelled put

**Found by** a model's test of the clients.

**Symptom.** In an outage, an alarm's exception ended a worker's put before its stream was registered. The worker then closed through another pickled copy, and the attempt committed
with the fill value, although the writer count was exact.

**Cause.** A cancellation failed only its own handle's queue. Python's wrapper then saw a handle that had failed already, and neither failed the process's other handles nor stored the failure.

**Fix.** The cancellation itself does both, in every language.

**Test.** `cancelled_put_of_other_copy_commits`.
