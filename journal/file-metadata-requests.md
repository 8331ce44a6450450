# Requests per small file

## Problem

Default mounts and fsspec must keep every guarantee, so they cache no name and no file's attributes. Their time per small file is a chain of dependent
requests. The table has clients' lookups + commits per file, from `container_requests_total` of 20 servers, for 200 files of 1,700 bytes. The mount's tree has three levels.

| operation | 0.5.0 | now | change |
|---|---|---|---|
| `pipe_file` | 13.0 + 4 | 3.0 + 1 | one commit instead of a staged file |
| `pipe` of a dictionary | 13.0 + 4 | 0.3 + 0.01 | 128 files per commit |
| `cat_file` | 8.1 | 5.0 | the bytes are read at the epoch of the size |
| `cat` of a list | 8.0 | 5.0 | 32 files at once |
| `ls` with details | 4.2 | 2.2 | no path lookups, and 64 files at once |
| recursive `rm` | 9.5 + 1 | 3.2 + 0.01 | 128 files per commit |
| mount: `tar x` | 37.6 + 5.3 | 28.5 + 5.3 | a creation outdates one shard of the directory's attributes, not 16 |
| `cp -r` | 29.5 + 3 | 21.1 + 3 | the same |
| `stat` of an empty file in the root | 8.7 | 8.9 | |
| `ls -l` | 14.9 | 22.2 | worse: [a right `..`](mount-node-ids.md) costs a request per directory of each path |
| `rm -r` | 7.8 + 1 | 12.1 + 1 | the same |

## Rejected

The kernel follows each `lookup` with a `getattr`, and both read the node. Each option that answers one from the other loses a guarantee.

| option | objection |
|---|---|
| reuse the lookup's result for a short time | After `open(O_PATH)`, that `getattr` belongs to a later call. No interval excludes another host's change. |
| compare `/proc/THREAD/syscall` at both requests | Before Linux 5.10, `execve` holds the lock of that file during its lookups. |
| answer the `lookup` with the last attributes | If the file is then replaced, `stat` needs attributes from within the call, because the kernel repeats it only once. |
| `READDIRPLUS` | The kernel discards attributes whose lifetime is 0. |

## Times

The `interfaces` benchmark on an idle 32-core host with 20 servers, without link-time optimization. Three alternating runs, in ms per file.

| operation | 0.5.0 | now |
|---|---|---|
| `pipe_file` | 15.9, 18.7, 18.6 | 8.9, 10.0, 9.4 |
| `pipe` | 16.5, 18.8, 18.0 | 0.66, 0.49, 0.31 |
| `cat_file` | 4.6, 6.1, 5.3 | 4.3, 3.7, 4.0 |
| `cat` | 4.4, 5.2, 5.3 | 0.26, 0.26, 0.27 |
| `ls` | 2.2, 2.6, 2.5 | 0.09, 0.09, 0.09 |
| `rm` | 10.8, 13.1, 11.7 | 0.48, 0.50, 0.50 |
| mount: `tar x` | 58, 70, 61 | 66, 64, 62 |
| `cp -r` | 26, 31, 29 | 32, 32, 31 |
| `tar c` | 18, 22, 21 | 23, 26, 22 |
| `rm -r` | 22, 25, 23 | 27, 30, 27 |

The mount gained no time. The requests that it saves were concurrent, and those for `..` are sequential. Zarr URLs with small chunks are unchanged.
