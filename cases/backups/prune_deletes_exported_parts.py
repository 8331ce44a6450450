"""`backup prune` must keep a checkpoint that parts have exported into the directory for the next backup.

backups.md#files prescribes that export for large checkpoints. A scheduled `prune --keep 14` runs before the next `create`, which
must then copy nothing. The control omits the `prune`.
Promise: OP33. Kind: documented use loses an archive that was reported as complete.
"""

from pathlib import Path

from support import IS_CONTROL, MIB, assert_true, run_case, write_checkpoint


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1)
    pool.run_command("backup", "create", "run", "backups")
    write_checkpoint(run, 2, MIB)
    checkpoint_id = max(entry.id for entry in run.list_checkpoints())
    directory = Path("backups", f"checkpoint-{checkpoint_id}")
    for index in range(2):
        pool.run_command("checkpoint", "export", "run", directory, "--id", checkpoint_id, "--part", f"{index}/2")
    if not IS_CONTROL:
        pool.run_command("backup", "prune", "backups", "--keep", 14)
    assert_true((directory / "manifest").exists(), "prune has deleted the exported checkpoint")
    return "the exported checkpoint is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
