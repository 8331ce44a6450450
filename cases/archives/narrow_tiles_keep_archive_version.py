"""An archive whose blocks release 0.6.0 cannot decode must have a version or a kind that this release refuses.

Otherwise 0.6.0 imports and verifies it, its retention deletes the run's readable checkpoints, and every get fails.
Small pieces are stored as narrow tiles, whose methods are new in format 7. The control stores them without compression.
Promises: CK32, CK36, CK37. Kind: an unreadable checkpoint replaces readable ones.
"""

import itertools
from pathlib import Path

import numpy

from support import IS_CONTROL, assert_true, run_case

SHAPE = (48, 20, 20)
PIECE_LENGTH = 10
RELEASE_6_PREFIX = b"EPOCHARC" + (1).to_bytes(4, "little")
RELEASE_6_KIND = b"\x0acheckpoint"
RELEASE_6_DESCRIPTION_VERSION = 1


def is_accepted_by_release_6(header):
    """The kind, the title and the description each follow their length, which is one byte here."""
    _, kind, remainder = header.partition(RELEASE_6_KIND)
    return header.startswith(RELEASE_6_PREFIX) and kind and remainder[remainder[0] + 2] == RELEASE_6_DESCRIPTION_VERSION


def check_behaviour(pool):
    run, values = pool.open_run(), numpy.sin(numpy.indices(SHAPE).sum(0) * 0.03).astype("f4")
    with run.begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("field", SHAPE, "f4", compression="none" if IS_CONTROL else "auto")
        for row, column in itertools.product(range(0, SHAPE[1], PIECE_LENGTH), repeat=2):
            key = numpy.s_[:, row : row + PIECE_LENGTH, column : column + PIECE_LENGTH]
            variable[key] = values[key]
    run.export_checkpoint("archive", step=1)
    is_compressed = run.list_checkpoints()[0].stored_bytes < values.nbytes
    is_accepted = is_accepted_by_release_6(Path("archive/header").read_bytes())
    assert_true(not (is_compressed and is_accepted), "an archive with narrow tiles has the versions of 0.6.0")
    return "0.6.0 refuses the archive, or can decode it"


if __name__ == "__main__":
    run_case(check_behaviour)
