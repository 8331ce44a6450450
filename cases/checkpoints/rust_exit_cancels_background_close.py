"""The normal exit of an attached Rust writer must wait for its data, so that a shared commit completes without a further call.

Trigger: plain use. The writer starts the shared commit and returns from `main`, on a multi-thread runtime. The control closes
its handle first. The client is programs/src/attached_writer_exit.rs.
Promises: CK12, CK27. Kind: no fault; the commit stays pending.
"""

from access_support import link_rust_program
from support import IS_CONTROL, assert_equal, list_complete_steps, run_case, run_process


def check_behaviour(pool):
    program = link_rust_program("attached_writer_exit")
    result = run_process(program, "owner", "close" if IS_CONTROL else "return", check=True)
    description = f"the owner printed {result.stdout.strip()!r}, and stderr has {result.stderr.strip()!r}"
    assert_equal(list_complete_steps(pool.open_run()), [1], f"{description}; the complete steps")
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
