# Ctrl-C did not interrupt an interpreter embedded in a second thread

**Found by** a model, in a test of [an earlier fix](python-blocked-threads.md), which caused it. A blocked call returned only at its timeout. No release had the bug.

**Cause.** `is_main_thread` compared the thread id with the process id. Python's main thread is the one that initialized it.

**Fix.** Each thread asks Python once per process, at the start of a call, where it has the GIL. `signal.signal(SIGINT, None)` changes nothing, and raises `ValueError`
exactly in the threads that run no handlers. After any other result the thread checks for signals.

**Rejected.** `threading.main_thread`, which before Python 3.13 is the thread that first imported `threading`.

**Cost.** One `getpid` per call.

**Tests.** `test_ctrl_c_in_an_interpreter_embedded_in_a_second_thread`, and `test_ctrl_c_after_a_fork_in_a_worker_thread` for the cached result.
