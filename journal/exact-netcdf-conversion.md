# Exact NetCDF import and export

## Problem

Imports and exports went through the netCDF4 package, and reproductions showed what that costs. The library reads the
missing half of a truncated classic file as zeros. It omits HDF5 datasets whose types it lacks, and reports `float16` as
strings, which ended in SIGSEGV. On writing, the package quantizes any variable that has `least_significant_digit`. An
export followed by an import lost the step and four element types.

## Reading

| option | outcome |
|---|---|
| the library, cross-checked with h5py | not built: it needs both readers, and can only refuse what the library misreads |
| h5py alone, with NetCDF-4's conventions for dimensions | chosen: links, types and shapes come from HDF5 itself |
| classic files: the library, and a size check | not built: the check needs each variable's offset, which the library does not expose |
| classic files: a header parser and views of the mapped file | chosen: the parser that the check needs is nearly the whole reader |

h5py lacks Zstandard, Blosc and bzip2, so those datasets are still read through the library, after a check of their type
and shape. Virtual and external datasets are refused, because HDF5 fills their missing parts without an error.

A `_FillValue` that the variable's type cannot hold occurs in ordinary files, so refusing it was rejected. The manifest
keeps it, and an export writes it under another name and renames it, which the library allows.

## Restoring a checkpoint

One annotation per conversion (types, names, attribute shapes, fill values) would need a decoder for each, and any
omission would be a silent change. Instead, an export plans the import of its own file and records the differences from
the checkpoint in one attribute. A digest of that plan keeps a stale record from overriding later edits. The cost is that
a tool that only appends to `history` also disables the record; the file is then imported as it is.

## Processes

The libraries are not thread-safe, so parallel imports need processes, which also turn a library's crash into an error.
`multiprocessing` would fork a threaded caller or run its main script again, so workers are plain subprocesses.

HDF5 compresses in the calling thread. Compressing chunks in 8 threads and writing them directly took a 512 MiB export
from 8.9-9.4 s (one thread) to 1.8-3.0 s. Uncompressed files of that size gain nothing measurable from more workers:
[the last section](#speed) has the table.

## Check on public files

186 files from pydata/xarray-data and the packages compliance-checker (CDL through `ncgen`), PyTables, SciPy, eofs,
windspharm and arviz-base were imported, exported, imported again and compared with the original. 172 were equal. 13 were
refused by name: LZO and Blosc2 filters, ragged arrays, long double, 128-bit integers and HDF5's time type. In one, the
reference was wrong: for a variable that is shorter than its two unlimited dimensions, netCDF 4.10.1 pads a whole-array
read partly with zeros, while its reads of single elements agree with the import.

## Speed

These figures are from a development build, with 6 local servers on a 32-core host that had other load.

| operation | result |
|---|---|
| open a run of 50 checkpoints, each with one 8 MiB field and one coordinate | 0.2 to 0.7 s, 4 KB received per step |
| a point series of that field, with or without Dask | 16.5 KB received per step |
| open a run of 20 checkpoints with 400 variables each | 1.4 to 2.0 s |

Seconds for 512 MiB of `float32`, as the range of three alternating runs:

| file | import, 1 worker | import, 8 | export, 1 | export, 8 |
|---|---|---|---|---|
| CDF-5 | 1.2 to 2.4 | 1.2 to 1.9 | 1.6 to 1.9 | 1.4 to 1.8 |
| NetCDF-4, zlib level 1 | 2.2 to 3.0 | 1.6 to 2.0 | 8.9 to 9.4 | 1.8 to 3.0 |

Later, an import started its workers before the first checksum and let them plan at the same time, checksummed in 8 threads, and read each `DIMENSION_LIST` once.
The changes were measured together, with `bench/run interfaces` on 4 cores of a loaded host, in three alternating runs:

| case | before, seconds | after | ratio to `nccopy` |
|---|---|---|---|
| import of 700 variables | 2.4 to 2.7 | 1.4 to 2.2 | 3.7 to 3.9 |
| import of 600 MB | 2.1 to 2.6 | 1.5 to 2.1 | 2.6 to 3.6 |
| export of 700 variables | 1.4 to 1.5 | 1.4 to 1.9 | 3.1 to 4.2 |
| export of 600 MB | 1.4 to 1.5 | 1.2 to 1.6 | 1.9 to 2.4 |

The target of 2 is missed. The command and its worker each start an interpreter with NumPy, which takes 0.26 s, and `nccopy` copies the 700 variables in 0.4 s.
