# A caller in another PID namespace kept a removed permission

**Found by** a model's test of a documented limit.

**Symptom.** After another host's `chmod` from 644 to 640, a user outside the group read the file in 10 of 10 attempts.

**Cause.** The caller's supplementary groups are unknown, and the repeated check accepted the group's bits or the others'.

**Fix.** It requires both. The group's suffice if no earlier mode gave the access to others, because the kernel's own check then proves the membership.

**Cost.** A supplementary member is refused after a change such as that from 644 to 640, until the kernel forgets the inode
(`group_member_is_refused_in_other_pid_namespace`).

**Tests.** `chmod_ignored_in_other_pid_namespace`.
