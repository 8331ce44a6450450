# `pool scrub` printed too few corrupt fragments

**Found by.** A model, in a test.

**Symptom.** It printed "found 0 corrupt fragments" after a pass that had met one near its end.

**Cause.** Leaders count a fragment when they have checked its report, and the command read the counters before that.

**Fix.** It waits until no report is unchecked.

**Rejected.** Counting on the holder, which would include corrupt garbage and omit missing fragments.

**Cost and limits.** The command also waits for comparisons of restarted holders, and fails after 5 minutes of that.

**Tests.** Case scrub_reports_no_corruption.
