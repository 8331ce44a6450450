# A terminated NetCDF export left its partial file

**Found** by a model, in a test. After `SIGTERM` to all processes, as a batch system sends it, a hidden directory kept all bytes written so far.

**Cause.** The worker removes that directory when its parent ends, but the signal ended the worker too.

**Fix.** The worker ignores `SIGHUP`, `SIGINT` and `SIGTERM`. It still exits with its parent.

**Limit.** `SIGKILL` to both leaves the directory. A repetition cannot tell it from a running export's without locks, which a mount refuses.

**Test.** `terminated_export_leaks_partial_file`.
