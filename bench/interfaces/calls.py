"""The command line, and single calls of the object API."""

from __future__ import annotations

import contextlib
import filecmp
import mmap
import os
from typing import Any

import numpy

from bench.interfaces.trial import (
    PRODUCT,
    Trial,
    generate_bytes,
    run_command,
    verify_equal,
)


def time_command_line(trial: Trial, byte_count: int) -> None:
    source, output, stored = (
        trial.create_input_file(byte_count),
        trial.input_directory / "copy",
        trial.directory / "data",
    )
    with trial.measure_writes("put"):
        run_command(
            *(
                [PRODUCT, "put", f"{trial.name}/data", source]
                if trial.is_product
                else ["cp", "--reflink=never", source, stored]
            )
        )
    with output.open("wb") as file, trial.measure_reads("get"):
        run_command(*([PRODUCT, "get", f"{trial.name}/data"] if trial.is_product else ["cat", stored]), stdout=file)
    verify_equal(filecmp.cmp(source, output, shallow=False), True)


def time_single_calls(trial: Trial, byte_count: int, is_value: bool = False, call_count: int = 200) -> None:
    """Make one durable write or uncached read at a time, in random order. The peer uses O_DIRECT and O_DSYNC."""
    indexes = numpy.random.default_rng(0).permutation(call_count).tolist()
    blocks = {index: generate_bytes(byte_count, index) for index in indexes}
    with contextlib.ExitStack() as stack:
        if not trial.is_product:
            descriptor = os.open(trial.directory / "data", os.O_CREAT | os.O_RDWR | os.O_DIRECT | os.O_DSYNC)
            stack.callback(os.close, descriptor)
            aligned_buffer = stack.enter_context(mmap.mmap(-1, byte_count))
        else:
            target: Any = trial.run.open_object(1) if is_value else trial.run.open_array("data", create=True)

        def write_block(index: int, data: bytes) -> None:
            if not trial.is_product:
                aligned_buffer[:] = data
                os.pwrite(descriptor, aligned_buffer, index * byte_count)
            elif is_value:
                target.put(str(index), "value", data)
            else:
                target.write(index * byte_count, data)

        def read_block(index: int) -> Any:
            if not trial.is_product:
                os.preadv(descriptor, [aligned_buffer], index * byte_count)
                return aligned_buffer[:]
            return (
                target.get(str(index), "value").value.value
                if is_value
                else target.read(index * byte_count, byte_count).value
            )

        with trial.measure_calls("write", call_count):
            for index, data in blocks.items():
                write_block(index, data)
        with trial.measure_reads("read", call_count):
            actual = {index: read_block(index) for index in reversed(indexes)}
    verify_equal(actual, blocks)
