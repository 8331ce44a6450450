# Servers used and erased directories that were not theirs

**Found by.** A model, in a test.

**Symptom.** After three servers ran for 15 s with each other's second disks, checkpoints were unreadable for good.
Disks of an earlier pool with the same key replaced the catalog or the index, and reads returned that pool's values.
`pool format` founded a second pool over stored data. An added disk lost a foreign `pool/`.

**Cause.** Only `pool/identity`, on one disk of a server, named the server and the pool's lineage, and a damaged
superblock disabled that check. `Inspect` looked only at `pool/`, which was also deleted recursively.

**Fix.** The superblock and the file `owner` name the address and the lineage. All directories are compared before a
replica moves or a file is deleted, and the registration carries their lineage. A directory of formats 1 to 4 is checked
by the servers that its index replicas name, and gets its owner only after the registration. `Inspect` fails on a server
with data or a failed disk. Only known names in `pool/` are read, copied or deleted.

**Rejected.** An owner inside the identity of every segment: an upgrade would make all segments foreign. Postponing the
sweep until leaders confirm a directory: its replicas would have been merged by then.

**Cost and limits.** One more file per directory. A start waits 5 s longer for a hung disk. A directory without an owner
and without `pool/` cannot be told from one of an earlier pool at the same server id, nor, if it has no index replica,
from another server's: it stores nothing that differs. That concerns the first start after the upgrade, and the loss of
both files.

**Tests.** Cases other_servers_disk_is_erased, swapped_second_disks, damaged_superblock_admits_foreign_directory,
format_with_unlisted_first_disks, added_disk_deletes_foreign_pool_directory, earlier_format_disk_deletes_catalog and
earlier_format_disk_replaces_index. `servers_refuse_exchanged_devices_also_if_those_name_no_owner`,
`the_directory_of_another_server_is_refused_unchanged_despite_one_damaged_file`,
`foreign_entries_are_neither_copied_nor_deleted`.
