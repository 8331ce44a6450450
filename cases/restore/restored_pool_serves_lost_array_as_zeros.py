"""After all servers are restored from a backup, a handle of an array that the backup lacks must fail, as after a rollback.

A client creates an array after the backup, and keeps running through the restore. Its read must not return zeros, and its write must
not be acknowledged into an array that has no name. In the control the servers restart without the restore.
Promises: FM11 (lost data is an error, never zeros), B5, OB6. Kind: a restore of all servers, which no document describes or forbids.
"""

import shutil

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)

    def start_pool():
        servers.start_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)

    pool.run_command("container", "create", "run")
    servers.stop_servers()
    for index in indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    start_pool()
    array = pool.open_run(timeout=5).open_array("array", create=True)
    array.write(0, b"data")
    servers.stop_servers()
    for index in () if IS_CONTROL else indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"backup-{index}", servers.list_directories(index)[0])
    start_pool()
    # A client works again once the pool's map version has passed its own.
    servers.stop_servers()
    start_pool()
    violations = []
    try:
        if (data := bytes(array.read(0, 4).value)) != b"data":
            violations.append(f"the handle reads {data!r}")
        array.write(0, b"more")
        if (result := pool.run_command("get", "run/array", check=False)).stdout != "more":
            violations.append(f"its write is acknowledged, but `get` gives {result.stderr.strip()!r}")
    except epochstore.Error:
        assert_true(not IS_CONTROL, "the handle fails after an ordinary restart")
    assert_true(not violations, "; ".join(violations))
    return "the handle returns its data or fails"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
