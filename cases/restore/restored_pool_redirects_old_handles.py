"""After all servers are restored from a backup, a running client's handles must fail, and must not reach another container.

All stopped servers' directories are copied. A client then creates the container `lost`, and keeps running through the restore. Another
process creates the container `other`. The old handle and the credential of `lost` must neither read nor change it. In the control the
servers restart without the restore.
Promises: SE2, B5, OB6. Kind: a restore of all servers, which no document describes or forbids.
"""

import shutil

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process, run_python

OPEN_OTHER_SOURCE = "import epochstore; values = epochstore.connect().container('other', create=True).open_object(1); "


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)

    def start_pool():
        servers.start_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)

    servers.stop_servers()
    for index in indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    start_pool()
    pool.run_command("container", "create", "lost")
    lost_values = epochstore.connect(pool.create_credential("lost"), timeout=5).container("lost").open_object(1)
    lost_values.put("dkey", "akey", b"value of lost")
    servers.stop_servers()
    for index in () if IS_CONTROL else indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"backup-{index}", servers.list_directories(index)[0])
    start_pool()
    # A client works again once the pool's map version has passed its own.
    servers.stop_servers()
    start_pool()
    run_python("-c", OPEN_OTHER_SOURCE + "values.put('dkey', 'akey', b'value of other')", check=True)
    violations = []
    try:
        value = lost_values.get("dkey", "akey").value
        if value is None or value.value != b"value of lost":
            violations.append(f"the handle of `lost` reads {value and value.value!r}")
        lost_values.put("dkey", "akey", b"overwritten")
    except epochstore.Error:
        assert_true(not IS_CONTROL, "the handle fails after an ordinary restart")
    other_value = run_python(
        "-c", OPEN_OTHER_SOURCE + "print(values.get('dkey', 'akey').value.value.decode())", check=True
    ).stdout.strip()
    if other_value != "value of other":
        violations.append(f"after its write, `other` has {other_value!r}")
    assert_true(not violations, "; ".join(violations))
    return "the old handle does not reach the other container"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
