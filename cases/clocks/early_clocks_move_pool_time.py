"""After the servers' clocks are corrected, checkpoints must have the right time, or `status` must report the offset.

The pool starts once with all clocks a year ahead and stores one value. It then restarts with correct clocks.
Promises: OP17, OP18 (`status` shows wrong clocks). Kind: wrong clocks on most servers at one start. The control has right clocks.
"""

import re
import time
from datetime import datetime

from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, build_mock_environment, run_case, write_checkpoint

OFFSET_SECONDS = 0 if IS_CONTROL else 365 * 86400


def check_behaviour(pool):
    servers, indexes = NetworkServers(pool), range(pool.server_count)
    servers.environment = build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=OFFSET_SECONDS)
    servers.adopt_cluster()
    pool.open_run().open_object(1).put("dkey", "akey", b"value")
    servers.stop_servers()
    servers.environment = None
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    time.sleep(10)
    run = pool.open_run()
    write_checkpoint(run, 1)
    listed_time = re.search(r"\d{4}-\d\d-\d\dT\S+", pool.run_command("checkpoint", "list", "run").stdout)[0]
    offset_days = (datetime.fromisoformat(listed_time).timestamp() - time.time()) / 86400
    status = servers.get_status()
    description = f"a new checkpoint's time is {offset_days:.0f} days ahead, with health={status['health']} and problems={status['problems']}"
    assert_true(abs(offset_days) < 1 or status["problems"], description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
