"""gfortran's faults under "External causes" in docs/known-issues.md must also affect a program's own subroutines.

If one does not, the module is its cause. Kind: a comparison, without a pool.
"""

from fortran_pointer_to_assigned_array import SOURCE as POINTER_SOURCE

from harness.compilers import compile_program
from mpi_support import find_gfortran
from support import LocalPool, assert_equal, run_case, run_process

# Each program prints whether its subroutine has received the elements of the actual argument.
SOURCES = {
    "deferred-length section": """
character(:), allocatable, save :: texts(:)
texts = ['t1', 't2', 't3', 't4']
call check_texts(texts(3:4))
contains
subroutine check_texts(values)
  character(*), intent(in) :: values(:)
  print *, values(1) == 't3'
end subroutine
end
""",
    "pointer to an assigned array": POINTER_SOURCE.replace("USE_STATEMENT", "").replace(
        "STATEMENTS", "print *, values(2) == 2"
    ),
    "function's pointer to a text component": """
type field_t
  integer :: rank = 0
  character(2) :: name
end type
type(field_t), target :: fields(2)
fields%name = ['n1', 'n2']
call check_names(get_names())
contains
function get_names() result(names)
  character(2), pointer :: names(:)
  names(0:) => fields%name
end function
subroutine check_names(names)
  character(*), intent(in) :: names(:)
  print *, names(2) == 'n2'
end subroutine
end
""",
    "section of a pointer to a component": """
type box_t
  integer :: rank = 0, start = 0
end type
type(box_t), target :: boxes(3)
integer, pointer :: starts(:)
boxes%start = [1, 2, 3]
starts => boxes%start
call pass_section(starts)
contains
subroutine pass_section(starts)
  integer, pointer :: starts(:)
  call check_starts(starts(2:))
end subroutine
subroutine check_starts(starts)
  integer, intent(in) :: starts(:)
  print *, all(starts == [2, 3])
end subroutine
end
""",
    "copied component": """
type cell_t
  real(8) :: temperature = 0, salinity = 0
end type
type(cell_t), allocatable :: cells(:)
allocate (cells(4))
call check_address(cells%salinity)
contains
subroutine check_address(values)
  real(8), target :: values(:)
  print *, loc(values) == loc(cells(1)%salinity)
end subroutine
end
""",
}


def check_behaviour(_: LocalPool) -> str:
    faults = {}
    for compiler, flags in (("gfortran", []), find_gfortran(15)):
        version = run_process(compiler, "-dumpversion", check=True).stdout.strip()
        for name, source in SOURCES.items():
            if run_process(compile_program(compiler, "main.f90", source, *flags), check=True).stdout.strip() == "F":
                faults.setdefault(name, []).append(version)
    assert_equal(sorted(faults), sorted(SOURCES), "faults without the module")
    return f"versions with each fault: {faults}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
