# One failed disk stopped all writes, and a full server stopped rebuild

**Found by.** A model, in a test.

**Symptom.** In a pool that was 55% full, one of a server's two disks failed. Rebuild filled the other, and every
checkpoint then failed with `NoSpace`. Stripes that other servers had room for stayed without redundancy.

**Cause.** A server kept its share whatever its disks, and damage was always repaired in place. One refused store failed
all moves of its stripe. A pass ended after 1,024 failures, and the next began with the same stripes.

**Fix.** A server that has lost a disk and is nearly full asks to be marked slow. Rebuild gives a slow member nothing:
it uses another member, or rewrites the stripe narrower. After `NoSpace`, a stripe's moves are ordered one by one. A
pass visits every stripe.

**Rejected.** Exiting, which discards the redundancy of the working disks. Draining, which moves all data and needs an
operator to undo. Reacting to fullness alone, which would narrow the stripes of a pool that fills evenly.

**Cost and limits.** Damaged stripes of any slow server become narrower in a pool of up to 18. A rebuild that cannot
store anything reads all of its stripes in each pass.

**Tests.** Cases failed_disk_stops_all_writes, full_server_blocks_rebuild_of_other and
failed_repairs_starve_later_stripes. `a_slow_server_gets_no_repaired_fragment`.
