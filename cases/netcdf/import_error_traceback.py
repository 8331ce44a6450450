"""import-netcdf must import a file with nested compound types, or report it with an error message and no traceback.

Kind: a dependency's exception is not translated.
"""

import re

import h5py

from support import assert_true, describe_process, is_command_refusal, run_case, run_python


def check_behaviour(pool):
    run = pool.open_run()
    with h5py.File("input.h5", "w") as file:
        file.create_dataset("tracks", (2,), [("points", [("x", "f4"), ("y", "f4")], (2,))])
        file["inner_t"] = file["tracks"].dtype["points"].base
        file["outer_t"] = file["tracks"].dtype
    result = run_python("-m", "epochstore", "import-netcdf", "input.h5", "run")
    if result.returncode == 0:
        assert_true(any(name.startswith("tracks") for name in run.open_checkpoint()), "the import omitted 'tracks'")
        return "the file imports"
    names_cause = re.search(r"input\.h5|tracks|inner_t|outer_t|compound", result.stderr)
    assert_true(is_command_refusal(result) and names_cause, describe_process(result))
    return f"refused: {result.stderr}"


if __name__ == "__main__":
    run_case(check_behaviour)
