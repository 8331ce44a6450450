# Longer units for long streams

This is a trial, and is not in the product.

**Problem.** A server takes about 13 GB/s on 16 cores, which bounds a checkpoint of incompressible bytes. Most of its cost is per message, and a fragment has 256 KiB.

**Option.** After a stream's first 64 MiB, units have 8 MiB, so fragments have 512 KiB. These are ranges of few runs on an idle host, without link-time optimization.

| `server_ingest` | GB/s |
|---|---|
| fragments of 256 KiB | 12.7 to 13.5 |
| 512 KiB, with the same window of 64 MiB | 12.3 to 13.3 |
| 512 KiB, with a window of 256 transfers | 13.9 to 14.6 |
| 512 KiB, with a window of 256 MiB | 14.7 to 16.6 |

**What failed.** The thresholds test intermittently read live data as zeros. By reading, readers of a raw stream with overwrites took freed logical unit indexes for stored ones,
which are equal only while all units have one length. The repair has no deterministic test, and the archive's use of freed units was not checked.
