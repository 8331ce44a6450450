"""An import or a copy into a container that has never been a run must not delete that container's arrays. It may refuse.

The container has an ordinary array `incremental/monday`, which `put` has accepted. No `--take-over` is given. The control names
the array `daily/monday`.
Promises: CK39, B3. Kind: plain use loses data.
"""

from pathlib import Path

from support import IS_CONTROL, assert_equal, run_case, write_checkpoint


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1)
    pool.run_command("checkpoint", "export", "run", "archive")
    Path("input").write_text("the only copy")
    array_name, lost_names = "daily/monday" if IS_CONTROL else "incremental/monday", []
    for command, source in (("import", "archive"), ("copy", "run")):
        pool.run_command("container", "create", command)
        if pool.run_command("put", f"{command}/{array_name}", "input", check=False).returncode:
            continue
        pool.run_command("checkpoint", command, source, command, check=False)
        if pool.run_command("get", f"{command}/{array_name}", check=False).stdout != "the only copy":
            lost_names.append(command)
    assert_equal(lost_names, [], f"commands that have deleted the array {array_name}")
    return "the arrays are kept"


if __name__ == "__main__":
    run_case(check_behaviour)
