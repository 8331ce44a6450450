# A start without the drained servers lost an acknowledged change

**Found by** a model's test of the rule that lets [a pool start without its drained servers](drained-servers-block-start.md), before that rule was released.

**Symptom.** With 7 of 14 servers drained, a pool served with three voters and the drained servers, and created a container. Two of those voters then got old
disks. The pool started from them and the four servers that had been absent, without the container.

**Cause.** The rule assumed that only servers which are marked down miss a change, and those are limited. But draining servers count towards the majority
of a start, so a pool can serve while most of the others are absent. The rule also took "all servers that are up" to include a voter that was marked down.

**Fix.** The answers of draining servers are dispensable only if every voter answers. Three of those have logged each committed entry, and at most two disks are old.

**Cost.** With a silent voter, a start needs over half of all reachable servers, drained ones included, as in release 0.6.0.

**Tests.** `a_start_without_draining_servers_needs_every_voter`, and the cases `drained_start_omits_silent_voter` and `drained_start_omits_down_voter`.
