# Audit records, the credential register and checkpoint sizes

An administrator could not tell who had deleted a checkpoint, which credentials existed, or how large a checkpoint was.
These choices follow from failure cases and request counts; none was timed.

| question | rejected | chosen |
|---|---|---|
| Where is a deletion logged? | At the receiving server or the leader: a crash after the commit loses the record, and a retry repeats it. | At every voter as it applies the entry, if the state changes. A restart repeats records, so each has its log index. |
| How are credentials listed? | Authenticating against a table, which would end all existing credentials. Registering on first use, which misses unused ones and adds requests to every job's start. | `credential create` and formatting register them. Authentication is unchanged, so older credentials work unlisted. |
| Where does a listing get sizes? | From each manifest, which grows with the ranks. From the catalog, whose stored layout would change. | From the manifest head: one index read per checkpoint. The C listing, which every rank may call, reads none. |
| How is the duration stored? | As a field. | It is the difference of the snapshot's epoch and the checkpoint's id, so old checkpoints have one too. |
