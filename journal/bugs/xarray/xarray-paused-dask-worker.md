# A paused Dask worker delays other appends and resizes

**Found** by a model, in a test of [a fix](xarray-failed-append.md). An attribute change took 20 s while a worker was stopped for 20 s.

**Cause.** A timer in the caller renews the append's markers, whatever the tasks' progress.

**Fix** for attribute changes. They ignore the markers until [the final commit](xarray-starved-dask-append.md), which reloads the documents.

**Open** for appends and resizes. A task that changes the shape of its own append's array deadlocks.

**Tried.** Only a task's finished write renewed the markers. A slow task is indistinguishable from a paused one, so
[two appends fenced each other](xarray-starved-dask-append.md) without any fault. That change was reverted.

**Tests.** `test_attribute_change_does_not_fence_a_dask_append`. Expected failure: `test_paused_dask_task_does_not_delay_a_resize`.
