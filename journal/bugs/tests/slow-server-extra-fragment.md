# A test counted one more fragment on a slow server

**Found by** repeated runs of `a_slow_server_loses_its_roles_and_regains_them_and_no_fragment_moves`, of which 4 in 160 failed.

**Cause.** The test, not the product. A fragment that arrives just before the verdict waits 500 ms for its commit, and is counted only then. Its writer has by then used a substitute, so `wait` does not cover it.
In 84 traced runs, none failed, and the last commit ended up to 94 ms after the test had seen the verdict. With the first count taken right at the verdict, it rose by one in 6 of 10 runs while nothing wrote,
and never in the 40 stripes that followed.

**Fix.** The test stores a fragment of its own on that server, which follows the queued ones, and counts after its receipt. The count then rose in 0 of 12 such runs. This replaces a sleep of 2 s.
