# Epochs were up to a year ahead of the clocks

**Found** by a model, in a test.

**Symptom.** A read-only credential dated another container's new files 300 days ahead. After one start with all clocks a year
ahead, checkpoints stayed a year ahead, and `status` said `healthy`.

**Cause.** A group closed any epoch up to 366 days past the pool time. `status` compared each clock with the median, but not the
median with the pool time.

**Fix.** The limit is 61 minutes. An epoch up to 30 days beyond it gets `GroupNotReady`, because a server's time lags for a
moment after a suspension of the whole pool. A new leader whose stored epochs exceed the limit raises the pool time by the
excess, so a start with earlier clocks delays nothing. `status` reports a pool time that is over 60 s from the clocks.

**Rejected.** A limit of 60 s was built. The simulator, whose servers' pool times differ by up to an hour, then had unserved
groups: a group cannot tell an invented epoch from one that a faster server has issued. Returning the pool time after a wrong
start: epochs cannot descend, and a start with clocks a year ahead is indistinguishable from a year's outage.

**Cost.** A credential can still move epochs by 61 minutes. A pool whose time is ahead is `impaired` until the clocks reach it.
A group that a client of 0.4.0 has moved ahead moves the pool time once.

**Tests.** `no_request_closes_an_epoch_over_61_minutes_ahead`, `a_start_with_slightly_earlier_clocks_delays_no_commit`, and the
cases `reader_closes_future_epochs` and `early_clocks_move_pool_time`.
Checkpoints and files [store the wall time](../../stored-times.md): the case `times_stay_ahead_of_corrected_clocks`, and `reader_does_not_move_times_of_another_container`.
