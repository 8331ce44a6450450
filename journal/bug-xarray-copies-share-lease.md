# Unpickled xarray datasets can lose their lease

**Found** by a model, as a tester. Retention deleted the steps of an open copy.

**Cause.** A process's copies share one lease without a reference count. It is reachable only through `Dataset._close`, which a selection
of variables drops.

**Open.** No fix was tried. The case `xarray_copies_lose_their_lease` is expected to fail.
