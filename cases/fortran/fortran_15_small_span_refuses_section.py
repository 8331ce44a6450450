"""With gfortran 15, a section of `starts = reshape(...)` must be accepted if an earlier call has left 16 on the stack.

Its descriptor then equals that of a section of a pointer to a component, and both select the same procedure.
Promise: CF12. Kind: plain use. The control allocates `starts` before the assignment.
"""

from fortran_15_refuses_reshaped_starts import check_behaviour as check_reshaped_starts

from support import run_case


def check_behaviour(pool):
    return check_reshaped_starts(pool, stack_word="16_8", starts="starts(:, :point_count)")


if __name__ == "__main__":
    run_case(check_behaviour)
