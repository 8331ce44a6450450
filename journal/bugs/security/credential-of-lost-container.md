# A lost container's credential could reach a new one

**Found** by a model, as a tester.

**Symptom.** [Random skips](../recovery/reused-container-ids.md) left a chance of about one in four million per container that an id
repeats after a restore. It was calculated, not observed.

**Cause.** A credential named its container only by the 32-bit id.

**Fix.** A container has a random 64-bit nonce, the id of the branch that created it. `credential create` mixes it into the
secret, and servers compare it at every request. A server whose catalog does not have the container yet answers only lookups.

**Rejected.** Ids that never repeat need state that survives the restore. Wider ids change every stored fragment and index.
Refusing all unregistered credentials breaks programs that derive their own.

**Cost.** One lookup per request. A lost container's credential gets `Unavailable` for anything but an open until the ids pass
its own. Credentials of 0.4.0, and those of `Credential::derive`, have no nonce and keep the old chance.

**Tests.** `credential_of_a_lost_container_does_not_reach_a_new_one_with_its_id`.
`derived_credential_does_not_reach_a_later_container` is expected to fail.
