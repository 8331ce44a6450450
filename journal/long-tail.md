# Removing the long tail

**Questions for separate machines.** Did the fixes since 0.6.0 slow the main job? Which code takes the processor time of client and server machines? Do writers that move waiting fragments
bring the full-size checkpoint within twice the limit? One host cannot show this: it has neither 80,000 threads, nor machines that lose processor time independently.
The first two questions need only a quarter of the size, with the same load per core.
