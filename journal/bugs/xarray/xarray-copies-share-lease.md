# Unpickled xarray datasets can lose their lease

**Found** by a model, in a test. Retention deleted the steps of an open copy.

**Cause.** A process's copies share one lease without a reference count. It is reachable only through `Dataset._close`, which a selection
of variables drops.

**Fix.** The last open copy releases the lease (`test_last_open_copy_releases_the_lease`).

A selection has no close function, so its lazy variables now refer to the lease (`xarray_copies_lose_their_lease`), which lasts until the unpickled selection
is collected. In a pickle that also has the close function, that reference becomes weak. Otherwise the variables of an `open_mfdataset` would keep the lease after its close.
