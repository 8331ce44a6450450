"""`rmdir` removes only empty directories, so it must not make another writer's transaction commit in part.

A transaction writes `data/values` and `index/values`. Meanwhile another file system object prunes empty directories with
`rmdir`, which the control omits. Promise: PY14. Kind: plain use. `rmdir` takes the running writer's staged file for a killed one's.
"""

import contextlib

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, describe_error, run_case


def check_behaviour(pool):
    tree, other_tree, outcome = FileSystem(pool.open_run()), FileSystem("run"), "success"
    try:
        with tree.transaction:
            tree.pipe_file("index/values", b"index")
            tree.pipe_file("data/values", b"data")
            if not IS_CONTROL:
                with contextlib.suppress(OSError):
                    other_tree.rmdir("data")
    except OSError as error:
        outcome = describe_error(error)
    assert_equal(tree.find("/"), ["/data/values", "/index/values"], f"files after a commit with {outcome}")
    return "the transaction has committed both files"


if __name__ == "__main__":
    run_case(check_behaviour)
