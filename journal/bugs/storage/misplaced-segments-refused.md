# A server refused its directory whose only segment was misplaced

**Found by** `two_servers_start_with_swapped_files_and_repair_them`, which failed in two of seven runs.

**Cause.** Such a directory takes the segment's identity, and then has no owner, although its file `owner` names this server. So the
check for disks of earlier formats examined its fragments, and found them foreign.

**Fix.** That check skips a directory in which a file names this server.

**Test.** `server_repairs_its_directory_whose_only_segments_are_misplaced`. Without the fix it failed in 3 of 13 runs.
