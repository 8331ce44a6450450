# Permissions were decided from cached attributes

**Found by.** A model, in a test, and by reading.

**Symptom.** With `--allow-other`, a user opened a file after another host's `chmod 600`, and removed root's file from a
sticky directory. A write kept new set-ID bits, or undid a concurrent `chmod`.

**Cause.** The kernel checks its cached mode, and the node of its earlier lookup. The mount cleared set-ID bits only if its
own cache had them, and then stored the whole mode.

**Fix.** Once a node's permissions have changed, `open` and `setattr` repeat the check with the latest attributes. The sticky
bit is checked inside the transaction that removes the name. Set-ID bits are cleared in a conditional update of the record,
also by the libraries' appends and truncations.

**Limit.** For a caller in another PID namespace, supplementary groups are unknown, so the repeated check
[grants only what is certain](permissions-in-other-pid-namespace.md). Its capabilities are unknown too, and count as none after another host has changed the permissions.

**Cost.** One lookup per unprivileged write, and with `--allow-other` per unprivileged removal or rename.

**Tests.** `check_sticky_directory` and `check_attributes` in `two_clients_see_consistent_files`; the cases
`mount_chmod_not_enforced`, `mount_sticky_directory_unlink_race`, `write_keeps_new_set_id_bits` and
`mount_write_undoes_chmod`.
