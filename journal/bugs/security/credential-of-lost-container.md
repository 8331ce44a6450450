# A lost container's credential could reach a new one

**Found** by a model, in a test.

**Symptom.** [Random skips](../recovery/reused-container-ids.md) left a chance of about one in four million per container that an id
repeats after a restore. It was calculated, not observed.

**Cause.** A credential named its container only by the 32-bit id.

**Fix.** Servers accept only [registered credentials](../../credential-register.md), and a restore loses the entry together with the container.

**Rejected.** Ids that never repeat need state that survives the restore. Wider ids change every stored fragment and index.
Release 0.5.0 compared a random nonce of the container, which credentials of 0.4.0 and of `Credential::derive` lacked.

**Test.** `derived_credential_does_not_reach_a_later_container`.
