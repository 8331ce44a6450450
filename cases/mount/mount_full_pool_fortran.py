"""A Fortran program that writes a restart file to a full pool must get a nonzero IOSTAT, or its file must be complete.

The mount has already returned ENOSPC for another file. gfortran's runtime discards the result of close(2).
Controls: the pool before it is full, and /dev/full.
Kind: an error is deferred to a call whose result the caller cannot see.
"""

from pathlib import Path

from file_job_support import fill_pool, mount_container
from support import MIB, assert_true, run_case, run_process

SOURCE = """
program main
  implicit none
  real(8), allocatable :: field(:)
  character(4096) :: path
  integer :: statuses(4)
  allocate(field(2 * 1024 * 1024), source=1d0)
  call get_command_argument(1, path)
  open(10, file=path, form='unformatted', access='stream', action='write', iostat=statuses(1))
  if (statuses(1) /= 0) stop 3
  write(10, iostat=statuses(2)) field
  flush(10, iostat=statuses(3))
  close(10, iostat=statuses(4))
  if (any(statuses /= 0)) stop 3
end program
"""


def check_restart(path, label):
    exit_status = run_process("./main", path).returncode
    if exit_status != 3:
        size = path.stat().st_size
        assert_true(size == 16 * MIB, f"{label}: every IOSTAT is 0, but the file has {size} of {16 * MIB} bytes")


def check_behaviour(pool):
    Path("main.f90").write_text(SOURCE)
    run_process("gfortran", "-o", "main", "main.f90", check=True)
    check_restart(Path("/dev/full"), "unexpected failure of the control /dev/full")
    with mount_container(pool, "host") as directory:
        check_restart(directory / "restart-1", "unexpected failure of the control with free space")
        fill_pool(directory / "filler")
        check_restart(directory / "restart-2", "full pool")
    return "the program sees the error"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=["--capacity", "64MiB"])
