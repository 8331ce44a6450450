# A verified checkpoint could not be opened

Found by a model's test of damage beyond the redundancy.

**Symptom.** With one of eight copies of a manifest unreadable, `checkpoint verify` succeeded, and an eighth of the readers failed.

**Cause.** The verification and exports read copy 0, and readers one random copy.

**Fix.** The verification reads all copies. A stream's reader can have copies, with which it continues, also for the small variables in the manifest. It remembers the one that worked.

**Cost.** A reader waits for the timeout of an unreadable copy once. It tries four, so that an unreadable checkpoint does not take a hundred timeouts.

**Test.** Case `verify_skips_manifest_copies`. It accepted either remedy, and now requires both. Its verifications run at once, because each waits 30 s for the damaged copy.
