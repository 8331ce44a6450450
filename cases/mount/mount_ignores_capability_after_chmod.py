"""A process with CAP_DAC_READ_SEARCH, such as a backup service, reads a file whose mode has been changed (FS12).

The mount has `--allow-other` and its own PID namespace. c6b619c permits the read.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

from mount_support import mount_without_tracing
from support import assert_equal, run_case, run_process


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    with mount_without_tracing("--allow-other") as first:
        (first / "file").write_text("data")
        (first / "file").chmod(0o600)
        capabilities = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        result = run_process(
            "setpriv", "--reuid=1234", "--regid=1234", "--clear-groups", *capabilities, "cat", first / "file"
        )
    assert_equal(result.stdout or result.stderr.rpartition(": ")[2], "data", "output of cat")
    return "the file is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
