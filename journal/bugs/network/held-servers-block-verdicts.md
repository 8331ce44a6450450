# Late servers blocked the verdicts on lossy ones

**Found by** a model's test of faults in sequence.

**Symptom.** Two of eight servers were slow for lateness, or held as slow after it. Lossy servers were then never marked, and commits failed.

**Cause.** All slow servers counted against the limit of reported ones, although lateness has a larger limit of its own.
With that fixed, two lossy servers still found no evidence. Each of their four healthy peers omitted only one lossy peer of five from its own loss, and so appeared to lose a quarter as much as they did.

**Fix.** Late servers do not count against reports, and only lossy ones count against a report of loss. Among five or six peers, the reference loss omits two.

**Cost.** More servers can be slow at once.

**Tests.** `held_servers_block_lossy_verdicts` and `late_servers_block_lossy_verdict`.
