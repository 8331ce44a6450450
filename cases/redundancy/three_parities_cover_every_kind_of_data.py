"""Files, Zarr arrays, strings, incremental variables, long streams and aggregated data of 15+3 survive three servers.

So does the container that is restored from their backup. A 16+2 container is unreadable meanwhile, and does not block the
rebuild of the others: after it, three more servers fail.
Promises: OP1, OP16. Kind: failures within the redundancy.
"""

import numpy
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from harness.process_faults import kill_servers
from mount_support import mount_container
from rack_support import wait_for_status
from redundancy_support import choose_victims, list_tolerances
from support import MIB, assert_equal, assert_true, make_values, run_case, verify_checkpoint, write_checkpoint

TIMEOUT_SECONDS = 400
FILE_SIZES = (8, 9000, 100_000, 5 * MIB)
TEXTS = [make_values(size, size).tobytes().hex() for size in (8, 5000, 300_000)]
CHUNK_LENGTHS = (2000, 100_000)
ZARR_VALUES, TOTAL_VALUES = make_values(3, 2 * MIB), make_values(4, 2 * MIB)
PIECE_BYTES = 64 * 1024


def make_overwritten_bytes():
    """Return the array after three of every four pieces were overwritten, so that aggregation rewrites the fourth."""
    pieces = make_values(5, 8 * MIB).reshape(-1, 4, PIECE_BYTES // 8)
    pieces[:, 1:] += 1
    return pieces.tobytes()


def write_data(run):
    array, data = run.open_array("overwritten", create=True), make_overwritten_bytes()
    array.write(0, make_values(5, 8 * MIB).tobytes())
    for offset in range(PIECE_BYTES, len(data), 4 * PIECE_BYTES):
        array.write(offset, data[offset : offset + 3 * PIECE_BYTES])
    write_checkpoint(run, 1, 80 * MIB)
    for step in (2, 3):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("texts", len(TEXTS), str)[:] = TEXTS
            half = slice(len(TOTAL_VALUES) // 2) if step == 2 else slice(len(TOTAL_VALUES) // 2, None)
            checkpoint.define("total", TOTAL_VALUES.shape, "u8", incremental=True)[half] = TOTAL_VALUES[half]
    group = zarr.open_group(ZarrStore(run), mode="a")
    for length in CHUNK_LENGTHS:
        group.create_array(str(length), shape=ZARR_VALUES.shape, chunks=(length,), dtype="u8")[:] = ZARR_VALUES
    with mount_container("run", "writer") as mount:
        for size in FILE_SIZES:
            (mount / f"file-{size}").write_bytes(make_values(size, size).tobytes())


def verify_data(name, round_index):
    run = epochstore.connect(timeout=31 + round_index).container(name)
    assert_true(run.open_array("overwritten").read(0).value == make_overwritten_bytes(), f"{name}: wrong array")
    verify_checkpoint(run, 1)
    with run.open_checkpoint(step=3) as checkpoint:
        assert_true(list(checkpoint["texts"][:]) == TEXTS, f"{name}: wrong strings")
        assert_true(numpy.array_equal(checkpoint["total"][:], TOTAL_VALUES), f"{name}: wrong incremental variable")
    group = zarr.open_group(ZarrStore(run), mode="r")
    for length in CHUNK_LENGTHS:
        assert_true(numpy.array_equal(group[str(length)][:], ZARR_VALUES), f"{name}: wrong Zarr array {length}")
    with mount_container(name, f"reader-{name}-{round_index}") as mount:
        for size in FILE_SIZES:
            is_equal = (mount / f"file-{size}").read_bytes() == make_values(size, size).tobytes()
            assert_true(is_equal, f"{name}: wrong file of size={size}")


def has_rebuilt(status):
    return list_tolerances(status).items() >= {"run": 3, "copy": 3}.items()


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--redundancy", "15+3", "--history-window", 0)
    write_data(epochstore.connect().container("run"))
    pool.run_command("backup", "create", "run", "backup")
    pool.run_command("backup", "restore", "backup", "copy")
    write_checkpoint(pool.open_run("default"), 1, 32 * MIB)
    spread = pool.open_run("default").open_array("spread", create=True)
    spread.write_many((chunk * 16 * MIB, bytes(MIB // 4)) for chunk in range(24))
    pool.run_command("wait", "--timeout", 90)
    assert_true(pool.get_status()["rewritten_bytes"] > 0, "aggregation has rewritten nothing")

    status = wait_for_status(pool, has_rebuilt)
    for round_index in (1, 2):
        kill_servers(pool, choose_victims(status, 3))
        for name in ("run", "copy"):
            verify_data(name, round_index)
        if round_index == 1:
            wait_for_status(pool, lambda status: status["servers_down"] == 3 and status["has_unreadable_stripes"])
            write_checkpoint(pool.open_run(), 4, 8 * MIB)
            status = wait_for_status(pool, has_rebuilt, 120)
            assert_equal((status["has_unreadable_stripes"], list_tolerances(status)["default"]), (True, 0), "16+2")
    verify_checkpoint(pool.open_run(), 4)
    return f"rebuilt_stripe_count={status['rebuilt_stripe_count']}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=24, cluster_arguments=("--groups", 24))
