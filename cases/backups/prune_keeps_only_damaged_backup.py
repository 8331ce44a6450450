"""`backup prune` must not delete the only restorable backup in favour of one with a damaged record. It may refuse.

One bit changes in the middle of a data file of the second, full backup, or of its checkpoint. The control truncates that file
instead, which `prune` detects.
Promise: OP33. Kind: one damaged file, and a routine command, lose every backup.
"""

from pathlib import Path

from support import IS_CONTROL, MIB, assert_equal, make_values, run_case, write_checkpoint


def check_behaviour(pool):
    lost_names = []
    for name in ("backup", "checkpoint"):
        run, directory = pool.open_run(name), Path(name)
        run.set_retention(1)
        run.open_array("data", create=True).write(0, make_values(0, MIB).tobytes())
        for step in (1, 2):
            write_checkpoint(run, step, MIB)
            pool.run_command("backup", "create", name, directory, "--full")
        path = max(max(directory.glob(f"{name}-*")).glob("data-*"), key=lambda path: path.stat().st_size)
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents[:-1] if IS_CONTROL else contents)
        pool.run_command("backup", "verify", directory, "--number", 1)
        pool.run_command("backup", "prune", directory, "--keep", 1, check=False)
        if all(
            pool.run_command("backup", "verify", directory, "--number", it, check=False).returncode for it in (1, 2)
        ):
            lost_names.append(name)
    assert_equal(lost_names, [], "kinds of damaged archive after which no backup is restorable")
    return "the intact backups are kept"


if __name__ == "__main__":
    run_case(check_behaviour)
