"""After a restore, a read at the epoch of a discarded write must fail, and not return the backup's bytes.

Promises: B2, FM11. Kind: an operator's procedure. CASE_CONTROL=1 leaves the disks current.
"""

import shutil

from harness.servers import ServerProcesses
from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_process, run_python

READER_SOURCE = """
import epochstore, sys
array = epochstore.connect().container("run").open_array("field")
try:
    print(array.read(0, 3, epoch=int(sys.argv[1])).value.decode())
except epochstore.Error:
    print("error")
"""


def check_behaviour(pool: LocalPool) -> str:
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    array = pool.open_run("run").open_array("field", create=True)
    array.write(0, b"old")
    servers.stop_servers()
    for index in indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up")
    epoch = array.write(0, b"new")
    servers.stop_servers()
    for index in [] if IS_CONTROL else indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"backup-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up")
    # A restore requires a new client process.
    result = run_python("-c", READER_SOURCE, epoch, check=True).stdout.strip()
    if result != "error":
        assert_equal(result, "new", "the read at a discarded epoch")
    return "the read does not return older bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
