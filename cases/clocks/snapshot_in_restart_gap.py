"""A snapshot must succeed, and contain every acknowledged write, if the clocks are inside the groups' restart gaps.

Fault: the pool starts once with all clocks 505 s ahead, and is killed before any write. The control has right clocks.
Kind: a transient fault of all clocks fails snapshots until the clocks pass the gaps.
"""

from harness.process_faults import kill_servers
from support import IS_CONTROL, assert_equal, assert_success, build_mock_environment, run_case

OBJECT_COUNT = 12


def check_behaviour(pool):
    run, expected_values = pool.open_run(), [b"before the restarts"] * OBJECT_COUNT
    for index, value in enumerate(expected_values):
        run.open_object(index + 1).put("dkey", "akey", value)
    for offset_seconds in (0 if IS_CONTROL else 505, 0):
        kill_servers(pool, range(pool.server_count))
        pool.start_servers(env=build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=offset_seconds))
    with assert_success("the first snapshot"):
        pool.open_run().create_snapshot("first")
    values_by_snapshot = {"first": list(expected_values), "second": expected_values}
    # Each session is new, so that it has seen no epoch above the gaps.
    expected_values[0] = b"after the restarts"
    pool.open_run().open_object(1).put("dkey", "akey", expected_values[0])
    with assert_success("the second snapshot"):
        pool.open_run().create_snapshot("second")
    objects = [run.open_object(index + 1) for index in range(OBJECT_COUNT)]
    for item in objects:
        item.put("dkey", "akey", b"after the snapshots")
    for name, expected in values_by_snapshot.items():
        values = [item.get("dkey", "akey", snapshot=name).value.value for item in objects]
        assert_equal(values, expected, f"the values of snapshot {name!r}")
    return "both snapshots contain the writes that preceded them, and no later one"


if __name__ == "__main__":
    run_case(check_behaviour)
