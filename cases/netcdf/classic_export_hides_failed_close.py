"""An export must fail, and publish no file, if its file system reports lost writes only at `close` (NC6).

NFS reports a full disk or quota so, once. A preloaded library imitates that below the output directory: it accepts and
discards the bytes after the first MiB, and fails the next `fsync` or `close` of that descriptor. The control loses no write.
"""

import os
from pathlib import Path

import netCDF4

from epochstore import netcdf
from harness.compilers import compile_program
from support import IS_CONTROL, MIB, assert_equal, assert_true, make_values, run_case, run_python

MOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char has_lost_write[4096];

ssize_t write(int descriptor, const void *data, size_t length) {
    char link[64], path[4096] = "";
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_output = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/quota-directory/");
    if (!is_output || lseek(descriptor, 0, SEEK_CUR) < 1 << 20) return syscall(SYS_write, descriptor, data, length);
    off_t end = lseek(descriptor, length, SEEK_CUR);
    if (fstat(descriptor, &status) || (status.st_size < end && ftruncate(descriptor, end))) return -1;
    has_lost_write[descriptor] = 1;
    return length;
}

static int report_loss(int descriptor, int result) {
    if (descriptor < 0 || descriptor >= 4096 || !has_lost_write[descriptor]) return result;
    has_lost_write[descriptor] = 0;
    errno = EDQUOT;
    return -1;
}

int fsync(int descriptor) { return report_loss(descriptor, syscall(SYS_fsync, descriptor)); }
int close(int descriptor) { return report_loss(descriptor, syscall(SYS_close, descriptor)); }
"""


def check_behaviour(pool):
    values = make_values(1, 3 * MIB).view("i4")
    with netCDF4.Dataset("input.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("x", values.size)
        file.createVariable("field", "i4", ("x",))[:] = values
    netcdf.import_netcdf("input.nc", pool.open_run(), worker_count=1)
    library_path = compile_program("cc", "deferred_errors.c", MOCK_SOURCE, "-shared", "-fPIC")
    output_path = Path("quota-directory/output.nc")
    output_path.parent.mkdir()
    environment = os.environ | ({} if IS_CONTROL else {"LD_PRELOAD": str(library_path)})
    result = run_python("-m", "epochstore", "export-netcdf", "run", output_path, env=environment, check=False)
    if result.returncode and not IS_CONTROL:
        assert_true(not output_path.exists(), "the failed export has published its file")
        return f"the export failed with {result.stderr!r}"
    with netCDF4.Dataset(output_path) as file:
        wrong_count = int((file["field"][:] != values).sum())
    assert_equal(wrong_count, 0, f"the count of wrong values among {values.size} after an export with status 0")
    return "the export is complete"


if __name__ == "__main__":
    run_case(check_behaviour)
