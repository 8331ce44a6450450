# fsspec files lost queued writes

**Found** by a model in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| Threads that shared a file overwrote 3 to 5 of 2,000 records. | The position was advanced after a call that releases the GIL. | One reentrant lock per file. A write advances the position first, for signal handlers. | `fsspec_threads_overwrite_writes` |
| A forked worker exited with 0 and an empty file. | Such a worker runs no `atexit` handler. | A `multiprocessing` finalizer flushes too, and later writes sync themselves. | `fsspec_worker_exit_loses_writes` |
| A transaction stored an open text file as empty. | The commit closed the file below its wrapper. | It closes the wrapper, or only flushes if it knows none. | `fsspec_transaction_drops_buffered_text` |
| A renamed marker was durable before earlier writes to other files. | A rename flushed only the files that it moved. | It flushes all of the process's files in that container. | `rename_skips_other_queued_writes` |

Reserving ranges without a lock was rejected, because a read's length is known only afterwards. The cost is that the calls of one
file object run one at a time. A text or compression wrapper that is never flushed still loses its own buffer, as with a local file.
`test_threads_use_distinct_positions` forces the race.

A test found that flushing all files made renames fail. A flush used the native file after another thread had closed it; it now
keeps its own reference (`fsspec_move_fails_during_other_close`). One file's failed append failed every rename; once reported, it now
fails only renames that move that file. `test_file_races.py` forces both.
