# A punch through a stale handle was acknowledged without effect

**Found by** a model, in a test.

**Symptom.** After a replacement, a handle read the bytes that it had just punched.

**Cause.** Only `WriteExtents` carries a `validated_epoch` and is checked against tombstones.

**Fix.** `Batch::punch_array` adds a write of no extents in one of the punch's groups, built anew for each attempt. A batch that
requires the array's owner, such as a file's truncation, needs none.

**Rejected.** A `validated_epoch` in each of the three punch mutations would need three new stored variants.

**Cost.** None.

**Tests.** The case `punch_through_stale_handle`.
