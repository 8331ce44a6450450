"""A URL that names another container must reach that container, or be refused.

Control: `fsspec.open` of each URL.
Kind: part of a name is discarded without a check.
"""

import fsspec

from epochstore.files import FileSystem
from support import assert_equal, assert_true, capture_refusal, run_case

URLS = ["epochstore://run/state", "epochstore://backup/state"]


def check_behaviour(pool):
    run, backup = FileSystem(pool.open_run("run")), FileSystem(pool.open_run("backup"))
    run.pipe_file("state", b"run")
    backup.pipe_file("state", b"backup")
    expected, contents, failures = [b"run", b"backup"], [], []
    assert_equal([fsspec.open(url).open().read() for url in URLS], expected, "unexpected failure of the control")

    def read_list():
        contents.extend(file.open().read() for file in fsspec.open_files(URLS))

    if not capture_refusal(read_list, ValueError, OSError) and contents != expected:
        failures.append(f"open_files of both URLs read {contents}")
    if not capture_refusal(lambda: run.copy(*URLS), ValueError, OSError) and backup.cat_file("state") != b"run":
        failures.append("copy to the other container succeeded and copied nothing")
    capture_refusal(lambda: run.rm(URLS[1]), ValueError, OSError)
    if not run.exists("state"):
        failures.append(f"rm({URLS[1]!r}) deleted {URLS[0]!r}")
    assert_true(not failures, "; ".join(failures))
    return "each URL reaches its own container or is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
