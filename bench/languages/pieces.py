"""The same job as pieces.c."""

import sys
import time

import numpy as np
from numpy.typing import NDArray

import epochstore


def generate_values(element_count: int) -> NDArray[np.float64]:
    """Return values that no codec can reduce. The cleared bit excludes NaNs."""
    return (np.random.PCG64(1).random_raw(element_count) & ~np.uint64(1 << 62)).view("f8")


def print_clocks() -> None:
    print(time.monotonic(), time.process_time())


def start_phase() -> None:
    input("ready\n")
    print_clocks()


def main(container: str, variable_count: int, plane_count: int) -> None:
    values = generate_values(variable_count * plane_count * 32 * 32).reshape(-1, plane_count, 32, 32)
    run = epochstore.connect().container(container, create=True)

    start_phase()
    with run.begin_checkpoint(1) as writer:
        for index, block in enumerate(values):
            writer.define(f"v{index}", block.shape, "f8")[:plane_count, :32, :32] = block
    print_clocks()

    for get_block in (epochstore.Variable.get_into, epochstore.Variable.start_get):
        values.fill(0)
        start_phase()
        with run.open_checkpoint() as checkpoint:
            for index, block in enumerate(values):
                get_block(checkpoint[f"v{index}"], np.s_[:plane_count, :32, :32], block)
            checkpoint.wait_for_gets()
            print_clocks()
        if not np.array_equal(values.ravel(), generate_values(values.size)):
            sys.exit("wrong elements")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
