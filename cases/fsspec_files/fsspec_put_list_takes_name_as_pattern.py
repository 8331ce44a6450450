"""`put` of a list of existing names into a directory must upload those files, also if a name contains brackets.

The control passes the name without a list.
Promise: PY15 (an existing name is never a pattern). Kind: plain use.
"""

from pathlib import Path

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    for name in ("member[1].nc", "member1.nc"):
        Path(name).write_text(name)
    file_system.put("member[1].nc" if IS_CONTROL else ["member[1].nc"], "backup/")
    assert_equal(file_system.cat("backup", recursive=True), {"/backup/member[1].nc": b"member[1].nc"}, "uploaded files")
    return "the named file is uploaded"


if __name__ == "__main__":
    run_case(check_behaviour)
