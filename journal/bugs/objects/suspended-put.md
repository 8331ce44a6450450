# A suspended put was taken for a dead one

Found by a model, in a test.

**Symptom.** A `put` that was stopped for 5 s during another `put` of its array failed.

**Cause.** Missing renewals were the only evidence of its death.

**Fix.** The writer binds an abstract Unix socket, which the kernel releases at its death. A `put` that can connect to it
leaves the staging array alone. This works only within a network namespace: from another host, a suspended writer is still
indistinguishable from a dead one.

**Rejected.** Leaving all reclamation to the servers breaks the promise that the next `put` frees a killed one. A process id
can be reused, and differs between namespaces.

A later review built none of these:
- Sparing only the writers of other hosts breaks that promise for a job that restarts elsewhere, which is the common case.
- The resumed `put` could begin again, but not if it reads a pipe.
- The servers can tell the two apart, because a suspended process keeps its connections. That needs a request that names a client's connection, and no connection is
  permanent: the client replaces them, and a restart of the server ends them.

**Cost.** One descriptor per replacement.

**Tests.** Case `suspended_put_is_reclaimed`; `test_staged_put_is_atomic_and_reclaimed_if_killed`.
The case `other_host_reclaims_suspended_put` is expected to fail.
