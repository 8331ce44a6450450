"""Calls while servers are paused or lost. Each test has a pool of its own."""

from __future__ import annotations

import gc
import pickle
import signal
import subprocess
import sys
import sysconfig
import weakref
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from local_pool import LocalPool, generate_incompressible, start_local_pool

SERVER_COUNT = 6

# The timer thread runs only if the blocked call has released the GIL.
INTERRUPTED_SCRIPT = """
import os, pickle, signal, sys, threading, epochstore
signal.signal(signal.SIGINT, signal.default_int_handler)
run = epochstore.connect(sys.argv[1], timeout=3600).container("run")
variable, checkpoint = run.open_checkpoint()["v"], run.begin_checkpoint(1)
pickle.dumps(checkpoint)  # A define waits for the pool only after an export.
print("ready", flush=True)
input()
for call in (lambda: variable[:], lambda: checkpoint.define("w", 1, "f4"), run.list_checkpoints):
    threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
    try:
        call()
    except KeyboardInterrupt:
        print("interrupted")
try:
    with variable.checkpoint, checkpoint:
        raise KeyboardInterrupt
except KeyboardInterrupt:
    print("interrupted")
"""

EMBEDDING_SOURCE = """
#include <pthread.h>
#include <stdlib.h>

int Py_BytesMain(int, char **);
static int argument_count;

static void *run_interpreter(void *arguments) { exit(Py_BytesMain(argument_count, arguments)); }

int main(int count, char **arguments) {
    pthread_t thread;
    argument_count = count;
    return pthread_create(&thread, NULL, run_interpreter, arguments) || pthread_join(thread, NULL);
}
"""

# A worker thread makes a call, and then becomes the main thread of a child. PR_SET_PDEATHSIG is 1.
FORKING_THREAD_SCRIPT = f"""
import concurrent.futures, ctypes, os, signal, sys, epochstore

def run_child():
    epochstore.connect(sys.argv[1])
    if os.fork() == 0:
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)
        try:
            exec({INTERRUPTED_SCRIPT!r}, {{}})
            sys.stdout.flush()
        finally:
            os._exit(0)
    os.wait()

concurrent.futures.ThreadPoolExecutor().submit(run_child).result()
"""

# The handler interrupts a call that holds the run's lock, and needs that lock in this thread and in another.
HANDLER_SCRIPT = """
import concurrent.futures, os, signal, sys, epochstore
run = epochstore.connect(sys.argv[1], timeout=3600).container("run")

def write_checkpoints(signal_number, frame):
    print("handling", flush=True)
    if os.fork() == 0:
        sys.exit(0)
    assert os.wait()[1] == 0
    run.begin_checkpoint(2).commit()
    concurrent.futures.ThreadPoolExecutor().submit(lambda: run.begin_checkpoint(3).commit()).result()
    sys.exit(0)

signal.signal(signal.SIGALRM, write_checkpoints)
print("ready", flush=True)
input()
signal.setitimer(signal.ITIMER_REAL, 0.2)
run.begin_checkpoint(1)
"""

# `PyDLL` keeps the GIL, so a thread that a signal check has started lives until the shell has counted it.
BLOCKED_THREADS_SCRIPT = """
import ctypes, os, sys, threading, time, epochstore
run = epochstore.connect(sys.argv[1], timeout=3600).container("run")
print(len(os.listdir("/proc/self/task")), flush=True)
for _ in range(int(input())):
    threading.Thread(target=run.list_checkpoints).start()
time.sleep(0.2)
ctypes.PyDLL(None).system(f"sleep 0.5; ls /proc/{os.getpid()}/task | wc -l".encode())
os._exit(0)
"""


@pytest.fixture
def own_pool() -> Iterator[LocalPool]:
    with start_local_pool(SERVER_COUNT) as pool:
        with epochstore.connect(pool.pool_path).container("run", create=True).begin_checkpoint(0) as checkpoint:
            checkpoint.define("v", 1 << 18, "f8", fill_value=0)[:] = generate_incompressible(1, 1 << 18, "f8")
        yield pool


def verify_interruption(own_pool: LocalPool, script: str, executable: Path | None = None) -> None:
    command = [sys.executable, "-c", script, own_pool.pool_path]
    with subprocess.Popen(
        command, executable=executable, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            for server_index in range(SERVER_COUNT):
                own_pool.signal_server(server_index, signal.SIGSTOP)
            assert process.communicate("\n", timeout=60)[0] == "interrupted\n" * 4
            assert process.returncode == 0
        finally:
            process.kill()


def test_ctrl_c_and_exit_while_the_pool_is_paused(own_pool: LocalPool) -> None:
    verify_interruption(own_pool, INTERRUPTED_SCRIPT)


def test_ctrl_c_after_a_fork_in_a_worker_thread(own_pool: LocalPool) -> None:
    verify_interruption(own_pool, FORKING_THREAD_SCRIPT)


def test_ctrl_c_in_an_interpreter_embedded_in_a_second_thread(own_pool: LocalPool, tmp_path: Path) -> None:
    library_path, executable = Path(*sysconfig.get_config_vars("LIBDIR", "INSTSONAME")), tmp_path / "embedding"
    if ".so" not in library_path.suffixes or not library_path.exists():
        pytest.skip(f"{library_path} is not a shared library")
    link_options = [str(library_path), f"-Wl,-rpath,{library_path.parent}", "-pthread", "-o", str(executable)]
    subprocess.run(["cc", "-xc", "-", "-xnone", *link_options], input=EMBEDDING_SOURCE, text=True, check=True)
    verify_interruption(own_pool, INTERRUPTED_SCRIPT, executable)


def test_signal_handler_writes_a_checkpoint(own_pool: LocalPool) -> None:
    command = [sys.executable, "-c", HANDLER_SCRIPT, own_pool.pool_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            for server_index in range(SERVER_COUNT):
                own_pool.signal_server(server_index, signal.SIGSTOP)
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "handling\n"
            for server_index in range(SERVER_COUNT):
                own_pool.signal_server(server_index, signal.SIGCONT)
            assert process.wait(timeout=60) == 0
        finally:
            process.kill()
    checkpoints = epochstore.connect(own_pool.pool_path).container("run").list_checkpoints()
    assert [info.step for info in checkpoints if info.is_complete] == [0, 2, 3]


def test_blocked_worker_threads_start_no_threads(own_pool: LocalPool) -> None:
    command, worker_count = [sys.executable, "-c", BLOCKED_THREADS_SCRIPT, own_pool.pool_path], 16
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            initial_count = int(process.stdout.readline())
            for server_index in range(SERVER_COUNT):
                own_pool.signal_server(server_index, signal.SIGSTOP)
            assert int(process.communicate(f"{worker_count}\n", timeout=60)[0]) <= initial_count + worker_count
        finally:
            process.kill()


def test_lost_data_is_an_error_and_not_a_fill_value(own_pool: LocalPool) -> None:
    run = epochstore.connect(own_pool.pool_path, timeout=3).container("run")
    variable = run.open_checkpoint()["v"]
    array = zarr.create_array(ZarrStore(run), data=np.ones(1 << 18), chunks=(1 << 18,), compressors=None)
    for server_index in range(3):
        own_pool.signal_server(server_index, signal.SIGKILL)
    for source in (variable, array):
        with pytest.raises((epochstore.DataUnreadableError, epochstore.UnavailableError)):
            source[:]


def test_failed_nonblocking_gets_release_their_outputs(own_pool: LocalPool) -> None:
    original = epochstore.connect(own_pool.pool_path, timeout=3, get_buffer_bytes=1).container("run").open_checkpoint()
    # A copy has no protection to release, so its `close` makes no request.
    checkpoint = pickle.loads(pickle.dumps(original))
    variable, outputs = checkpoint["v"], [np.zeros(1 << 18) for _ in range(3)]
    for server_index in range(3):
        own_pool.signal_server(server_index, signal.SIGKILL)
    references = list(map(weakref.ref, outputs))
    with pytest.raises((epochstore.DataUnreadableError, epochstore.UnavailableError)) as failure:
        while outputs:
            variable.start_get(..., outputs.pop())
        checkpoint.wait_for_gets()
    failure_type = failure.type
    del failure, outputs
    gc.collect()
    for call in (checkpoint.wait_for_gets, lambda: variable.start_get(..., np.zeros(1 << 18)), checkpoint.close):
        with pytest.raises(failure_type):
            call()
    assert all(reference() is None for reference in references)
