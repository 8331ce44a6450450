"""After a commit with an unknown outcome, the next step must continue from that checkpoint, or be refused.

Promise: CK16. Fault: a proxy disconnects the job before or after the servers receive the promotion of step 2.
"""

import contextlib
import itertools
import multiprocessing
import os
import select
import socket
import threading
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import epochstore
from support import assert_equal, list_complete_steps, run_case, run_process, wait_until

PROXY_HOST = "127.0.0.2"
REDIRECT_SOURCE = r"""
#include <arpa/inet.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family != AF_INET) return syscall(SYS_connect, descriptor, address, length);
    struct sockaddr_in redirected = *(const struct sockaddr_in *)address;
    redirected.sin_addr.s_addr = inet_addr(PROXY_HOST);
    return syscall(SYS_connect, descriptor, &redirected, sizeof redirected);
}
"""
JOB_TIMEOUT_SECONDS = 4
# The job process's handles, by container name.
runs = {}


class Proxy:
    """Forwards each server's port. After a request for which `is_trigger` holds, it forwards no data."""

    def __init__(self, pool):
        self.forwards_trigger = False
        self.remove_fault()
        for index in range(pool.server_count):
            configuration = tomllib.loads((pool.directory / f"server-{index}" / "server.toml").read_text())
            listener = socket.create_server((PROXY_HOST, int(configuration["listen"].rsplit(":", 1)[1])))
            threading.Thread(target=self.accept_connections, args=(listener,), daemon=True).start()

    def remove_fault(self):
        self.is_trigger, self.is_disconnected = lambda request: False, False

    def accept_connections(self, listener):
        while True:
            threading.Thread(target=self.forward_connection, args=(listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        address = ("127.0.0.1", client.getsockname()[1])
        with contextlib.suppress(OSError), client, socket.create_connection(address) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                source = select.select([client, server], [], [])[0][0]
                data = source.recv(1 << 20)
                if not data or self.is_disconnected:
                    return
                if source is client and self.is_trigger(data):
                    self.is_disconnected = True
                    if not self.forwards_trigger:
                        return
                (server if source is client else client).sendall(data)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def is_promotion(run, request):
    """Return whether the latest attempt has a candidate snapshot, and `request` has the attempt's `CheckpointId`."""
    if not any("candidate" in snapshot.name for snapshot in run.list_snapshots()):
        return False
    attempt = run.list_checkpoints()[-1]
    return encode_varint(attempt.id) + encode_varint(2 * attempt.step) in request


def write_element(name, step, base_step=None):
    """Return the name of the error's type, or None after a commit."""
    if name not in runs:
        runs[name] = epochstore.connect(timeout=JOB_TIMEOUT_SECONDS).container(name)
        runs[name].open_checkpoint().close()
    try:
        with runs[name].begin_checkpoint(step, base_step=base_step) as checkpoint:
            checkpoint.define("total", 3, "i8", incremental=True)[step - 1] = step
    except epochstore.Error as error:
        return type(error).__name__
    return None


def check_outcome(pool, proxy, job, outcome, next_step):
    name = f"{outcome}-{next_step}"
    run = pool.open_run(name)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("total", 3, "i8", incremental=True)[0] = 1
    proxy.forwards_trigger, proxy.is_trigger = outcome != "incomplete", lambda request: is_promotion(run, request)
    assert_equal(job.submit(write_element, name, 2).result(), "OutcomeUnknownError", f"{name}: step 2")
    expected_steps = [1] if outcome == "incomplete" else [1, 2]
    wait_until(lambda: list_complete_steps(run) == expected_steps, timeout_seconds=30)
    assert_equal(list_complete_steps(run), expected_steps, f"{name}: complete steps")
    proxy.remove_fault()
    if outcome == "deleted":
        run.delete_checkpoint(2)

    error = job.submit(write_element, name, next_step).result()
    if outcome != "complete":
        assert_equal(error, "ConditionFailedError", f"{name}: the default base")
        error = job.submit(write_element, name, next_step, base_step=1).result()
    assert_equal(error, None, f"{name}: step {next_step}")
    expected = [1, 2 if outcome == "complete" else 0, 0]
    expected[next_step - 1] = next_step
    assert_equal(run.open_checkpoint()["total"][:].tolist(), expected, f"{name}: values")


def check_behaviour(pool):
    Path("redirect.c").write_text(REDIRECT_SOURCE)
    run_process("cc", "-shared", "-fPIC", f'-DPROXY_HOST="{PROXY_HOST}"', "-o", "redirect.so", "redirect.c", check=True)
    os.environ["LD_PRELOAD"] = str(Path("redirect.so").absolute())
    proxy = Proxy(pool)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as job:
        for outcome, next_step in itertools.product(("complete", "deleted", "incomplete"), (2, 3)):
            check_outcome(pool, proxy, job, outcome, next_step)
    return "no step skipped a checkpoint with an unknown outcome"


if __name__ == "__main__":
    run_case(check_behaviour)
