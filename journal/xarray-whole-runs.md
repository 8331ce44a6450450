# A whole run as one xarray dataset

## Problem

An analyst had to open each checkpoint and call `xarray.concat`. A point series over 50 checkpoints of an 8 MiB field then
received 420 MB, because Dask does not move a selection through a concatenation.

## Decoding

Stacking stored values and decoding once is wrong when `units` or `scale_factor` differ between steps. So each checkpoint
is decoded first. That makes opening proportional to steps times variables: 1.4 to 2.0 s for 20 x 400. Taking the
structure from the latest checkpoint alone would be faster, but omits variables that only earlier steps have.

The first version took the common type from xarray's `result_type`, which drops the length of text types. A comparison
with the iris sample files showed strings cut to one character; the type now comes from NumPy.

## Selections under Dask

Bytes received for 50 steps:

| design | `t[:, z, y, x]` | `sel`, then `isel` | difference of two points |
|---|---|---|---|
| one lazy array, and Dask's slice fusion | 0.83 MB | 420 MB | 420 MB |
| a subclass of `dask.array.Array` that selects from the source | 0.83 MB | 0.83 MB | 1.65 MB |
| a subclass of `xarray.Variable` that does the same (chosen) | 0.83 MB | 0.83 MB | 1.65 MB |

The Dask subclass failed in `Dataset.compute`, which refuses a mix of chunked array types. The variable finds the lazy
source in the array's graph, so it has no state that an in-place operation could outdate. Single checkpoints keep plain
variables, like those of a file.

## Task names

xarray names tasks after the arguments of `open_dataset`. The same URL denotes other data after a commit, so two datasets
in one graph would share values. For that reason URLs used to be refused. The subclass now adds a unique suffix.
