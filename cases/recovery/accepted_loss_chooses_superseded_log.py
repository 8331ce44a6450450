"""After `pool recover --accept-loss`, a group whose four current index replicas are intact must serve its writes.

Two servers outlive the others in a power loss, and log commits that are never acknowledged. The pool restarts without them and
acknowledges 40 writes. Later three voters lose their `pool/` directories, and the other two lack the last change. The
operator starts every server that still exists and accepts the loss, as documented. The control sends no commits in the power loss.
Promises: OP14; docs/operations/operations.md, "Accept a loss". Kind: a power loss, and later the loss of most voters' state.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_equal, assert_true, describe_process, run_case

KEY_COUNT = 40
STALE_SERVER_COUNT = int(os.environ.get("CASE_STALE_SERVER_COUNT", "2"))
WRITER_SOURCE = """
import sys, threading, time, epochstore
values = epochstore.connect().container("run").open_object(2)
for index in range(100):
    values.put(str(index), "akey", b"value")
print("ready", flush=True)
sys.stdin.readline()
for index in range(800):
    threading.Thread(target=values.put, args=(str(index), "akey", b"value")).start()
    time.sleep(0.003)
"""


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    stale_indexes = sorted(set(indexes) - set(servers.get_status()["service_voters"]))[-STALE_SERVER_COUNT:]
    other_indexes = [index for index in indexes if index not in stale_indexes]
    pool.run_command("container", "create", "run")
    writer = subprocess.Popen([sys.executable, "-c", WRITER_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    for index in other_indexes:
        servers.processes[index].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        writer.stdin.close()
    time.sleep(4)
    writer.kill()
    servers.stop_servers(signal_number=signal.SIGKILL)
    servers.start_servers(other_indexes)
    pool.run_command("wait", "--timeout", 60)
    values = pool.open_run().open_object(1)
    for index in range(KEY_COUNT):
        values.put(str(index), "akey", b"acknowledged")

    voter_directories = [servers.list_directories(i)[0] / "pool" for i in servers.get_status()["service_voters"]]
    old_directories = [shutil.copytree(path, f"old-{index}") for index, path in enumerate(voter_directories[:2])]
    pool.run_command("container", "set-quota", "run", "1GiB")
    servers.stop_servers(signal_number=signal.SIGKILL)
    for directory in voter_directories:
        shutil.rmtree(directory)
    for old_directory, directory in zip(old_directories, voter_directories):
        shutil.copytree(old_directory, directory)
    servers.start_servers(indexes)
    time.sleep(3)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    result = pool.run_command("wait", "--timeout", 20, check=False)
    values = pool.open_run(timeout=2).open_object(1)

    def read_value(index):
        try:
            stored = values.get(str(index), "akey").value
        except epochstore.Error as error:
            return type(error).__name__
        return stored and stored.value

    with ThreadPoolExecutor(KEY_COUNT) as executor:
        counts = Counter(executor.map(read_value, range(KEY_COUNT)))
    assert_equal(dict(counts), {b"acknowledged": KEY_COUNT}, "the results of the reads after the recovery")
    assert_true(result.returncode == 0, f"`wait` failed after the recovery: {describe_process(result)}")
    return "all groups serve their acknowledged writes"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, cluster_arguments=("--groups", 16))
