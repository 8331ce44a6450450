"""An update that fails with `PermissionDenied` must have changed nothing, also if its credential ends during a retry.

The replies to a client are dropped while it deletes a snapshot. Its credential is revoked, and then the link recovers.
Promise: OB11. Kind: one network fault. CASE_CONTROL=1 omits the revocation.
"""

import subprocess
import sys
import time
import tomllib

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import IS_CONTROL, assert_true, run_case, wait_until

CLIENT_SOURCE = """
import sys
import epochstore
run = epochstore.connect(sys.argv[1]).container("run")
run.create_snapshot("snapshot")
input("ready\\n")
try:
    run.delete_snapshot("snapshot")
    print("success")
except epochstore.Error as error:
    print(repr(error))
"""
MARK_RULE = f"meta skgid {CLIENT_GROUP_ID} ct state new ct mark set 1"


def check_behaviour(pool):
    run = pool.open_run()
    path = pool.create_credential("run")
    set_packet_rules(MARK_RULE)
    options = {"group": CLIENT_GROUP_ID, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE, path], **options) as client:
        assert_true(client.stdout.readline() == "ready\n", "the client failed without a fault")
        set_packet_rules(MARK_RULE, "ct mark 1 ct direction reply drop")
        print(file=client.stdin, flush=True)
        assert_true(wait_until(lambda: not run.list_snapshots(), 5), "the deletion did not reach the pool service")
        if not IS_CONTROL:
            pool.run_command("credential", "revoke", tomllib.loads(path.read_text())["credential"]["id"])
        time.sleep(18)
        set_packet_rules()
        result = client.stdout.readline().strip()
    assert_true("PermissionDenied" not in result, f"the snapshot is deleted, but the call failed with {result}")
    return result


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
