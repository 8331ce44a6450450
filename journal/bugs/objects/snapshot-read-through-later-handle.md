# A later array's handle read zeros at a snapshot

**Found** by a model in a test. An array was deleted and created again after a snapshot. The new handle read zeros and size 0 at that
snapshot, although the snapshot had data under the name.

**Cause.** A read below a handle's creation epoch was compared with the directory only to follow a replacement, or if it had found data.

**Fix.** Such a read fails with `NotFound` if another array had the name. A typed array's read that finds no data there now makes one lookup more.

**Test.** The case `snapshot_read_through_later_handle`, and `read_fails_at_an_epoch_of_an_earlier_array_with_its_name`.
