# Concurrent renames to one name blocked each other

**Found by** a model, in a test.

**Symptom.** Of 128 renames to one name, or 128 `pipe_file` calls for one path, most failed after their timeout.

**Cause.** The source's group coordinated a rename, so the target entry and the replaced file's record were guarded by intents in two
other groups. Two renames each got one, and blocked each other until an intent was aborted after 250 ms. The next two did the same.

**Fix.** The target's group coordinates, and checks the entry when it decides. Only the record needs an intent, and its holder waits
for no other rename.

**Cost.** None. Renames remain optimistic transactions, so enough contenders for one name can still exceed the timeout.

Of 1,024 threads on a loaded host, 46 failed with a conflict after 35 s.

**Tests.** The cases `concurrent_renames_to_one_name_time_out` and `concurrent_pipes_to_one_file_time_out`.
