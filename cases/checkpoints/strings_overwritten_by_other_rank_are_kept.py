"""Strings that another writer has overwritten must give their space back, as elements of other types do (CK21).

Six writers of one attempt put the same 4 MiB variable in turn. The checkpoint must store at most three versions of it.
Kind: plain use, no fault; a leak. In the control one writer makes all puts.
"""

import contextlib

import numpy

from checkpoints_support import attach_copy
from support import IS_CONTROL, LocalPool, assert_true, run_case

TEXT_COUNT, TEXT_BYTES, PUT_COUNT = 4096, 1024, 6
PARITY_FACTOR = 1.5


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "run", "--history-window", 1)
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint, contextlib.ExitStack() as stack:
        checkpoint.define("labels", TEXT_COUNT, str)
        writers = [stack.enter_context(attach_copy(checkpoint)) for _ in range(1 if IS_CONTROL else PUT_COUNT)]
        for version in range(PUT_COUNT):
            texts = numpy.array([f"{version} {index}".ljust(TEXT_BYTES, ".") for index in range(TEXT_COUNT)])
            writer = writers[version % len(writers)]
            writer["labels"][:] = texts
            writer.flush()
    with run.open_checkpoint() as reader:
        assert_true(reader["labels"][:].tolist() == texts.tolist(), "the texts differ from those of the last put")
    pool.run_command("wait", "--timeout", 120)
    version_count = pool.get_container_status()["stored_bytes"] / PARITY_FACTOR / (TEXT_COUNT * TEXT_BYTES)
    description = f"the checkpoint stores {version_count:.1f} versions of the strings"
    assert_true(version_count <= 3, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
