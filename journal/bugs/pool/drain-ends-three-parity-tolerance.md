# A drain ended the rack tolerance of three parities

**Found by** a model's test of maintenance.

**Symptom.** After one of 24 servers in six racks was drained, a container of 15+3 no longer survived a rack, and the health was `healthy`.

**Cause.** The planner kept only a limit of two members per fault domain against the balance. It did not know the containers, and a limit of three would unbalance pools that gain nothing from it.

**Fix.** The planner gets the highest parity count of the catalog. With three, it keeps a limit of three, remembers it while too few domains remain, and returns to it. `status` reports rows above that limit.

**Cost.** The smaller rack's servers get a third more groups than the others, which `status` lists as an imbalance. A pool that has given up the limit before the container's creation does not return to it.

**Test.** The case `drain_ends_three_parity_rack_tolerance`.
