# A late contact failed a flush

**Found by** a model's run of the main job on separate machines. Five of 40,000 ranks failed with "the pool service did not answer" after 30 s, although the pool service worked.

**Cause.** A session sends its pool service requests to one server, and left it only when that was silent or down. A starved server still answered polls for maps, but no ticket arrived through it.
Since late servers became slow instead of down, no map ended such a request either.

**Fix.** A request that changes nothing also goes to a server of another fault domain after 3 s, or after 0.5 s if the contact is slow, and to a further one whenever the wait has tripled. The first answer counts,
so nothing that advances is discarded. An update keeps one attempt at a time, and is repeated elsewhere after 3 s at a slow contact.

**Tests.** `a_lookup_is_answered_beside_a_late_contact` and `an_update_leaves_a_late_contact_that_is_marked_slow`, with mock servers. On real processes, the [job beside a starved machine](../../long-tail.md) completed.
