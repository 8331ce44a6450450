"""Reads and writes need no pool service, also after an access lease's duration (FM16).

Kind: three voters are killed at once, and later the other two. In the control one is killed each time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.process_faults import kill_servers
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, retry_call, run_case

OBJECT_COUNT = 64
# Longer than a lease.
OUTAGE_SECONDS = 22


def check_behaviour(pool: LocalPool) -> str:
    run = retry_call(lambda: pool.open_run(timeout=5), "the open", 60)

    def is_object_usable(index: int) -> bool:
        values, expected = run.open_object(index + 1), str(time.monotonic()).encode()
        try:
            values.put("dkey", "akey", expected)
            assert_equal(values.get("dkey", "akey").value.value, expected, f"the value of object {index + 1}")
        except epochstore.Error:
            return False
        return True

    def count_usable_objects() -> int:
        with ThreadPoolExecutor(OBJECT_COUNT) as executor:
            return sum(executor.map(is_object_usable, range(OBJECT_COUNT)))

    assert_true(count_usable_objects() > 0, "no object is usable before the outage")
    voters = pool.get_status()["service_voters"]
    for indexes in (voters[:3], voters[3:]):
        kill_servers(pool, indexes[:1] if IS_CONTROL else indexes)
        time.sleep(OUTAGE_SECONDS)
        # Without a failover, the groups with a replica on a killed server are unavailable.
        usable_count = count_usable_objects()
        assert_true(usable_count > 0, f"no object is usable {OUTAGE_SECONDS} s after voters {indexes} were killed")
    return f"{usable_count} of {OBJECT_COUNT} objects are written and read without a voter"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 64))
