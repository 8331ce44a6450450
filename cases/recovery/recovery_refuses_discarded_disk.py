"""`pool recover` must refuse to use a disk from after a restored backup, whose index replicas would replace the pool's.

The disk is that of `discarded_disk_blocks_cold_start`, and only two of five servers run. The others then start, and nothing is lost.
The control empties the disk, and recovers nothing.
Promises: FM2, OP5. Kind: one old disk on one server, and three stopped servers.
"""

from discarded_disk_blocks_cold_start import start_discarded_disk, verify_arrays

from recovery_support import run_recovery
from support import IS_CONTROL, assert_true, run_case, wait_until


def check_behaviour(pool):
    servers = start_discarded_disk(pool)
    start_count = servers.read_log(1).count("listening")
    servers.start_servers([1])
    assert_true(
        wait_until(lambda: servers.read_log(1).count("listening") > start_count, 60), "server 1 has not started"
    )
    if not IS_CONTROL:
        addresses = [servers.load_configuration(index)["listen"] for index in range(2, pool.server_count)]
        result = run_recovery(pool, "--accept-loss", "--lost", ",".join(addresses))
        is_refused = result.returncode != 0 and "belongs to another history" in result.stderr
        assert_true(is_refused, f"the recovery has status={result.returncode} and stderr={result.stderr!r}")
    servers.start_servers(range(2, pool.server_count))
    return verify_arrays(pool, servers)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
