"""A read at a snapshot must return the snapshot's bytes or fail, and never zeros for an array that the snapshot lacks.

An array is deleted and created again after a snapshot, and its new handle reads that snapshot. Then a rollback restores
the first array, and a new handle reads a snapshot of the second one.
Promises: B2, OB2, OB6, FM11. Kind: plain use. The control overwrites the array without deleting it.
"""

import epochstore
from support import IS_CONTROL, assert_true, run_case


def read_snapshot(container, snapshot):
    """Return the first bytes and the size, or None after a refusal."""
    array = container.open_array("input")
    try:
        return array.read(0, 3, snapshot=snapshot).value, array.get_size(snapshot=snapshot).value
    except epochstore.NotFoundError:
        return None


def check_behaviour(pool):
    container = pool.open_run()
    container.open_array("input", create=True).write(0, b"old")
    container.create_snapshot("old")
    if not IS_CONTROL:
        container.delete_array("input")
    container.open_array("input", create=True).write(0, b"new")
    container.create_snapshot("new")
    results = {"old": read_snapshot(container, "old")}
    container.roll_back("old")
    results["new"] = read_snapshot(container, "new")
    wrong_results = {name: result for name, result in results.items() if result not in (None, (name.encode(), 3))}
    assert_true(not wrong_results, f"wrong (bytes, size) by snapshot: {wrong_results}")
    return f"results={results}"


if __name__ == "__main__":
    run_case(check_behaviour)
