# Audit records, the credential register and checkpoint sizes

An administrator could not tell who had deleted a checkpoint, which credentials existed, or how large a checkpoint was.
These choices follow from failure cases and request counts; none was timed.

| question | rejected | chosen |
|---|---|---|
| Where is a deletion logged? | At the receiving server or the leader: a crash after the commit loses the record, and a retry repeats it. | At every voter as it applies the entry, if the state changes. A restart repeats records, so each has its log index. |
| How are credentials listed? | Authenticating against a table, which would end all existing credentials. Registering on first use, which misses unused ones and adds requests to every job's start. | `credential create` and formatting register them. Authentication is unchanged, so older credentials work unlisted. |
| Where does a listing get sizes? | From each manifest, which grows with the ranks. From the catalog, whose stored layout would change. | From the manifest head: one index read per checkpoint. The C listing, which every rank may call, reads none. |
| How is the duration stored? | As a field. | It is the difference of the snapshot's epoch and the checkpoint's id, so old checkpoints have one too. |

## Audit records for every change

The first records covered deletions and credentials, through a match with a wildcard. Changes of the servers had none, and three of them reached the log
without their sender: the leader's checks had turned them into other operations. Each kind also had its own test for a repetition.

| option | outcome |
|---|---|
| a separate log entry after the change | Not built. A leader that fails in between leaves a change without a record. |
| the receiving server logs the request | Not built. It does not learn the result after a timeout, and its log can be lost with it. |
| one kind of entry with the sender, the request, and what the checks have made of it | Chosen. The voters log the record when they apply it, if the catalog's version or the servers have changed. |

The match over the requests now has no wildcard, so a new kind does not compile without a decision. A recovery is still logged only by its coordinator, and a rollback not at all:
servers see only its writes.
