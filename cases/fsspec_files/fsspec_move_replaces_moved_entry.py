"""`mv` must refuse moves of which one replaces a file inside a directory that another moves, or keep both files.

The control moves the directory's file by its own name, which is refused.
Promise: PY15 (`mv` refuses moves that would overwrite each other). Kind: plain use.
"""

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    file_system.pipe({"state.new": b"new", "current/state": b"old"})
    source, target = ("current/state", "previous/state") if IS_CONTROL else ("current", "previous")
    refusal = capture_refusal(lambda: file_system.mv(["state.new", source], ["current/state", target], recursive=True))
    files = file_system.cat("/", recursive=True)
    assert_equal(sorted(files.values()), [b"new", b"old"], f"contents of {list(files)} with refusal={refusal}")
    return f"both files are kept; refusal={refusal}"


if __name__ == "__main__":
    run_case(check_behaviour)
