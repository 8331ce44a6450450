# The timeout of the Python tests asserted a speed

**Found by** a model's run of the Python tests on two cores of a loaded host. `test_failed_dataset_append_adds_all_records_or_none[url-3]`,
which repeats an append once for each of its commits, was ended after 120 s. The audit's test took 116 s.

**Cause.** The runner's timeout for hung tests was under twice the usual duration of the longest ones.

**Fix.** It is 600 s. No test's assertions, workload or seed changed.
Three tests have no other bound on their waits, so they keep their former timeouts: `test_reader_is_released_when_closed_or_collected` and
`test_appends_of_two_files_reach_a_live_reader` 120 s, and `test_killed_put_is_listed_until_the_servers_free_it` 240 s.
