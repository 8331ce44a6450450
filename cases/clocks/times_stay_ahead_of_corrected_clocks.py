"""After the servers' clocks are corrected, a new checkpoint must have the right time (OP17).

Fault: all clocks are a year ahead at the first start. The control has right clocks.
"""

import re
import time
from datetime import datetime

from support import IS_CONTROL, assert_true, build_mock_environment, run_case, write_checkpoint


def check_behaviour(pool):
    pool.create_cluster(env=build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=0 if IS_CONTROL else 365 * 86400))
    pool.open_run().open_object(1).put("dkey", "akey", b"value")
    pool.stop_servers()
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1)
    listed_time = re.search(r"\d{4}-\d\d-\d\dT\S+", pool.run_command("checkpoint", "list", "run").stdout)[0]
    offset_days = (datetime.fromisoformat(listed_time).timestamp() - time.time()) / 86400
    assert_true(abs(offset_days) < 1, f"a new checkpoint's time is {offset_days:.0f} days ahead")
    return "a new checkpoint's time follows the clocks"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
