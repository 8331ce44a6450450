"""`put` must not destroy an array with a fixed definition that was created while it was running.

An application creates a two-dimensional array and writes it while a `put` to the same, then unused, name waits for its input.
In either sequential order one of the two is refused, so both must not succeed. The control creates the array before the `put`.
Promises: OB5, OB13, B1. Kind: plain use.
"""

import subprocess
import time

from access_support import link_rust_program
from support import IS_CONTROL, MIB, assert_true, run_case, run_process

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    program_path = link_rust_program("create_array")
    pool.create_cluster()
    pool.run_command("container", "create", "run")
    if IS_CONTROL:
        creation = run_process(program_path, "create")
    put = subprocess.Popen(["epochstore", "put", "run/field", "-"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        # After 192 MiB, `put` has looked up the name and begun the replacement.
        put.stdin.write(bytes(260 * MIB))
        time.sleep(1)
    except BrokenPipeError:
        pass
    if not IS_CONTROL:
        creation = run_process(program_path, "create")
    put.communicate()
    definition = run_process(program_path, check=True).stdout.strip()
    description = f"the creation has exit status {creation.returncode} and `put` {put.returncode}; the definition is {definition!r}"
    assert_true(
        creation.returncode != 0 or definition == creation.stdout.strip(),
        f"the array {creation.stdout.strip()!r} is destroyed: {description}",
    )
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, creates_cluster=False)
