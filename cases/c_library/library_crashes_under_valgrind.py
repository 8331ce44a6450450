"""A program must be able to use the C library under Valgrind, which unmaps the vDSO. The control runs it directly.

Kind: plain use.
"""

from checkpoints_support import compile_c_program
from support import IS_CONTROL, assert_equal, run_case, run_process

SOURCE = r"""
#include <epochstore.h>
#include <stdio.h>

int main(void) {
    epochstore_handle run;
    if (epochstore_open_run(NULL, "run", 0, &run)) return fputs(epochstore_get_error_message(), stderr), 1;
    return epochstore_close(run);
}
"""


def check_behaviour(pool):
    pool.open_run()
    prefix = [] if IS_CONTROL else ["valgrind", "--quiet", "--tool=none"]
    result = run_process(*prefix, compile_c_program(SOURCE), check=False)
    assert_equal(result.returncode, 0, f"the exit status after the output {result.stderr[-300:]!r}")
    return "the program has opened the run"


if __name__ == "__main__":
    run_case(check_behaviour)
