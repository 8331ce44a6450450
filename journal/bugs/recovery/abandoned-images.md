# Each interrupted failover kept a copy of the index

**Found by** a model, by reading.

**Cause.** A host removed an attempt's image only once a higher configuration was recorded, because a delayed swap can still record the attempt.

**Fix.** A leader that ends an attempt before it has asked for the swap knows that none exists. It removes its own image, and tells the backups to remove theirs.

**Still open.** An attempt keeps its images until one succeeds if its leader crashes, if it had asked for the swap, or if that message is lost. No host can tell those from a swap in flight.
The pool service could refuse swaps under older maps, but then a failover could never end while maps change.

**Test.** `interrupted_failovers_keep_no_image_of_their_attempts`.
