"""The reintegration of two servers of a drained ninth rack must leave the pool writable.

Nine racks have four servers, and rack 0 is drained. The tolerance of a rack then gives each of its two reintegrated servers an
18th of the data, which exceeds their capacity. The control reintegrates all four.
Promises: OP7, OP27. Kind: an accepted command stops writes.
"""

from rack_support import RackPool
from support import IS_CONTROL, MIB, is_command_refusal, retry_call, run_case, write_checkpoint

SERVER_COUNT, RACK_SIZE = 36, 4
CHUNK_COUNT = 8 * SERVER_COUNT


def check_behaviour(pool):
    racks = [index // RACK_SIZE for index in range(SERVER_COUNT)]
    servers = RackPool(pool).create_pool(racks, "--groups", SERVER_COUNT, capacity="40MiB")
    pool.run_command("pool", "drain", "--domain", "rack0")
    pool.run_command("wait", "--timeout", 60)
    servers.write_chunks(CHUNK_COUNT)
    result = pool.run_command("pool", "reintegrate", *range(RACK_SIZE if IS_CONTROL else 2), check=False)
    if is_command_refusal(result):
        return f"the reintegration was refused: {result.stderr}"
    result = pool.run_command("wait", "--timeout", 60, check=False)
    run, status = pool.open_run(), pool.get_status()
    label = f"after {result.stderr!r} of `wait`, with {status['problems']} and {servers.list_stored_mib()} MiB, a checkpoint"
    for step in range(1, 4):
        retry_call(lambda: write_checkpoint(run, step, 8 * MIB), label, timeout_seconds=5)
    servers.verify_chunks(CHUNK_COUNT)
    return label


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
