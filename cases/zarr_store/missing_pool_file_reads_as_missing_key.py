"""A worker that cannot read the pool file must get an error, and not an answer that a stored variable or file is absent.

The pool file is removed before the worker starts, as on a host that lacks it. The control keeps it.
Promises: FM11, PY8 (no error that reports unavailable data is taken for a missing item). Kind: one configuration fault.
"""

import multiprocessing
import os
import shutil

import epochstore
from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case, write_checkpoint


def look_up_item(mapping, key, queue):
    try:
        queue.put(mapping.get(key) is not None)
    except Exception as error:
        queue.put(type(error).__name__)


def check_behaviour(pool):
    shutil.copy(os.environ["EPOCHSTORE_POOL"], "client.toml")
    run = epochstore.connect("client.toml").container("run", create=True)
    write_checkpoint(run, 1)
    mapper = FileSystem(run).get_mapper("data")
    mapper["field"] = b"value"
    queue, results = multiprocessing.get_context("spawn").Queue(), {}
    with run.open_checkpoint() as checkpoint:
        if not IS_CONTROL:
            os.remove("client.toml")
        for mapping, start_method in ((checkpoint, "spawn"), (checkpoint, "fork"), (mapper, "fork")):
            start_process(look_up_item, mapping, "field", queue, start_method=start_method)
            results[type(mapping).__name__, start_method] = queue.get(timeout=60)
    assert_true(False not in results.values(), f"is 'field' present? expected True or an exception, got {results}")
    return f"results: {results}"


if __name__ == "__main__":
    run_case(check_behaviour)
