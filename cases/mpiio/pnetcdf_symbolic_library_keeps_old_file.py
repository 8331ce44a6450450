"""NF90_CLOBBER must replace a pool file, also with a PnetCDF library that binds its own functions internally.

Ubuntu links its libraries with -Bsymbolic-functions. The case gets that binding by setting DF_SYMBOLIC in a copy of the
installed library. A Fortran program writes a variable of sevens, creates the file again, and defines the variable without
writing it. A local file at the name without the prefix must also stay. The control uses an unchanged copy.
Promises: IO1, IO10. Kind: plain use.
"""

import os
import struct
from pathlib import Path

from file_job_support import run_mpi
from harness.compilers import compile_program
from mpi_support import read_pool_file
from support import IS_CONTROL, assert_true, run_case, run_process

DT_FLAGS, DF_SYMBOLIC, DF_BIND_NOW = 30, 2, 8

SOURCE = """
program main
    use mpi
    implicit none
    integer, parameter :: NF_CLOBBER = 0, NF_INT = 4
    integer, external :: nfmpi_create, nfmpi_def_dim, nfmpi_def_var, nfmpi_enddef, nfmpi_put_var_int_all, nfmpi_close
    integer :: status, id, dimension_id, variable_id, index, values(1000) = 7
    call MPI_Init(status)
    do index = 1, 2
        status = nfmpi_create(MPI_COMM_WORLD, 'epochstore:run/output.nc', NF_CLOBBER, MPI_INFO_NULL, id)
        if (status /= 0) stop 3
        status = nfmpi_def_dim(id, 'x', int(merge(1000, 4, index == 1), MPI_OFFSET_KIND), dimension_id)
        status = nfmpi_def_var(id, 'field', NF_INT, 1, [dimension_id], variable_id)
        status = nfmpi_enddef(id)
        if (index == 1) status = nfmpi_put_var_int_all(id, variable_id, values)
        if (nfmpi_close(id) /= 0) stop 4
    end do
    call MPI_Finalize(status)
end program
"""


def check_behaviour(pool):
    program_path = compile_program("mpifort", "main.f90", SOURCE, "-lpnetcdf")
    name, _, path = next(
        line.split()[:3] for line in run_process("ldd", program_path).stdout.splitlines() if "libpnetcdf" in line
    )
    library, entry = Path(path).read_bytes(), struct.pack("<QQ", DT_FLAGS, DF_BIND_NOW)
    if not IS_CONTROL:
        assert_true(library.count(entry) == 1, f"unexpected dynamic section of {path}")
        library = library.replace(entry, struct.pack("<QQ", DT_FLAGS, DF_BIND_NOW | DF_SYMBOLIC))
    Path(name).write_bytes(library)
    Path("run").mkdir()
    Path("run/output.nc").write_bytes(b"local file")
    run_mpi(1, f"LD_LIBRARY_PATH={Path.cwd()}:{os.environ.get('LD_LIBRARY_PATH', '')}", program_path)
    old_count = read_pool_file("output.nc").count(struct.pack(">i", 7))
    has_local_file = Path("run/output.nc").exists() and Path("run/output.nc").read_bytes() == b"local file"
    description = (
        f"the replaced file has {old_count} old values; the local file is {'intact' if has_local_file else 'destroyed'}"
    )
    assert_true(old_count == 0 and has_local_file, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
