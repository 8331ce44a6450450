# A restart of tiny scattered patches takes quadratic time (open)

**Found by** a model's test. One get of 300 random patches of 32 bytes took 0.067 processor seconds with 200 writers, and 0.494 with 3,200.

**Cause.** The directory has one region per writer, with its bounds and a few sampled elements. All bounds overlap, and the samples miss most of a reader's patches.
So on another decomposition, each reader examines writers' tables until it has found all its elements, which is most of them.

**Open.** These were examined by reading, and none was built:
- More samples lower only the constant, because every reader decodes every region.
- A region per patch makes the lookup logarithmic, but gives 40,000 such writers 12 million regions. Above 3 million a directory is deferred to shards by stream, which every reader loads.
- A map from positions to streams, which the first readers build and share, would fix it. That is a new stored record.

**Test.** The case `scattered_restart_is_quadratic` is expected to fail.
