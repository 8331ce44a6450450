# Other writers starved a Dask append

**Found** by a model, in a test of [a fix](xarray-paused-dask-worker.md). No release had these bugs.

| symptom | cause | fix | test |
|---|---|---|---|
| Two repeated appends with tasks of 5 s added no record in 60 s. | Only a finished write renewed the markers, so each append fenced the other. | The caller's timer renews them again. | `test_dask_append_renews_its_markers` |
| An append of 30 variables was pending while another client changed an attribute 10 times per second. | The changes ignored the markers during the commit, which requires the versions of all documents. | The commit first stores markers that attribute changes wait for. | `test_attribute_change_waits_for_the_commit_of_a_dask_append` |

**Cost.** One more commit per Dask append. A paused worker delays other appends and resizes.
