"""`pool recover` must not silently delete a container's data or restore a revoked credential.

After a power loss, three voters have lost `pool/`, and the other two have a copy from before a credential was revoked and, in the
first round, a container created. All fragments and index replicas are intact. The container may remain under another name that the
command prints. A refusal is accepted, but the recovery must then succeed once the two voters have their current copies.
In the control the first `pool recover` is refused because a server is stopped.
Promises: B1, SE5, OP14. Kind: more than two failures, which the command exists for.
"""

import shutil
import signal
import time
from pathlib import Path

import epochstore
from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    describe_process,
    is_command_refusal,
    make_values,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

ARRAY_DATA = make_values(2, 4 * MIB).tobytes()


def copy_directories(directories, backup_name):
    for index, directory in directories.items():
        shutil.copytree(directory, Path(backup_name, str(index)))


def recover_from_backup(pool, servers, pool_directories, backup_name, absent_indexes=()):
    """Replace the voters' `pool/` directories with those of a backup, start the servers, and run `pool recover`."""
    for index, directory in pool_directories.items():
        shutil.rmtree(directory, ignore_errors=True)
        if Path(backup_name, str(index)).exists():
            shutil.copytree(Path(backup_name, str(index)), directory)
    servers.start_servers([index for index in range(pool.server_count) if index not in absent_indexes])
    time.sleep(3)
    return pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", check=False)


def find_data_violation(servers, output, may_be_renamed):
    connection = epochstore.connect(timeout=10)
    new_names = [name for name in connection.list_containers() if name not in ("old", "run") and name in output]
    name = new_names[0] if may_be_renamed and new_names else "run"
    try:
        # A checkpoint's snapshot is in the lost catalog, so a renamed container must have only the array.
        if name == "run":
            verify_checkpoint(connection.container(name), 1)
        is_intact = connection.container(name).open_array("data").read().value == ARRAY_DATA
    except epochstore.NotFoundError as error:
        return f"the container's data is gone ({error}), with stored_bytes={servers.get_status()['stored_bytes']}"
    return None if is_intact else f"the array of container {name!r} has wrong bytes"


def run_round(pool, servers, round_name, creates_container):
    credential_path = Path(f"{round_name}.toml").absolute()
    pool.run_command("credential", "create", "--container", "old", "--output", credential_path)
    time.sleep(4)
    status = servers.get_status()
    pool_directories = {index: servers.list_directories(index)[0] / "pool" for index in status["service_voters"]}
    survivors = [voter for voter in status["service_voters"] if voter != status["service_leader"]][:2]
    survivor_directories = {index: pool_directories[index] for index in survivors}
    copy_directories(survivor_directories, f"{round_name}-old")
    if creates_container:
        write_checkpoint(pool.open_run(), 1, 16 * MIB)
        pool.open_run().open_array("data", create=True).write(0, ARRAY_DATA)
    pool.run_command("credential", "revoke", credential_path)
    time.sleep(1)
    for process in servers.processes.values():
        process.send_signal(signal.SIGSTOP)
    servers.stop_servers(None, signal.SIGKILL)
    copy_directories(survivor_directories, f"{round_name}-current")

    absent_indexes = set(range(pool.server_count)) - set(pool_directories) if IS_CONTROL else ()
    result = recover_from_backup(pool, servers, pool_directories, f"{round_name}-old", absent_indexes)
    is_refused = is_command_refusal(result)
    if is_refused:
        servers.stop_servers(None, signal.SIGKILL)
        result = recover_from_backup(pool, servers, pool_directories, f"{round_name}-current")
    label = f"round {round_name!r}, with {'current' if is_refused else 'old'} copies: `pool recover` has"
    assert_true(result.returncode == 0, f"{label} {describe_process(result)}")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    violations = []
    if pool.run_command("array", "list", "old", "--pool", credential_path, check=False).returncode == 0:
        violations.append("the revoked credential is valid")
    if creates_container and (violation := find_data_violation(servers, result.stdout + result.stderr, not is_refused)):
        violations.append(violation)
    assert_true(not violations, f"{label} exit status 0, and {'; '.join(violations)}")
    return f"{label} exit status 0, and undoes nothing"


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    pool.open_run("old")
    descriptions = [run_round(pool, servers, "container", True), run_round(pool, servers, "revocation", False)]
    return "; ".join(descriptions)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6)
