"""An attempt must fail after a restore that copies files, also if one voter's files were already those of the backup.

The pool service's leader does not boot after the backup. The restore therefore leaves its unchanged files in place,
as `rsync -a --delete` does. A rank has flushed and exited in the discarded history.
Promises: FM11, CK1, docs/operations/operations.md ("An attempt that was open at the backup cannot commit").
Kind: a restore, and one down server. The control also replaces that server's files.
"""

import pickle
import shutil
from pathlib import Path

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_equal, describe_error, run_case, run_process, run_python

RANK_SOURCE = """
import pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as rank:
    rank["field"][0] = 1
"""


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), set(range(pool.server_count))
    # Without a writer_count, the coverage check alone would refuse the commit.
    attempt = pool.open_run().begin_checkpoint(1, writer_count=1)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt)
    attempt.flush()
    running_indexes = indexes - {pool.get_status()["service_leader"]}
    servers.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    servers.start_servers(running_indexes)
    pool.run_command("wait", "--timeout", 45)
    run_python("-c", RANK_SOURCE, handle.hex(), check=True)
    servers.stop_servers()
    for index in indexes if IS_CONTROL else running_indexes:
        directory = servers.list_directories(index)[0]
        shutil.rmtree(directory)
        run_process("cp", "-a", Path("backup", directory.relative_to(pool.directory)), directory, check=True)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 45)
    try:
        attempt["field"][1] = 2
        attempt.commit()
    except epochstore.Error as error:
        return f"the loss is reported with {describe_error(error)}"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["field"][:, 0].tolist(), [1, 2], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 5))
