"""After an export has failed on a full disk, retention must keep its source, so that the command can be repeated.

The file system is already full when the export starts. In the control it has room for the header, and fills up afterwards.
Promises: CK33, CK38. Kind: one ordinary fault loses the checkpoint that was to be archived.
"""

from pathlib import Path

from harness.data_directories import fill_file_system
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, run_process, write_checkpoint


def check_behaviour(pool):
    run, mount_point = pool.open_run(), Path("disk").absolute()
    mount_point.mkdir()
    run_process("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", mount_point, check=True)
    reserve_path = mount_point / "reserve"
    reserve_path.write_bytes(bytes(65536))
    filler_path = fill_file_system(mount_point)
    if IS_CONTROL:
        reserve_path.unlink()
    run.set_retention(1)
    write_checkpoint(run, 1, MIB)
    arguments = ["checkpoint", "export", "run", mount_point / "archive", "--step", 1]
    result = pool.run_command(*arguments, check=False)
    assert_true("no space" in result.stderr, f"the first export: {describe_process(result)}")
    write_checkpoint(run, 2, MIB)
    filler_path.unlink()
    result = pool.run_command(*arguments, check=False)
    assert_true(result.returncode == 0, f"the repeated export: {describe_process(result)}")
    return "the repeated export succeeds"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
