# A slow compaction failed a write

**Found by** a model's reading of the refusals for lack of space.

**Symptom.** A target with reclaimable segments answered `NoSpace` once a store had waited for 2 s. A client repeats that for only 5 s.

**Cause.** Only deletions counted as reclamation. Scattered ones free nothing until compaction has copied the rest of their segments.

**Fix.** While compaction has work left, a client's store gets `ReclaimingSpace`, which it repeats until its timeout. A full file system is exempt, because compaction may never finish there.

**Cost.** A write that does not fit even afterwards fails later.

**Test.** `a_refusal_is_not_final_while_compaction_has_work_left`. No case shows it with a slow device.
