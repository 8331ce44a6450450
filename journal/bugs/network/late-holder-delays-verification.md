# One late server stalled every commit of an incremental variable

**Found by** a model's check of a recorded history, before any release.

**Symptom.** Beside one late server, a commit took 23 to 55 s. If another server restarted every 4 s, it failed with "still verifying its servers' fragments".

**Cause.** A leader compared all unverified holders with its index in one scan, waited for each at every page, and counted none as verified before the end. Any change of a member's entry
discarded the progress.

**Fix.** Each slow holder has its own scan, which runs beside the others and beside repairs. A scan resumes at its last page unless its holder has restarted or changed a device, or the leader has changed.

**Cost.** One more scan of the index per slow holder. A late holder still sets the pace until it is marked slow.

**Tests.** The case `late_server_blocks_incremental_commit`, and `a_comparison_resumes_unless_its_holder_has_changed`.
