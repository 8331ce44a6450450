# An append was stored twice after `dup2`

**Found by.** A model, in a test.

**Symptom.** A thread reopened a log during another's append of 8 MiB, and the last 7 MiB were appended again.

**Cause.** [Call identity](mount-call-identity.md) took any change of the position under the descriptor's number for the
end of the call.

**Fix.** Only the position that a short return leaves, which is the request's offset, ends the call.

**Cost and limit.** A replacement descriptor that is positioned at exactly that offset still ends it.

**Tests.** `replaced_descriptor_continues_the_call`; the case `mount_reopened_log_duplicates_append`.
