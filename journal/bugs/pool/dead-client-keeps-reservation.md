# A killed client's reservation delayed updates

**Found by** a model's review of the reservation of a subject, against P6.

**Symptom.** The renewal of a snapshot waited 5.9 s for a killed client, whose deletion of it had been superseded twice.

**Cause.** A reservation lasted up to 8 s, and P6 allows 4 s.

**Fix.** It lasts at most 2.5 s. The leader cannot tell a paused client from a distant one, so only this bound limits the delay.

**Cost.** An update needs two round trips. A client whose round trip exceeds about 1.1 s can again be superseded until its timeout, while others keep changing the subject.

A longer reservation after further refusals would bring the first bug back for such a client. Both bounds can hold only if the waiting client renews its reservation without waiting for answers. That was not built.

**Tests.** `killed_client_blocks_renewals`, and the expected failure `renewals_starve_distant_client`.
