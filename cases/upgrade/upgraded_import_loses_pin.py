"""The repetition of an import that 0.6.0 left unfinished must give the checkpoint its pin.

The fixture is the pool `raised-limit`, continued with 0.6.0, and the directory `archive` with a pinned checkpoint. Its import into
the container `unfinished` was killed once the checkpoint was listed, before its pin. The control imports into a new container.
Promises: CK32, CK33, UP1.
"""

from rack_upgrade_support import ADDED_RACKS, FORMAT_VERSION, INITIAL_RACKS, create_servers
from support import (
    IS_CONTROL,
    assert_equal,
    list_complete_steps,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)
from upgrade_support import get_fixture_path


def check_behaviour(pool):
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path("unfinished-import", FORMAT_VERSION), cwd=pool.directory, check=True)
    create_servers(pool).start_servers(range(len(INITIAL_RACKS + ADDED_RACKS["raised-limit"])))
    pool.run_command("wait", "--all-up", "--timeout", 120)
    run = pool.open_run("new" if IS_CONTROL else "unfinished")
    pool.run_command("checkpoint", "import", pool.directory / "archive", run.name)
    run.set_retention(1)
    write_checkpoint(run, 2)
    assert_equal(list_complete_steps(run), [1, 2], "the steps after the import of pinned step 1, and retention")
    verify_checkpoint(run, 1)
    return "retention keeps the imported checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
