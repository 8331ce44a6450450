"""A credential's lifetime must not depend on the wall clock of the host that creates it.

The administration host's clock is one day ahead, and it creates a credential with `--expires-in 3s`. The control has the
right clock. A refusal of the creation is accepted.
Promises: SE5, FM7 (wrong clocks of clients). Kind: one wrong clock.
"""

import time
from pathlib import Path

from support import IS_CONTROL, assert_true, build_mock_environment, is_command_refusal, run_case


def check_behaviour(pool):
    pool.open_run()
    path, environment = (
        Path("credential.toml"),
        build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=0 if IS_CONTROL else 86400),
    )
    arguments = ["--container", "run", "--output", path, "--expires-in", "3s"]
    result = pool.run_command("credential", "create", *arguments, env=environment, check=False)
    if is_command_refusal(result) and not IS_CONTROL:
        return f"the creation is refused: {result.stderr}"
    assert_true(result.returncode == 0, result.stderr)
    time.sleep(15)
    Path("input").write_bytes(b"data")
    result = pool.run_command("put", "run/array", "input", "--pool", path, check=False)
    assert_true(result.returncode != 0, "a credential with a lifetime of 3 s still writes after 15 s")
    return f"the credential has expired: {result.stderr}"


if __name__ == "__main__":
    run_case(check_behaviour)
