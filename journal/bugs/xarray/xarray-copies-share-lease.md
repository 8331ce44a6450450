# Unpickled xarray datasets can lose their lease

**Found** by a model, as a tester. Retention deleted the steps of an open copy.

**Cause.** A process's copies share one lease without a reference count. It is reachable only through `Dataset._close`, which a selection
of variables drops.

**Fix.** The last open copy releases the lease (`test_last_open_copy_releases_the_lease`).

**Open** for selections. They have no close function, so a lease in their variables would last until garbage collection, also after the close of
an `open_mfdataset`. The case `xarray_copies_lose_their_lease` is expected to fail.
