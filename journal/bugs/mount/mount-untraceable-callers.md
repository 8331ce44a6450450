# The mount refused or ignored valid calls of untraceable callers

**Found by.** A model, in a test.

**Symptom.** `ftruncate` to a former size always failed, and to the current size kept the set-ID bits. After a `chmod`,
`CAP_DAC_READ_SEARCH` had no effect.

**Cause.** Each such `ftruncate` counted as the kernel's truncation after a failed write. The mount's own `chmod` enabled
the repeated permission check, which takes unknown capabilities for none.

**Fix.** A truncation with a mode is the caller's. For a former size the mount reads the kernel's size back, and returns
`EINTR` if a repetition would succeed. Permissions that this mount has set need no repeated check.

**Cost and limit.** A C program must repeat that `ftruncate`. The kernel's own truncation advances the time too.

**Tests.** The cases `mount_refuses_truncation_to_former_size`, `mount_truncation_keeps_set_id_bits` and
`mount_ignores_capability_after_chmod`.
