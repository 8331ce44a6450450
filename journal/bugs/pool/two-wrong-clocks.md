# Two wrong clocks expired a valid credential

**Found** by a model, in a test.

**Symptom.** With two of five clocks a day ahead, one of those servers refused a valid credential after its restart.

**Cause.** A start, or a round with lost replies, took the median of three or four wall clocks, which two wrong ones can determine.

**Fix.** With so few samples a server keeps its previous median, limited to the range that all but two of the clocks permit. A starting
server takes the previous median from its peers.

**Rejected.** Waiting for five samples: a pool of five could then start no server while one is down.

**Cost.** While only three servers run, the median follows a step of the clocks only if all three make it.

**Tests.** `two_wrong_wall_clocks_among_three_or_four_samples_have_no_effect`, and the case `two_wrong_clocks_expire_credential`.
