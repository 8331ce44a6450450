# Repeated restarts postponed rebuild, scrub and garbage collection for ever

**Found by.** A model, by reading and in a test.

**Symptom.** With periodic restarts, a dead server was never rebuilt, a corrupt fragment was never scrubbed, and
unreferenced fragments were never deleted.

**Cause.** Each of these kept its progress or timer in memory, and began anew: the rebuild delay, the scrub's position
in a scope, and the leader's expiry window.

**Fix.** A server that is down in a process's first map gets no delay. A scrub starts at a position that follows from
the incarnation, and consecutive ones are spread evenly. A holder moves the expiry fence past copies that are undecided
after 100 s.

**Rejected.** Storing the times and the position: three more durable records for what the map, the incarnation and a
copy's generation already give.

**Cost and limits.** A leader that restarts while another server reboots begins a rebuild that waiting would have
spared.

**Tests.** Cases restarts_postpone_rebuild, restarts_prevent_complete_scrub and failovers_postpone_garbage_collection.
