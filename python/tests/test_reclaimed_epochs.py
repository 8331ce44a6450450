"""Reads of the latest state that take several requests, while aggregation keeps no history, as under space pressure."""

from __future__ import annotations

import multiprocessing
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

import epochstore

THREAD_COUNT_PER_READ = 16
PAUSE_COUNT = 3


def repeat_reads(run: epochstore.Run, started: Event, stopped: Event) -> None:
    def repeat_read(read: Callable[[], object]) -> None:
        while not stopped.is_set():
            read()
            started.set()

    reads = [run.open_array("log").read, run.list_checkpoints] * THREAD_COUNT_PER_READ
    with ThreadPoolExecutor(len(reads)) as executor:
        list(executor.map(repeat_read, reads))


def test_latest_reads_survive_the_reclamation_of_their_epoch(pool: epochstore.Pool) -> None:
    run = pool.container("without-history", create=True, history_window=0)
    array, attempt = run.open_array("log", create=True), run.begin_checkpoint(1)
    array.write(0, b"hello")
    context = multiprocessing.get_context("fork")
    started, stopped = context.Event(), context.Event()
    reader = context.Process(target=repeat_reads, args=(run, started, stopped))
    reader.start()
    try:
        assert started.wait(60)
        for _ in range(PAUSE_COUNT):
            # Some threads stop between two requests, and stay stopped until their epoch has been reclaimed.
            time.sleep(0.3)
            os.kill(reader.pid, signal.SIGSTOP)
            for _ in range(8):
                array.write(0, b"hello")
                run.begin_checkpoint(2).abort()
                time.sleep(0.1)
            os.kill(reader.pid, signal.SIGCONT)
        stopped.set()
        reader.join()
    finally:
        reader.kill()
    assert reader.exitcode == 0
    attempt.abort()
    pool.delete_container(run.name)
