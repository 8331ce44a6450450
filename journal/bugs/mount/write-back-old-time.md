# `stat` showed the old time after a queued write

**Found by** a model that read the code.

**Symptom.** With `--write-back`, a file had new bytes and its old modification time for up to 2 s.

**Cause.** The time was stored only when the write's block was sent.

**Fix.** A read of the attributes first stores the time if writes are queued. A sync waits for that update, so it cannot replace a later `utime`.
A time that only this host reports was rejected, because the stored one could be lower.

**Tests.** `write_back_keeps_old_modification_time`.
