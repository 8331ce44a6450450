# A stripe per write, or replicate and encode later

DAOS stores a write that does not fill a stripe as three copies, and encodes it in the background. A stripe per
write was chosen after a probe without coding, checksums or an index. This entry repeats the comparison on the product.

`container create --replicate-below 1MiB` stores smaller writes as 1+2 stripes, which are three copies. Aggregation
already rewrites narrow stripes to full width, so the option only chooses a write's redundancy. 1 MiB is a full stripe
of 64 KiB cells. This form flatters replication: DAOS also replicates the unaligned ends of larger writes.

Idle 32-core virtual machine, 36 servers, 8,000 ranks. The times end with the snapshot, so **most of the later encoding,
which reads the data once and writes it again, is not in them**.

| trace | design | GiB/s | device bytes per byte | client + server CPU s/GiB |
|---|---|---|---|---|
| standard, 8 GiB | stripe per write | 2.17 | 1.13 | 1.25 + 1.59 |
| | replicate | 1.52 | 1.58 | 1.48 + 2.12 |
| unaligned 64 KiB, 4 GiB | stripe per write | 1.99, 1.92 | 1.15 | 2.3 + 3.1 |
| | replicate | 0.88 | 3.02 | 3.21 + 5.29 |
| 8 bytes to 64 KiB, 1 GiB | stripe per write | 0.74, 0.78 | 1.46 | 9.5 + 14.7 |
| | replicate | 0.49, 0.49 | 3.10 | 9.6 + 15.0 |

The first two replicated cases ran once, and write about 12.5 GiB, which is near the size at which this disk slows down
(`roofline.md`). Their ratios (1.43 and 2.2) are close to those of the device bytes (1.40 and 2.6), as on any busy disk.

I expected replication to win on CPU for 64 KiB pieces, since it sends 3 messages instead of 18. It lost there too:
packing has already removed many of those messages, and moving three times the bytes costs more than the rest. A stripe
per write stays the default. The option remains for hosts with much more disk bandwidth than processor time; no case
measured here favours it.
