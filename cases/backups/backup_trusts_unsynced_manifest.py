"""A successful `backup create` or `prune` must leave a backup that survives a power loss, also after an interrupted `create`.

The first `create` is killed between the rename of a manifest and the `fsync` of its directory. The next command
succeeds, and then the power fails. The model of the power loss is that of harness/directory_entries.py. The control does not
interrupt the first command.
Promises: OP31, OP33. Kind: a kill, and then a power loss, lose data.
"""

from pathlib import Path

from harness.directory_entries import DirectoryRecorder
from support import IS_CONTROL, assert_equal, assert_true, run_case, run_process, write_checkpoint

# The interrupted directory, the options of the interrupted `create`, and the next command.
SCENARIOS = [("checkpoint-", [], "create"), ("backup-000002", [], "create"), ("backup-000002", ["--full"], "prune")]


def check_behaviour(pool):
    recorder, library_path, failures = DirectoryRecorder(), Path("interrupt.so").absolute(), []
    source_path = Path(__file__).with_name("interrupt_manifest_sync.c")
    run_process("gcc", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl", check=True)
    for index, (infix, options, command) in enumerate(SCENARIOS):
        name = f"run-{index}"
        run, root = pool.open_run(name), Path(name).absolute()
        root.mkdir()
        recorder.record_tree(root)
        directory, array = root / "set", run.open_array("data", create=True)
        array.write(0, b"first")
        write_checkpoint(run, 1)
        pool.run_command("backup", "create", name, directory, env=recorder.environment)
        array.write(0, b"second")
        write_checkpoint(run, 2)
        variables = {"MOCK_DIRECTORY_INFIX": f"/set/{infix}"}
        variables["LD_PRELOAD"] = f"{library_path}:{recorder.environment['LD_PRELOAD']}"
        environment = recorder.environment | ({} if IS_CONTROL else variables)
        result = pool.run_command("backup", "create", name, directory, *options, env=environment, check=False)
        assert_equal(result.returncode == 0, IS_CONTROL, "success of the interrupted command")

        arguments = [name, directory] if command == "create" else [directory, "--keep", 1]
        pool.run_command("backup", command, *arguments, env=recorder.environment)
        recorder.revert_entries(root)
        # After `prune`, any backup suffices. After `create`, the last one is the acknowledged one.
        selections = [[]] if command == "create" else [["--number", 1], ["--number", 2]]
        results = [pool.run_command("backup", "verify", directory, *it, check=False) for it in selections]
        if all(result.returncode for result in results):
            message = results[-1].stderr.strip().replace(str(root), "")
            failures.append(f"kill in {infix}, then {command}: {message[:110]}")
    assert_true(not failures, f"{len(failures)} of 3 directories have lost their backup: {failures}")
    return "all backups survive the power loss"


if __name__ == "__main__":
    run_case(check_behaviour)
