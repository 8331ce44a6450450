# After an accepted loss, incremental checkpoints can be unreadable (open)

**Found by** a model, as a tester, in three of three runs, after the deletion of the lost step's snapshots. Once a new step committed and
raised `DataUnreadableError`. Twice the retained step failed a verification that does not distinguish wrong values from unreadable ones.

**Suspected cause.** The run's group forgets the lost step, while the groups of its data keep its writes. No fix has been tried, and there is no test yet.
