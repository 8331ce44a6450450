# A truncation kept set-ID bits that another host had set

**Found by.** A model, in a test.

**Symptom.** After another host's `chmod`, a user's `ftruncate` left the mode 06777.

**Cause.** The mount cleared the bits only if the kernel sent a mode, which it does if its cached mode has them.

**Fix.** Every truncation by a user other than root clears them.

**Cost.** One more lookup per such truncation.

**Tests.** The case `mount_truncation_keeps_new_set_id_bits`.
