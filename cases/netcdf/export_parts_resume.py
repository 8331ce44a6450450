"""After a full disk, killed parts or an outage, a CDF-5 export must be absent or whole, and a repetition must resume.

The parts are killed after 1 to 5 of the file's 5 segments. One round writes to a mount.
"""

import filecmp
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy

import epochstore
from epochstore.netcdf import export_cdf5
from mount_support import mount_container
from support import (
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    is_command_refusal,
    make_values,
    run_case,
    run_process,
    wait_until,
)

VALUES = make_values(1, 132 * MIB)
EXPECTED_PATH = Path("expected.nc")


def build_command(path, *arguments):
    return [sys.executable, "-m", "epochstore", "export-netcdf", "run", str(path), "--step", "1", *arguments]


def count_segments(path):
    try:
        return len([*path.parent.glob(f"{path.name}.partial/*/[0-9]*")])
    except FileNotFoundError:
        return 0


def finish_export(run, path, segment_count_min):
    if path.exists():
        assert_true(filecmp.cmp(path, EXPECTED_PATH, shallow=False), "an unfinished file has the output's name")
    with run.open_checkpoint(1) as checkpoint:
        state = export_cdf5(checkpoint, path)
    written_bytes_max = (state.segment_count - segment_count_min) * 32 * MIB
    assert_true(state.is_complete and state.written_bytes <= written_bytes_max, f"the export started again: {state}")
    assert_true(filecmp.cmp(path, EXPECTED_PATH, shallow=False), "the resumed file differs")
    assert_true(not Path(f"{path}.partial").exists(), "the unfinished export remains")
    path.unlink()


def kill_parts(path, segment_count):
    processes = [subprocess.Popen(build_command(path, "--part", f"{index}/2", "--workers", "1")) for index in (0, 1)]
    has_progressed = wait_until(lambda: count_segments(path) >= segment_count or path.exists(), 60, poll_seconds=0.001)
    for process in processes:
        process.kill()
        process.wait()
    assert_true(has_progressed, f"the parts have not written {segment_count} segments")


def check_behaviour(pool):
    run, disk, path = pool.open_run(), Path("disk"), Path("disk/output.nc")
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", VALUES.shape, "u8")[:] = VALUES
    run_process(*build_command(EXPECTED_PATH, "--cdf5"), check=True)
    run_process("ncvalidator", "-q", EXPECTED_PATH, check=True)
    with netCDF4.Dataset(EXPECTED_PATH) as root:
        assert_true(numpy.array_equal(root["field"][:], VALUES), "the file's values differ")

    disk.mkdir()
    run_process("mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", disk, check=True)
    result = run_process(*build_command(path, "--cdf5", "--workers", "1"))
    assert_true(is_command_refusal(result) and "No space left" in result.stderr, f"a full disk gave {result}")
    assert_true(not path.exists(), "the output exists after a full disk")
    run_process("mount", "-o", "remount,size=200m", disk, check=True)
    finish_export(run, path, 2)

    for segment_count in (1, 2, 4, 5):
        kill_parts(path, segment_count)
        finish_export(run, path, segment_count)

    pool.open_run("files")
    with mount_container("files", "mount"):
        kill_parts(mounted_path := Path("mount/output.nc"), 2)
        finish_export(run, mounted_path, 2)

    with pool.open_run(timeout=2).open_checkpoint(1) as checkpoint:
        export_cdf5(checkpoint, path, part=(0, 2))
        pool.kill_running_servers([3, 4, 5])
        assert_true(capture_refusal(lambda: export_cdf5(checkpoint, path), epochstore.Error), "no outage")
        assert_equal(path.exists(), False, "the output's existence during the outage")
        pool.start_servers()
    finish_export(pool.open_run(), path, 2)
    return "every export resumed"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
