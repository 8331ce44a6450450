# A small checkpoint stored a part of its fields raw

**Found** by a model, in a measurement: the codec alone reached a ratio of 3.24 on the benchmark's pieces, but their checkpoint only 2.8.

**Cause.** `auto` stops compressing while the link is idle, logical units wait and the recent ratio is below 2. Before the first stored unit is full, the link
is always idle, and puts are faster than the encoder. So a few fields of low ratio ended compression for the rest of that unit, because raw groups do not update the ratio.

**Fix.** The rule applies only once the handle has written a unit. With 144 ranks, 400 pieces of 19,200 bytes each took 383 MB on the network instead of 444 to 460, and 50 pieces of 150,528 bytes
356 MB instead of 497. A rank whose link is faster than its encoder now encodes one more unit, which takes a few milliseconds.

**Test.** The case `restart_fetches_narrow_tiles`, and `compression_is_given_up_only_after_the_link_has_overtaken_the_encoder` in `crates/dataset`.
