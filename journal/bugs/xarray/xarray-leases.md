# Retention deleted the checkpoints of open datasets

Found by a model, in a test.

**Symptom.** Reads failed with `EpochReclaimed` after `open_mfdataset(parallel=True)` on Dask's processes, and in a dataset
of 1,400 steps.

**Cause.** Unpickled copies held no lease, and the originals ended with the workers. A container has room for about 1,200
leases.

**Fix.** A range lease, whose id starts with 32 set bits, keeps its checkpoint and all older ones from retention. A dataset
of over 1,000 steps holds one instead of a lease per step. An unpickled open dataset acquires one lease per process, which is
a range lease if it has several steps.

**Rejected.** Refusing the open breaks long runs without retention. A lease per unpickled variable costs two updates of the
pool service per Dask task.

**Cost.** A range lease also keeps older steps that the dataset lacks, and an explicit deletion of any but its newest step
makes that step's reads fail. Unpickling waits up to 5 s for the pool. A checkpoint is unprotected between the end of the
original and the unpickling. One ordinary lease in 2^32 acts as a range lease.

**Since 0.7.0** a [range](../../bounded-leases.md) has a lower end, survives deletions, and is used above four steps.

**Tests.** Cases `xarray_parallel_open_unprotected` and `xarray_long_run_unprotected`;
`test_one_range_lease_protects_all_steps`.
