"""`put` with a closed standard input must fail and keep the old contents, and `get` with a closed standard output must fail.

In the control each descriptor is a directory, which is also unusable.
Promises: OB13, OB16. Kind: bad input.
"""

from support import IS_CONTROL, assert_equal, run_case, run_process

REDIRECTION = "<." if IS_CONTROL else "<&-"


def check_behaviour(pool):
    pool.open_run()
    pool.run_command("put", "run/array", "-", input="data")
    for arguments, expected in [
        (f"put run/array - 0{REDIRECTION}", (1, "data")),
        (f"put run/array /dev/stdin 0{REDIRECTION}", (1, "data")),
        (f"put run/array - 0{REDIRECTION} >&- 2>&-", (1, "data")),
        (f"put run/array /dev/fd/3 0{REDIRECTION}", (1, "data")),
        (f"put run/array /dev/fd/3 1{REDIRECTION}", (1, "data")),
        (f"get run/array 1{REDIRECTION}", (1, "data")),
        ("array list run <&- >&- 2>&-", (0, "data")),
        ("put run/array - <>/dev/null", (0, "")),
    ]:
        result = run_process("sh", "-c", f"epochstore {arguments}")
        actual = (result.returncode, pool.run_command("get", "run/array").stdout)
        assert_equal(actual, expected, f"exit status and contents after `{arguments}`")
    return "the commands failed and changed nothing"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
