"""An attempt must fail if a restore has lost every trace of a worker that its writer count omits.

This is restore_drops_uncounted_writer, with the first process suspended from the backup until the restore.
Promises: FM11, CK1. Kind: a restored pool, and a suspended client. CASE_CONTROL=1 has the exact count.
"""

import os
import shutil
import signal
import subprocess
import sys

from restored_pool_drops_finished_rank_flush import RANK_SOURCE

from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_process, run_python

OWNER_SOURCE = f"""
import os, pickle, signal, epochstore
attempt = epochstore.connect().container("run").begin_checkpoint(1, writer_count={3 if IS_CONTROL else 2})
attempt.define("field", (2, 1024), "u8", fill_value=0)
print(pickle.dumps(attempt).hex(), flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    attempt.commit()
except epochstore.ConditionFailedError:
    print("refused")
"""


def check_behaviour(pool: LocalPool) -> str:
    pool.open_run()
    owner = subprocess.Popen([sys.executable, "-c", OWNER_SOURCE], stdout=subprocess.PIPE, text=True)
    handle = owner.stdout.readline().strip()
    os.waitid(os.P_PID, owner.pid, os.WSTOPPED)
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers()
    run_python("-c", RANK_SOURCE, handle, check=True)
    pool.stop_servers()
    shutil.rmtree(pool.directory)
    shutil.move("backup", pool.directory)
    pool.start_servers()
    run_python("-c", RANK_SOURCE.replace("[0] = 1", "[1] = 1"), handle, check=True)
    owner.send_signal(signal.SIGCONT)
    result = owner.communicate()[0].strip()
    assert_equal(owner.returncode, 0, "the exit status of the first process")
    assert_equal(result or "committed", "refused", "the attempt without the first worker's row")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
