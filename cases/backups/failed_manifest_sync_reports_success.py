"""An export or a backup whose last `fsync` fails must not report success.

The destination is ext4 on a disk that fails all writes from the `fsync` that follows the manifest's rename. The preloaded library
only chooses that moment. The disk is then repaired and mounted again. A command that has succeeded must have left a complete archive.
The control starts the fault after the command.
Promises: OP31, CK38. Kind: one ordinary fault loses data.
"""

import os
import time
from pathlib import Path

from harness.block_devices import MODE_FAIL, FaultyDisk
from support import IS_CONTROL, assert_true, list_complete_steps, run_case, run_process, write_checkpoint

# The writing command, the verifying one, and the directory whose `fsync` fails.
SCENARIOS = [
    (["checkpoint", "export"], ["checkpoint", "verify", "--archive"], "/output"),
    (["backup", "create"], ["backup", "verify"], "/output/backup-000001"),
]


def check_behaviour(pool):
    library_path, failures = Path("interrupt.so").absolute(), []
    source_path = Path(__file__).with_name("interrupt_manifest_sync.c")
    run_process("gcc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl", check=True)
    for write_arguments, verify_arguments, infix in SCENARIOS:
        name = write_arguments[1]
        run, disk = pool.open_run(name), FaultyDisk(name, size_mib=64)
        directory = disk.mount_point / "output"
        run.set_retention(1)
        write_checkpoint(run, 1)
        variables = {"MOCK_DIRECTORY_INFIX": infix, "MOCK_CONTROL_PATH": str(disk.directory / "control")}
        environment = os.environ | ({} if IS_CONTROL else variables | {"LD_PRELOAD": str(library_path)})
        result = pool.run_command(*write_arguments, name, directory, env=environment, check=False)
        disk.set_faults(write_mode=MODE_FAIL)
        write_checkpoint(run, 2)

        assert_true(disk.unmount_file_system(), "unexpected failure of an unmount")
        time.sleep(0.5)
        disk.clear_faults()
        disk.mount_file_system()
        if result.returncode != 0:
            pool.run_command(*write_arguments, name, directory, *(["--step", 1] if name == "export" else []))
        verification = pool.run_command(*verify_arguments, directory, check=False)
        if verification.returncode != 0:
            message = verification.stderr.strip().replace(str(disk.mount_point), "")
            failures.append(f"{result.stdout.strip()!r}, but {message!r}; the run has steps {list_complete_steps(run)}")
    assert_true(not failures, "; ".join(failures))
    return "both archives are complete"


if __name__ == "__main__":
    run_case(check_behaviour)
