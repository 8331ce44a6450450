"""`pool recover` must work with the documented arguments after the pool's first hosts have been replaced.

Five servers are extended by six, and the first five are drained, excluded and stopped. Three voters then lose `pool/`. The
command gets `server-key.toml`, as documented. In the control the excluded servers keep running.
Promise: OP14. Kind: plain use, then the failure that the command exists for.
"""

import shutil
import signal
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, describe_process, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    key_path, servers = pool.directory / "server-key.toml", ServerProcesses(pool)
    original_key = key_path.read_text()
    write_checkpoint(pool.open_run(), 1)
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 6)
    pool.server_count = 11
    servers.adopt_cluster()
    addresses = [server["address"] for server in pool.get_status()["servers"]]
    pool.run_command("pool", "drain", *addresses[:5])
    pool.run_command("wait", "--all-up", "--timeout", 90)
    time.sleep(5)
    pool.run_command("pool", "exclude", *addresses[:5])
    time.sleep(4)
    voters = pool.get_status()["service_voters"]
    assert_true(min(voters) >= 5, f"unexpected voters {voters}")
    servers.stop_servers(None, signal.SIGKILL)
    for index in voters[:3]:
        shutil.rmtree(servers.list_directories(index)[0] / "pool")
    servers.start_servers(range(0 if IS_CONTROL else 5, 11))
    time.sleep(3)
    # On real hosts, `pool extend` leaves the administration host's key file as `pool create` wrote it.
    (pool.directory / "original-key.toml").write_text(original_key)
    (pool.directory / "original-key.toml").chmod(0o600)
    result = pool.run_command("pool", "recover", "--pool", pool.directory / "original-key.toml", check=False)
    assert_true(result.returncode == 0, f"`pool recover` has {describe_process(result)}")
    verify_checkpoint(pool.open_run(), 1)
    return "the pool service is recovered"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
