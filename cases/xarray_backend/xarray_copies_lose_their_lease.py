"""An open unpickled xarray dataset must keep its checkpoints from retention.

In "sibling", another copy of the same dataset is closed in this process, as a worker's earlier task does. In
"selection", the pickled dataset is `dataset[["field"]]`. With CASE_CONTROL=1 the original stays open.
Promises: PY12; CHANGELOG.md: "An unpickled xarray dataset keeps its checkpoints from retention".
Fault: none.
"""

import pickle

import xarray

from support import IS_CONTROL, assert_equal, list_complete_steps, run_case, write_checkpoint


def list_retained_steps(pool, scenario):
    run = pool.open_run(scenario)
    for step in (1, 2):
        write_checkpoint(run, step)
    original = xarray.open_dataset(run, engine="epochstore")
    pickled_dataset = pickle.dumps(original[["field"]] if scenario == "selection" else original)
    with pickle.loads(pickled_dataset):
        if scenario == "sibling":
            pickle.loads(pickled_dataset).close()
        if not IS_CONTROL:
            original.close()
        run.set_retention(1)
        return list_complete_steps(run)


def check_behaviour(pool):
    steps = {scenario: list_retained_steps(pool, scenario) for scenario in ("sibling", "selection")}
    assert_equal(steps, {name: [1, 2] for name in steps}, "the complete steps while the copy is open")
    return "each open copy keeps its checkpoints"


if __name__ == "__main__":
    run_case(check_behaviour)
