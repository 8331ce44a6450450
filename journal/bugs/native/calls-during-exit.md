# Calls failed in exit handlers

**Found** by a model, in a test. Commits, writes and closes in `atexit` handlers and static destructors panicked, and the
program lost its data with exit status 0.

**Cause.** `exit` first destroys the thread-local variables that Tokio and the error message need. The library's own handler can
also run before the program's.

**Fix.** Such a call runs on a new thread, the message has a fallback without a destructor, and a call after the library's
handler registers that again. Moving only `block_on` would miss connecting and dropping the runtime. It costs one thread per
call during the exit.

**Tests.** c_commit_in_exit_handler, file_close_in_exit_handler_loses_writes, mpiio_calls_in_exit_handler.
