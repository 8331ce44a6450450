# The block codec

No store of raw bytes can write 120 TB in under 10.5 s on the target links. A cloud model's restart fields compress about four times
without loss, but the ranks in the storm's core reach under 1.8, and they set the time. Each has one core for 3 GB in about 7 s, all other
work included. So the codec had to be several times faster than 430 MB/s on the worst data, with nearly the best ratio.

A prototype had two candidates, on a 2.1 GHz host. Predicted residuals with zstd per byte plane gave 4.3 at 450 MB/s, and 250 MB/s in the
core. Bit packing of 32 values gave 3.1 at 1,600 MB/s, and only 1.3 in the core.

## Coding the residuals

Sizes computed with NumPy for the CM1 supercell at 75 minutes: 32 x 32 columns per rank, blocks of 64 KiB, the best of 17 predictors per
block, and zero-order entropies in place of a coder.

| coding | ratio | worst rank |
|---|---|---|
| entropy of each byte plane | 4.22 | 1.78 |
| whole bytes per value, with 2-bit lengths | 3.66 | 1.60 |
| one plain width per 32; 16; 8 values | 3.00; 3.44; 3.83 | 1.41; 1.51; 1.61 |
| **one plain width per 4 values** | 4.02 | 1.66 |
| one plain width per 2 values | 3.92 | 1.64 |
| **an entropy-coded width per 2 values** | 4.30 | 1.74 |
| an entropy-coded length per value, without the leading bit | 4.30 | 1.75 |
| the same as a difference from the previous level's length | 4.40 | 1.78 |
| a width per 8 values, and each value's entropy-coded deficit | 4.31 | 1.76 |

Bit packing was not the weak part; groups of 32 were. One large residual, at a change of sign or at a cloud's edge, widens its whole
group. Groups of 4 come within 7% of the entropy coders. A width per pair equals byte planes, and zstd then sees an eighth of the bytes instead
of two or three quarters. These became `Fast` and `Balanced`. They share the code, in which a unit is 8 bytes of residuals of any element size.
Byte planes remain only as candidates of `Max`, for data with repetitions.

The widths of `Fast` are bytes, and are packed by the same routine. That also makes a zero region nearly free, without a run-length code.

## Prediction

| change, each by itself | before | after |
|---|---|---|
| Lower orders at the start of each axis, instead of differences across the edge (NumPy) | 4.31 | 4.44 |
| A predictor per level instead of per block (NumPy; not built) | 4.44 | 4.49 |
| The cost of those edges in the sampled choice, `Fast` | 4.12 | 4.18 |

Without the edge cost, a linear ramp got second differences along rows and none across them, so every row began with a full value: a ratio of
16 instead of over 100. Samples in constant regions are skipped, because they tie every predictor in fields such as rain.

Floats with random signs have 31-bit differences in numeric order. With the sign as the lowest bit, Gaussian noise gives 1.11 with `Fast` and 1.15 with
`Balanced`, as byte planes do. Dropping common zero bits gives float32 values in a float64 array their original stored size.

Prediction in floating point would handle changes of the exponent better. It was not tried, because its result would depend on the host
program's rounding and flush-to-zero modes.

## Speed

The host had a load of 130 to 270 on 32 cores, so these are rough. `Fast`, whole sample, encode and decode:

| step | MB/s |
|---|---|
| first version | 1,000; 1,500 to 1,900 |
| a loop per mapping: the compiler had left a three-way `match` inside, and the loops scalar | 1,800; 2,500 |
| the checksum after the first 16 samples, so that the others hit the cache | sampling fell from 13% to about 8% of the profile |

With several codegen units and no LTO, iterator adapters stayed calls inside the vectorized functions, so the crate has `codegen-units = 1`.
The packing loop is scalar, with one branch-free append per 8 bytes. It takes about a fifth of the encoder's time, which did not
justify intrinsics for each instruction set. A cold incompressible block is given up in about 3 µs.

[docs/internals/compression.md](../docs/internals/compression.md) has the final figures.

## Settings

A container's setting occupies the upper bits of a variable-length integer that every earlier format has, and a variable's shares the byte of
`is_incremental`. Old catalogs, log entries and definitions thus decode unchanged, and the setting reaches every rank in the handle that it
gets anyway. A separate table, as for quotas, would have cost a request at each beginning. In C it is a parameter of a new function, because a larger
`epochstore_variable` would break compiled programs.
