# Arrays that a rebuild has narrowed were not widened

**Found by** a model, in a test.

**Symptom.** Two of six servers were down until the rebuild ended. After their return an array still stored 2.00 bytes per byte instead of 1.50. Checkpoints were widened.

**Cause.** `classify_stripe` exempted an intact rewrite with at least half of the current width's payload, and a full 2+2 stripe has half that of 4+2.
The [earlier fix](narrow-rewrites.md) covered only narrower ones.

**Fix.** Such a stripe is widened alone if it has large fragments and that saves 3%, as the stripe of one value is. That ends, because only a wider result is accepted.

**Cost.** A return or an extension of a small pool copies these stripes whatever the budget. Their fragments become smaller.

**Test.** The case `rebuilt_arrays_stay_narrow`.
