"""A directory that another host has moved is visible under its new name, also while this host renames unrelated files (FS7).

Control: the unrelated file stays in its directory. Kind: plain concurrent use.
"""

from files_support import mount_container, run_in_background
from support import IS_CONTROL, assert_true, run_case


def rename_repeatedly(stop_event, source, target):
    while not stop_event.is_set():
        source.rename(target)
        source, target = target, source


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        names, errors = [f"job-{index}" for index in range(20)], []
        for name in ("done", "left", "right", *names):
            (first / name).mkdir()
        (first / "left/file").touch()
        target = first / ("left/other" if IS_CONTROL else "right/file")
        with run_in_background(rename_repeatedly, [(first / "left/file", target)]):
            for name in names:
                (second / name).rename(second / "done" / name)
                try:
                    (first / "done" / name).stat()
                except OSError as error:
                    errors.append(error.strerror)
    assert_true(not errors, f"stat failed for {len(errors)} of {len(names)} moved directories: {set(errors)}")
    return "each moved directory is found"


if __name__ == "__main__":
    run_case(check_behaviour)
