# A credential's expiry came from its creator's clock

**Found** by a model, in a test.

**Symptom.** A credential of 3 s from a host whose clock was a day ahead still wrote after 15 s.

**Cause.** `credential create` added the lifetime to the local clock, but servers compare it with the median of theirs.
`credential list` chose `expired` by the local clock too.

**Fix.** The pool service's status has that median, and both commands use it.

**Rejected.** The pool time, which clients already have: it can differ from the servers' clocks by any amount.

**Cost.** One request per command.

**Tests.** The case `credential_expiry_uses_client_clock`.
