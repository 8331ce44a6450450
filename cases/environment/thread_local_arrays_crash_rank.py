"""A Fortran program with 2 MiB of OpenMP `threadprivate` arrays must write a checkpoint.

glibc takes a thread's static TLS out of its stack, so the library's threads of 2 MiB overflow.
Promises: CF1, CF2. Kind: library threads assume a host program with little TLS. CASE_CONTROL=1 uses 8 KiB.
"""

from support import IS_CONTROL, assert_true, describe_process, run_case, run_fortran

SOURCE = """
program main
  use epochstore
  real(8), save :: work(%d)
  !$omp threadprivate(work)
  integer(epochstore_handle) :: run, checkpoint
  work = 1
  call epochstore_open_run('run', run, create=.true.)
  call epochstore_begin_checkpoint(run, 1, checkpoint)
  call epochstore_define(checkpoint, 't', EPOCHSTORE_FLOAT64, [size(work)])
  call epochstore_put(checkpoint, 't', work)
  call epochstore_commit(checkpoint)
end program
"""


def check_behaviour(pool):
    for element_count in [1024] if IS_CONTROL else [1 << 18, 1 << 23]:
        result = run_fortran(SOURCE % element_count, "-fopenmp", check=False)
        assert_true(result.returncode == 0, f"with {element_count * 8} bytes of TLS: {describe_process(result)}")
    return "the checkpoints are committed"


if __name__ == "__main__":
    run_case(check_behaviour)
