# Arrays that a rebuild has narrowed are not widened (open)

**Found by** a model, in a test.

**Symptom.** Two of six servers were down until the rebuild ended. After their return an array still stored 2.00 bytes per byte instead of 1.50. Checkpoints were widened.

**Cause.** By the code, `classify_stripe` exempts an intact rewrite with at least half of the current width's payload, and a full 2+2 stripe has half that of 4+2.
The [earlier fix](narrow-rewrites.md) covers only narrower ones. Larger pools whose rebuild narrows stripes have the same ratio or more; they were not run.

**Open.** No fix was tried. The exemption prevents endless rewrites, so a change needs long tests.

**Test.** The case `rebuilt_arrays_stay_narrow` is expected to fail.
