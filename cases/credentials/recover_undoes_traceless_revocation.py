"""`pool recover` must not silently restore a revoked credential, also if no remaining server has a trace of the revocation.

Three of five servers lose their disks, and the other two get disks from before the revocation. The revoked credential
is refused afterwards. A valid one works once it is registered again. In the control those two keep their current disks.
Promises: SE5, OP14. Kind: more than two failures, which the command exists for.
"""

import shutil

from harness.data_directories import restore_disk, save_disk
from harness.servers import start_server
from recovery_support import run_recovery
from support import IS_CONTROL, LocalPool, assert_true, describe_process, run_case, wait_until


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "run")
    credential_path, valid_path = pool.directory / "revoked.toml", pool.directory / "valid.toml"
    for path in (credential_path, valid_path):
        pool.run_command("credential", "create", "--container", "run", "--label", path.stem, "--output", path)
    pool.stop_servers()
    for index in (0, 1):
        save_disk(pool, index)
    pool.start_servers()
    pool.run_command("credential", "revoke", credential_path)
    pool.stop_servers()
    for index, directory in enumerate(pool.list_data_directories()):
        if index >= 2:
            shutil.rmtree(directory)
        elif not IS_CONTROL:
            restore_disk(pool, index)
        start_server(pool, index)

    results = []

    def try_recovery() -> bool:
        """The command fails until all servers listen."""
        results.append(run_recovery(pool))
        return results[-1].returncode == 0 or "--accept-loss" in results[-1].stderr

    assert_true(wait_until(try_recovery, 30), f"`pool recover` has {describe_process(results[-1])}")
    if results[-1].returncode != 0:
        return f"`pool recover` reports the loss with {describe_process(results[-1])}"
    pool.run_command("wait", "--timeout", 60)
    result = pool.run_command("snapshot", "list", "run", "--pool", credential_path, check=False)
    assert_true("permission denied" in result.stderr, f"the revoked credential has {describe_process(result)}")
    assert_true(" valid\n" in results[-1].stdout, f"the command names no unregistered credential: {results[-1].stdout}")
    pool.run_command("credential", "register", valid_path)
    pool.run_command("snapshot", "list", "run", "--pool", valid_path)
    return "the revoked credential is refused after the recovery"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
