# Overlapping the log's writes with `fdatasync`

## Problem

A target wrote a batch, synchronized it, and then wrote and synchronized the watermark, all in sequence. The device transferred
nothing during the syncs. A modelled NVMe device of 3.125 GB/s was busy for 78% of the time with a sync of 100 µs, and for 54% with 500 µs.
The sequence was also what recovery relied on: only the last batch could be torn.

## Design

Two batches of up to 4 MiB are written at once, while one `fdatasync` covers those that are written, and the watermark follows in a third
stage. The writer thread keeps all state, and workers only make the system calls. Without a backlog of 2 MiB the writer makes them
itself, so a small commit gains no wakeup, and overlap never adds a small batch.

**Torn or corrupt.** A batch that starts before the earlier ones are durable records the offset up to which they are. An invalid batch below the
highest such offset, or below the watermark, is corruption. From the first invalid one above it, replica changes are ignored; they cannot have been
acknowledged without the watermark. Intact fragments are kept everywhere, because their acknowledgment needs no watermark. A batch without the
entry stands for its own offset, which is exactly the rule of formats 1 to 5.

**Across segments.** A header lists the replicas' states, so it must not survive a power loss that tears the segment before it.

| option | why not |
|---|---|
| Drain the pipeline at each segment. | By calculation, one sync of 500 µs and the small writes per 32 MiB already cost over 5%. Not built. |
| Recover the states from the last two segments. | Every rule about a lost head would need a second case. Not built. |
| Write the batches first, and the header once the former head is durable. | Chosen. A file without a header is a free segment, so recovery is unchanged. |

Three rules had relied on the inventory being current when a batch is laid out. A fragment must take the highest generation of a pending copy
in the former head, a relocation must not follow a pending new copy, and zeros are written ahead only by an inline write.

Syncs of one file never overlap. Linux reports a writeback error to one caller per open file, so a concurrent sync could succeed for a lost block.

## Results

The `throughput` example with fragments of 256 KiB, 32 MiB outstanding per target and one record per four fragments. The host had a load of about 100
on 32 cores. The model ran on 18 targets with all times multiplied by 31.25, for 512 MiB each; the shares include start and end.

| share of the device, three alternating runs | sync of 100 µs | sync of 500 µs |
|---|---|---|
| in sequence | 79, 80, 66% | 56, 53, 53% |
| overlapped | 95, 96, 92% | 89, 82, 89% |
| also a new segment as soon as a fragment needs it | 95, 95, 88% | 89, 87, 89% |
| a record's median latency in modelled time, first and last row | 2.9; 3.6 ms | 4.1; 4.2 ms |
| its 99th percentile in the first run | 5.6; 4.2 ms | 4.8; 4.9 ms |
| syncs per GiB | 370; 530 | 370; 520 |

The third row shows no gain here. It is kept because records could otherwise keep a fragment waiting until they have filled the head.
A first version counted a batch that waited for its header as being written, and reached 85% instead of 89% with 500 µs.

Batches of 2, 4 and 8 MiB reached 94, 96 and 93% with 100 µs, and 91, 90 and 85% with 500 µs (single runs, times multiplied by 8, the same ratio of
staging to batch size). They made 930, 540 and 290 syncs per GiB, and a record took 1.9, 3.7 and 4.2 ms.

| shared virtio disk with ext4, new files, the second row's code | in sequence | overlapped |
|---|---|---|
| one target: GiB/s | 0.80, 0.68, 0.48 | 0.90, 0.74, 0.71 |
| syncs per GiB | 350 | 300 to 320 |
| a record's median latency, ms | 6.3, 8.3, 10.9 | 12.1, 14.1, 15.1 |
| 36 targets: GiB/s, with 540 syncs per GiB in both | 1.88, 1.66, 1.60 | 1.78, 1.70, 1.82 |
| one writer of 4 KiB fragments: a record's median latency, ms | 4.5, 4.5, 3.9 | 3.9, 3.9, 0.9 |

So small writes alone are no slower, but **a record beside a saturating load waits longer**, and the count of syncs has not fallen. Half of them are
the watermark's. Writing that with `RWF_DSYNC` would spare a device with FUA the flush; this disk has none.

A whole checkpoint of 128 ranks on 18 modelled servers used 91% and 87% of the devices during its puts, with times multiplied by 62.5, in single runs
of the dev profile. With a factor of 31.25 it used 73% and 78%; that the slower sync did better shows that the overloaded host decided those.

## Tests

The simulated disk gives each operation a seeded latency, lets a sync cover only the writes that had ended before it, and loses any sectors of the
others. It also fails single operations, and interrupts recovery repeatedly. The model check fails within five seeds without the durable offset, with
an early header, and with a sync that does not wait for its writes. `scan.rs` enumerates all damage to four batches under every watermark.

With 60 writes per step the check at first reported wrong bytes. The model was wrong: it took concurrent stores of one fragment to apply in the order of
the calls, but a staging page moves to the end of the queue when it gets another fragment. With the order of the acknowledgments, three runs of 160 seeds passed.
