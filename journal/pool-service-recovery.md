# Recovering the pool service without a quorum

## The problem

With three of five voters' state lost, no server could register, so all data was unreachable for good, however intact.

## Options

| option | why not |
|---|---|
| Recover automatically once three voters answer that they have no state | The survivors may lack committed entries. Accepting that loss is an operator's decision. |
| An offline tool that edits one voter's file | The operator must find the longest log, and nothing can compare it with what the other servers have seen. |
| Rebuild the state from all servers' disks | Group configurations could be inferred, but the catalog is stored only by voters. |
| An online command that surveys all servers | Chosen. |

The survivor appends two entries, the catalog and a membership of itself, under a new id and 2^20 terms ahead. Election,
recruitment and the removal of old voters are then the ordinary paths.

## What lost entries can break

| state | treatment |
|---|---|
| catalog | Running servers cache it, so the newest copy is adopted. |
| catalog versions | They jump by 2^32, because caches and groups ignore a version that they have seen. |
| container ids | They jump by 65,536. A reused id would give a new container a lost one's data and credentials. |
| map, incarnations, group configurations | Refused if any server's map comes from a later log index. Adopting that map is easy, but the configurations that followed it would be missing, and a group could silently adopt a superseded log. |

The command needs the server key, since no server can tell without the pool service whether an administrator is revoked.

Three old voters that return are a quorum of the old group, and a voter that hears from a leader never asked whether it was
replaced. A voter now neither starts Raft nor counts as active once it knows of a leader 2^19 terms ahead.

## Tests

`client: quorum_loss::` runs eight server processes. One test stops the pool, removes four voters' state, is refused with an
old log on the fifth, and recovers with its current log. The other kills three voters of a running pool, recovers, and
starts them again with their state. Neither loses entries; `recovery_adopts_a_cached_catalog_and_reuses_no_id_or_version`
covers that in the state machine.
