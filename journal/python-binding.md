# The Python binding

The goal was 90% of the Rust client's rate on large pieces, with handles that are safe across `fork` and pickling.

## Structure

The extension module exchanges only tuples and buffers, and NumPy's indexing rules are in Python. A key becomes a
hyperslab plus a view of the user's array, whose strides go to the dataset crate, so a transposed, reversed or broadcast
input is copied once. The buffer protocol is enough for that, so there is no dependency on NumPy's C API.

The crate is empty without its `extension` feature. `default-members` would not protect `cargo test --workspace`, and
pyo3's build needs either no interpreter or a recent one.

## Fork

- A child has none of the runtime's threads, and shares the parent's epoll instance. So every native object records its
  process and is leaked by any other, and each Python handle attaches again on first use. The runtime is never shut down.
- Found by reading, before any test: the dataset crate drew ids from a thread-local generator, which `fork` copies.
  Sibling workers would have registered their unflushed puts under one id, so one worker's flush would have let a commit
  pass while another had puts queued. Ids now come from the operating system.
- `v[:] = 0` in the parent followed by `v[3] = 1` in a worker has an obvious meaning, but the parent's put is only
  queued, and could get the higher epoch. Pickling a writer and forking now flush it first.
- A worker's puts are synchronous, because `multiprocessing` may end it at any time after its function returns. `with
  checkpoint:` in the worker restores queueing, since the end of the block is a place to flush.
- 300 forks, while four threads of the parent wrote and read, gave no hang or wrong byte. This is no proof: pyo3 and
  parking_lot have process-wide locks that a runtime thread holds for a few instructions.

## xarray opens checkpoints, not paths

The first plan was `open_dataset("pool.toml", container=..., step=...)`. xarray names Dask's tasks by a hash of those
arguments, which a backend cannot extend. "Latest" changes and steps repeat, so two different checkpoints would get equal
names, and `new - old` would be zero. A `Checkpoint` hashes by its id and epoch; a test subtracts two with the same step.

## Zarr values

A single value has no range read. One byte array per key has, but costs a commit to create, and another to delete.
Offsets hashed into one shared array can collide. So a key is one dkey with a header and parts of 256 KiB: replacing it is
one commit in one group, and a read asks for the header and the likely parts in one lookup. Only this layout and this part
size were built. Against a byte array, with 16 MiB values (medians of 15 alternating calls, in ms, on the pool below):

| operation | Zarr, elapsed | array, elapsed | Zarr, CPU | array, CPU |
|---|---|---|---|---|
| write | 39.5 | 34.7 | 17.4 | 16.6 |
| read all | 48.3 | 33.6 | 35.9 | 24.0 |
| read 4 KiB | 4.2 | 3.7 | 1.5 | 0.8 |

## NetCDF

The netCDF4 package cannot reproduce a header: it returns `char` and `string` attributes alike, and puts `_FillValue`
first, where three of the iris samples have it ninth. Attributes and variable definitions therefore call the C library
that the package has loaded, through ctypes. Data still goes through the package.

## Against Rust

`bench/compare_python.py --repeats 5`: 20 local servers, 16+2, one calling thread, the same calls through the dataset
crate, in alternating order. Cells are the median and the range, and a ratio is Python's share of Rust's rate. The host (32
AMD EPYC cores) was **shared, with a load average of 140 to 180**, and the build had no LTO. Elapsed times are therefore
inflated and noisy, and the CPU columns are the better comparison.

| operation | pieces x bytes | Rust ms | Python ms | ratio | Rust CPU ms | Python CPU ms | ratio |
|---|---|---|---|---|---|---|---|
| put | 128 x 4194304 | 689 (592-867) | 689 (594-1150) | 100% | 705 (696-794) | 727 (613-775) | 97% |
| put_zero_copy | 128 x 4194304 | 470 (357-571) | 513 (416-697) | 92% | 402 (386-474) | 390 (360-407) | 103% |
| put | 4096 x 65536 | 378 (276-531) | 352 (335-472) | 107% | 803 (665-904) | 655 (610-718) | 123% |
| put | 20000 x 1024 | 658 (637-1857) | 1536 (885-2973) | 43% | 1750 (1512-1832) | 2040 (1847-2151) | 86% |
| put_many | 60000 x 1 | 197 (181-269) | 261 (202-289) | 75% | 59 (50-67) | 64 (56-72) | 92% |
| get | 8 x 67108864 | 1099 (916-1266) | 780 (550-1014) | 141% | 928 (876-1030) | 670 (458-878) | 138% |
| get | 128 x 4194304 | 1581 (1198-1755) | 1568 (1085-1674) | 101% | 623 (529-656) | 629 (514-657) | 99% |
| get_into | 128 x 4194304 | 1360 (1189-1582) | 1190 (1146-1331) | 114% | 550 (526-642) | 552 (517-567) | 100% |
| get | 1000 x 65536 | 3532 (2395-4536) | 3068 (2417-5823) | 115% | 1074 (831-1306) | 984 (870-1699) | 109% |
| get | 1000 x 1024 | 1276 (954-1939) | 1832 (1418-2363) | 70% | 258 (194-342) | 417 (267-448) | 62% |

- Large pieces are level with Rust. Python's lead at 64 MiB is probably NumPy's huge-page allocation; that was not tested.
- `put_many` of 60,000 `float64` elements returns in 14 to 22 ms (6 to 11 ms of CPU). With the flush it took 190 to 290 ms
  on this host, and Rust 181 to 269 ms, so 50 ms until durable was not shown.
- The worst gap was puts of 1 KiB, at 58% of Rust's rate in a first run. Parsing the key took 4.5 us for one slice and
  10.7 us for three parts. A single pass for keys of integers and slices made that 1.7 to 2.7 us and 3.1 to 3.7 us, and
  the Python layer's share of a put fell from 11 us to about 4 us. The elapsed ratio did not improve (43%, with ranges that
  overlap), while the CPU ratio is 86%. The Rust side has 32 runtime threads and the binding 4, which may matter on an
  overloaded host. That needs a run on an idle one.
