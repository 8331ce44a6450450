"""A revoked credential of one container must not reach another container after the servers are erased and formatted again.

The pool keeps its key files, as the changelog allows. A refusal of the second format is accepted. The control erases nothing.
Promises: SE2, SE5. Kind: plain use.
"""

import shutil
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, is_command_refusal, run_case


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool), range(pool.server_count)
    pool.run_command("container", "create", "trial")
    credential_path = pool.create_credential("trial")
    pool.run_command("credential", "revoke", credential_path)
    pool.stop_servers()
    for index in [] if IS_CONTROL else indexes:
        shutil.rmtree(servers.list_directories(index)[0])
    servers.start_servers(indexes)
    time.sleep(1)
    if not IS_CONTROL:
        addresses = [servers.load_configuration(index)["listen"] for index in indexes]
        (pool.directory / "servers.txt").write_text("\n".join(addresses))
        result = pool.run_command("pool", "format", check=False)
        if is_command_refusal(result):
            return f"the second format is refused: {result.stderr}"
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.run_command("container", "create", "production")
    pool.run_command("put", "production/input", "-", input="private")
    read = pool.run_command("get", "production/input", "--pool", credential_path, check=False)
    deletion = pool.run_command("array", "delete", "production/input", "--pool", credential_path, check=False)
    message = f"reads {read.stdout!r} from container 'production', and its `array delete` has exit status {deletion.returncode}"
    assert_true(
        read.returncode != 0 and deletion.returncode != 0, f"the revoked credential of container 'trial' {message}"
    )
    return "the revoked credential is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
