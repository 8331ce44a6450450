"""After the manual's remedy for a damaged file, `backup list`, `prune` and `create --full` must work again.

(a) The manifest of backup 4 of 5 is truncated, and `create --full` adds a sixth. `list` must show the others, and `prune --keep 3`
must delete backup 1, which nothing needs. (b) The header of an unfinished backup is truncated. backups.md#failures prescribes
`create --full` for both. The control damages nothing.
Promises: OP32, OP33. Kind: damage to one file stops the listing, the pruning, or all further backups.
"""

import os
from pathlib import Path

from support import IS_CONTROL, assert_equal, run_case, write_checkpoint


def check_behaviour(pool):
    run, failures = pool.open_run(), []
    write_checkpoint(run, 1)

    def run_backup_command(*arguments):
        result = pool.run_command("backup", *arguments, check=False)
        if result.returncode != 0:
            failures.append(f"{arguments[0]}: {result.stderr.strip()[:100]}")
        return result

    for _ in range(5):
        pool.run_command("backup", "create", "run", "complete", "--full")
    pool.run_command("backup", "create", "run", "unfinished")
    Path("unfinished/backup-000001/manifest").unlink()
    for path in [] if IS_CONTROL else ["complete/backup-000004/manifest", "unfinished/backup-000001/header"]:
        os.truncate(path, 10)
    run_backup_command("create", "run", "complete", "--full")
    run_backup_command("list", "complete")
    run_backup_command("prune", "complete", "--keep", 3)
    run_backup_command("create", "run", "unfinished", "--full")
    assert_equal(failures, [], "failed commands")
    assert_equal(Path("complete/backup-000001").exists(), False, "existence of backup 1")
    return "all commands work"


if __name__ == "__main__":
    run_case(check_behaviour)
