"""A completely written variable must have at most 2,000 index entries after aggregation, for any decomposition.

Kind: extents of interleaved columns are never merged, so server memory grows with the element count.
"""

import numpy

from support import assert_true, make_values, run_case, wait_until


def check_behaviour(pool):
    layouts = {
        "cyclic_64x4000": (64, numpy.arange(4000) % 2),
        "cyclic_4x20000": (4, numpy.arange(20_000) % 2),
        "random_8x20000": (8, numpy.random.default_rng(1).integers(4, size=20_000)),
    }
    expected = {}
    for name, (row_count, owners) in layouts.items():
        values = expected[name] = make_values(1, 8 * row_count * len(owners)).reshape(row_count, -1)
        with pool.open_run(name).begin_checkpoint(1) as checkpoint:
            variable = checkpoint.define("field", values.shape, "u8")
            for rank in range(owners.max() + 1):
                columns = slice(rank, None, 2) if name.startswith("cyclic") else numpy.flatnonzero(owners == rank)
                variable[:, columns] = values[:, columns]

    def get_entry_counts():
        return {container["name"]: container["index_entry_count"] for container in pool.get_status()["containers"]}

    pool.run_command("wait", "--timeout", 100)
    is_merged = wait_until(lambda: max(get_entry_counts().values()) <= 2000, timeout_seconds=20)
    detail = f"index entries after `wait`: {get_entry_counts()}"
    assert_true(is_merged, detail)
    for name, values in expected.items():
        stored = pool.open_run(name).open_checkpoint()["field"][...]
        assert_true(numpy.array_equal(stored, values), f"{name} has wrong values")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
