"""A reader of a directory must not get the unfinished file of an fsspec transaction, during it or after its writer's crash.

A writer is killed inside a transaction. Another client then reads `output/*`. The control lets the transaction end.
Promises: PY14, FM5 (a killed client's writes apply entirely or not at all). Kind: one client crash.
"""

import os
import signal

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case


def write_table(run):
    tree = FileSystem(run)
    with tree.transaction, tree.open("output/table.csv", "wb") as file:
        file.write(b"first half,")
        file.flush()
        if not IS_CONTROL:
            os.kill(os.getpid(), signal.SIGKILL)
        file.write(b"second half")


def check_behaviour(pool):
    run = pool.open_run()
    tree = FileSystem(run)
    tree.makedirs("output")
    start_process(write_table, run).join()
    contents = {path: tree.cat_file(path) for path in tree.glob("output/*")}
    assert_true(set(contents.values()) <= {b"first half,second half"}, f"`output/*` has {contents}")
    return f"`output/*` has {contents}"


if __name__ == "__main__":
    run_case(check_behaviour)
