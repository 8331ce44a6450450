# After 4,096 restarts, a discarded epoch returned the backup's values

**Found by** a model's test, which restarted a restored pool 4,100 times.

**Cause.** A group dropped its oldest [gap](../../restore.md), and then took those epochs for intact.

**Fix.** No gap is dropped. Each restart from disks adds 20 bytes to a group's image, so one per hour costs 175 kB a year.

**Rejected.** Merging old gaps refuses the checkpoints between them. Exempting pinned epochs from that trusts a lease, which a reader from the discarded
history can create. Dropping the gaps below the horizons is unsafe, because groups apply a horizon at different times, and ask each other.

**Test.** `a_discarded_epoch_stays_unreadable_after_thousands_of_restarts`.
