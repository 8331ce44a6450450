"""With `--write-back`, a Fortran program whose write is lost in an outage must get a nonzero IOSTAT.

gfortran discards the result of close(2), and its FLUSH is only a write(2). Control: the default mount.
Promise: FS1. Kind: the pool is paused for longer than the mount's timeout.
"""

import subprocess
from functools import partial
from pathlib import Path

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_equal, retry_call, run_case, run_process

SOURCE = """
program main
  implicit none
  real(8), save :: field(128 * 1024)
  integer :: statuses(3)
  call random_number(field)
  open(10, file='host/restart', form='unformatted', access='stream', action='write')
  print *
  flush(6)
  read *
  write(10, iostat=statuses(1)) field
  flush(10, iostat=statuses(2))
  close(10, iostat=statuses(3))
  if (any(statuses /= 0)) stop 3
end program
"""


def check_behaviour(pool):
    Path("main.f90").write_text(SOURCE)
    run_process("gfortran", "-o", "main", "main.f90", check=True)
    with mount_container(pool, "host", "--timeout", "3", *([] if IS_CONTROL else ["--write-back"])) as host:
        program = subprocess.Popen(["./main"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        program.stdout.readline()
        with pause_servers(pool):
            program.communicate(b"\n")
        retry_call(partial((host / "probe").write_bytes, b"probe"), "a write after the outage", 60)
        if program.returncode == 0:
            assert_equal((host / "restart").stat().st_size, MIB, "the size after every IOSTAT was 0")
    return f"exit_status={program.returncode}"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
