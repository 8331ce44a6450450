# A reader waited for down holders whose fragments had moved

**Found by** the [main job](../../main-job-time.md) at full size, whose readers did not finish in an idle pool beside a stopped rack.

**Symptom.** On one host, 128 servers wrote a checkpoint beside slow racks, and a rack was then stopped. Repeated gets through one handle took 0.6 s, and from about a minute after the rebuild on, some took 12 to 13 s.

**Cause.** A stream's reader caches its stripes' locations. Rebuild also moves fragments off running substitutes, and their old copies are deleted later. With two of those and one down holder, the cached location cannot be decoded.
The read then [asked the down holder](late-down-holders.md) and waited for it, before it repeated its lookup. Three holders that had failed and been rebuilt one after another had the same effect.
That fits the idle pool and the rising rate of connects at full size, but was not confirmed there. Two runs at a quarter of the size did not show it.

**Fix.** A gather from a cached location ends as soon as its missing and down fragments prevent it. The reader repeats the lookup, and only then asks down holders.

**Cost.** A read that does need a down holder first waits for that lookup, for at most 3 s.

**Tests.** `cached_location_waits_for_down_holders`, whose get took 12.3 s and now takes 0.1 s, and `a_gather_from_a_cached_location_does_not_wait_for_a_down_holder`.
