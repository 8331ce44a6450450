"""Mounts and MPI jobs for the cases about files. Two mounts of one container stand for two hosts.

`mpirun`, `mpicc` and `mpifort` come from PATH. CASE_MPIIO_LIBRARY names a preload library for another MPI implementation.
"""

import contextlib
import errno
import os
import sys
from pathlib import Path

from harness.mounts import Mount, start_mount
from support import MIB, assert_true, query_pkg_config, run_process

MPI_ENVIRONMENT = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
    "OMPI_MCA_mpi_yield_when_idle": "1",
}


@contextlib.contextmanager
def mount_container(pool, directory_name, *arguments):
    """Yield the directory at which the container `run` is mounted."""
    pool.open_run()
    with start_mount("run", directory_name, *arguments, stop_mount=Mount.kill_and_detach) as mount:
        yield mount.path


def fill_pool(path):
    """Append to `path` until the pool reports ENOSPC."""
    try:
        with open(path, "wb", buffering=0) as file:
            for _ in range(256):
                file.write(os.urandom(4 * MIB))
                os.fsync(file.fileno())
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    else:
        assert_true(False, "unexpected success of writing 1 GiB")


def run_mpi(rank_count, *command, is_preloaded=True, check=True):
    library_path = (
        os.environ.get("CASE_MPIIO_LIBRARY") or f"{query_pkg_config('--variable=libdir')}/libepochstore_mpiio.so"
    )
    preload = f"LD_PRELOAD={library_path if is_preloaded else ''}"
    environment = os.environ | MPI_ENVIRONMENT
    return run_process("mpirun", "-n", rank_count, "env", preload, *command, check=check, env=environment, timeout=100)


def run_mpi_python(rank_count, source, *arguments, **options):
    """Return the standard output of an mpi4py program."""
    Path("main.py").write_text(source)
    return run_mpi(rank_count, sys.executable, "-m", "mpi4py", "main.py", *arguments, **options).stdout.strip()
