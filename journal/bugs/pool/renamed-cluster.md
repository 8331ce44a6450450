# `cluster stop` missed the servers of a renamed directory

**Found by** a model, in a test of the operator's tools.

**Symptom.** It printed `stopped 0 servers` and succeeded, while all ran.

**Cause.** A pid counted as a server only if its command line had the current path of the configuration.

**Fix.** It also counts if it is a server with an open file in that server's directory. A copy of the directory does not match.

**Rejected.** Trusting the pid file, because pids are reused.

**Cost.** None.

**Tests.** The case `cluster_stop_misses_renamed_directory`.
