"""A backup must have an ordinary array named `incremental/...`, also after a retention count was set for its container.

The container has had no checkpoint. The control sets no count.
Promise: OP31. Kind: a backup silently lacks data, in plain use with a reserved name.
"""

from pathlib import Path

import epochstore
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    Path("input").write_text("the only copy")
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/incremental/monday", "input")
    try:
        if not IS_CONTROL:
            pool.open_run().set_retention(2)
    except epochstore.AlreadyExistsError:
        pass
    pool.run_command("backup", "create", "run", "backup")
    pool.run_command("backup", "restore", "backup", "restored")
    result = pool.run_command("get", "restored/incremental/monday", check=False)
    assert_equal(result.stdout or result.stderr, "the only copy", "the restored array")
    return "the backup has the array"


if __name__ == "__main__":
    run_case(check_behaviour)
