"""`pool maintain` is refused with the cause, and changes nothing, unless the pool can do without the fault domain.

Promises: OP28. Kind: misuse.
"""

from concurrent.futures import ThreadPoolExecutor

from rack_support import wait_for_status
from support import assert_equal, assert_true, is_command_refusal, run_case
from window_support import WindowPool

TIMEOUT_SECONDS = 300
RACKS = [0, 0, 0, 1, 1, 2, 3, 4, 5, 6]
RACE_ROUND_COUNT, RACE_THREAD_COUNT = 8, 6


def list_maintained_servers(pool):
    return (pool.get_status()["maintenance"] or {}).get("servers")


def assert_refusal(pool, cause, *arguments):
    servers = list_maintained_servers(pool)
    result = pool.run_command("pool", *arguments, check=False)
    assert_true(is_command_refusal(result) and cause in result.stderr, f"{arguments} gave {result.stderr!r}")
    assert_equal(list_maintained_servers(pool), servers, f"the servers in maintenance after {arguments}")


def request_until_checked(pool):
    """Repeat the request for rack0 while the window of rack1 is the cause of its refusal."""
    while "rack1" in (result := pool.run_command("pool", "maintain", "rack0", "--for", "1h", check=False)).stderr:
        pass
    assert_true("too few fault domains" in result.stderr, f"as rack1's window ended: {result.stdout + result.stderr!r}")


def assert_refusal_as_window_ends(pool):
    pool.run_command("pool", "maintain", "rack1", "--for", "1h")
    with ThreadPoolExecutor(RACE_THREAD_COUNT) as executor:
        requests = [executor.submit(request_until_checked, pool) for _ in range(RACE_THREAD_COUNT)]
        pool.run_command("pool", "maintain", "rack1", "--end")
    for request in requests:
        request.result()


def check_behaviour(pool):
    servers = WindowPool(pool).create_pool(RACKS, "--groups", len(RACKS))
    servers.write_chunks(len(RACKS))
    assert_refusal(pool, "too few fault domains", "maintain", "rack0", "--for", "1h")
    assert_refusal(pool, "no fault domain or server", "maintain", "rack9", "--for", "1h")
    assert_refusal(pool, "expected more than zero", "maintain", "rack1", "--for", "0")
    assert_refusal(pool, "at most", "maintain", "rack1", "--for", "8d")
    assert_refusal(pool, "--for", "maintain", "rack1")
    credential = pool.create_credential("arrays")
    assert_refusal(pool, "administrator", "maintain", "rack1", "--for", "1h", "--pool", credential)

    servers.begin_maintenance(1)
    assert_refusal(pool, '"rack1" is in maintenance', "maintain", "rack2", "--for", "1h")
    assert_refusal(pool, '"rack1" is in maintenance', "maintain", "rack2", "--end")
    assert_refusal(pool, '"rack1" is in maintenance', "exclude", 9)
    for _ in range(2):
        pool.run_command("pool", "maintain", "rack1", "--end")

    pool.run_command("pool", "maintain", 3, "--for", "1h")
    assert_refusal(pool, "began without server 4", "maintain", "rack1", "--for", "1h")
    pool.run_command("pool", "maintain", "rack1", "--end")

    for _ in range(RACE_ROUND_COUNT):
        assert_refusal_as_window_ends(pool)

    # Three down servers block the rebuild, so the stripes stay degraded.
    servers.stop_servers([0, 1, 2])
    wait_for_status(
        servers, lambda status: status and status["servers_down"] == 3 and status["service_leader"] is not None
    )
    assert_refusal(pool, "start or exclude the down servers", "maintain", "rack2", "--for", "1h")
    return "all were refused"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
