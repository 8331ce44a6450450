# A suspended put was taken for a dead one

Found by a model, in a test.

**Symptom.** A `put` that was stopped for 5 s during another `put` of its array failed.

**Cause.** Missing renewals were the only evidence of its death.

**Fix.** The writer binds an abstract Unix socket, which the kernel releases at its death. A `put` that can connect to it
leaves the staging array alone. This works only within a network namespace: from another host, a suspended writer is still
indistinguishable from a dead one.

**Rejected.** Leaving all reclamation to the servers breaks the promise that the next `put` frees a killed one. A process id
can be reused, and differs between namespaces.

**Cost.** One descriptor per replacement.

**Tests.** Case `suspended_put_is_reclaimed`; `test_staged_put_is_atomic_and_reclaimed_if_killed`.
The case `other_host_reclaims_suspended_put` is expected to fail.
