"""`epochstore put` replaces a byte array atomically, as the command line and open handles see it."""

from __future__ import annotations

import concurrent.futures
import signal
import subprocess
import time

import pytest

import epochstore
from local_pool import BINARY_PATH, LocalPool

# The smallest input that is staged although its array exists.
STAGED_BYTES = 192 << 20


def start_put(run: epochstore.Run, name: str) -> subprocess.Popen[bytes]:
    command = [BINARY_PATH, "--pool", run.pool.path, "put", f"{run.name}/{name}", "-"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def put_bytes(run: epochstore.Run, data: bytes) -> int:
    return int(start_put(run, "a").communicate(data)[0])


def test_concurrent_puts_each_replace_the_contents(run: epochstore.Run) -> None:
    inputs = [bytes([length]) * length for length in (9, 7, 5, 3)]
    for _ in ("created", "overwritten"):
        with concurrent.futures.ThreadPoolExecutor(len(inputs)) as threads:
            epochs = list(threads.map(put_bytes, [run] * len(inputs), inputs))
        assert run.open_array("a").read().value == inputs[epochs.index(max(epochs))]
    array = run.open_array("a")
    put_bytes(run, b"")
    array.write(1, b"x")
    assert array.read().value == b"\0x"


def test_staged_put_is_atomic_and_reclaimed_if_killed(local_pool: LocalPool, pool: epochstore.Pool) -> None:
    run, data = pool.container("staged", create=True, history_window=0), b"n" * (STAGED_BYTES + (1 << 20))
    old_handle = run.open_array("a", create=True)
    old_handle.write_many([(0, b"old"), (2**40 - 1, b"x")])
    with start_put(run, "a") as killed:
        # The input beyond STAGED_BYTES is read only after the first block is stored.
        killed.stdin.write(data)
        killed.send_signal(signal.SIGKILL)
        killed.wait()
    with start_put(run, "a") as put:
        put.stdin.write(data)
        run.create_snapshot("during")
        assert (run.list_arrays(), old_handle.read(0, 4).value) == (["a"], b"old\0")
        put.communicate()
    assert put.returncode == 0
    for handle in (old_handle, run.open_array("a")):
        assert (handle.get_size().value, handle.read(0, 4).value) == (len(data), b"nnnn")
        assert handle.get_size(snapshot="during").value == 2**40
        assert handle.read(0, 4, snapshot="during").value == b"old\0"
    with pytest.raises(epochstore.NotFoundError):
        old_handle.write(0, b"x")
    run.delete_snapshot("during")
    run.delete_array("a")
    # Aggregation runs in the background, so this polls until the test's timeout.
    while local_pool.get_live_bytes(run.name) > 1 << 20:
        time.sleep(0.2)
    pool.delete_container(run.name)
