"""A punch through the handle of a replaced, deleted or rolled-back array takes effect, or fails with NotFound.

That holds for the punch of a range, of a suffix and of the whole array, which are different mutations.
Promises OB6, OB7 and OB9 (writes through such handles fail), OB11 (NotFound means that nothing changed), and B3 (a
latest read sees every acknowledged update). Fault: none. With CASE_CONTROL=1 the array is opened again before each punch.
"""

import epochstore
from array_support import replace_array
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case

ARRAY_BYTES = (1 << 64) - 1
# The suffix starts at a chunk boundary, so that it includes no punch of a partial chunk.
DATA_OFFSET = 16 * MIB
PUNCHES = {"range": (DATA_OFFSET, 8), "suffix": (DATA_OFFSET, ARRAY_BYTES - DATA_OFFSET), "whole": (0, ARRAY_BYTES)}


def open_handles(container, name):
    """Return one handle per punch, so that no refusal can affect a later punch."""
    return {kind: container.open_array(name, create=True) for kind in PUNCHES}


def is_punch_consistent(container, array, offset, length):
    """Return whether the punch was refused without an effect, or was acknowledged and took effect."""
    container.open_array(array.name, create=True).write(DATA_OFFSET, b"contents")
    array = container.open_array(array.name) if IS_CONTROL else array
    refusal = capture_refusal(lambda: array.punch(offset, length), epochstore.NotFoundError)
    assert_true(not refusal or isinstance(refusal, epochstore.NotFoundError), f"unexpected refusal: {refusal!r}")
    return container.open_array(array.name).read(DATA_OFFSET, 8).value == (b"contents" if refusal else bytes(8))


def check_behaviour(pool):
    container = pool.open_run()
    container.create_snapshot("empty")
    rolled_back = open_handles(container, "rolled-back")
    container.roll_back("empty")

    deleted = open_handles(container, "deleted")
    container.delete_array("deleted")

    replaced = open_handles(container, "replaced")
    replaced["range"].write(0, b"previous")
    replace_array("run/replaced", b"n")
    for array in replaced.values():
        assert_true(array.read(0, 8).value == b"n" * 8, "unexpected: the earlier handle does not read the replacement")

    violations = [
        f"{kind} of {array.name!r}"
        for handles in (replaced, deleted, rolled_back)
        for kind, array in handles.items()
        if not is_punch_consistent(container, array, *PUNCHES[kind])
    ]
    assert_true(not violations, f"a later read contradicts the result of these punches: {', '.join(violations)}")
    return "every punch was refused or took effect"


if __name__ == "__main__":
    run_case(check_behaviour)
