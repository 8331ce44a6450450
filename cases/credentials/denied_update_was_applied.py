"""An update that fails with `PermissionDenied` must have changed nothing, also if its credential ends during a retry.

The replies to a client are dropped while it deletes a snapshot. Its credential is revoked, and then the link recovers.
Promise: OB11. Kind: one network fault. CASE_CONTROL=1 omits the revocation.
"""

import sys
import time
import tomllib

from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from request_delay_support import DELETE_SNAPSHOT, RequestDelay, is_pool_update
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


def check_behaviour(pool):
    run = pool.open_run()
    path = pool.create_credential("run")
    delay = RequestDelay(pool)
    mark_rule = f"meta skgid {delay.group_id} ct state new ct mark set 1"
    set_packet_rules(mark_rule)
    with delay.start_process(sys.executable, "-c", CLIENT_SOURCE, path, stderr=None) as client:
        assert_true(client.stdout.readline() == "ready\n", "the client failed without a fault")
        # The deletion first draws a ticket, whose reply must arrive.
        delay.delay_requests(lambda message: is_pool_update(message, DELETE_SNAPSHOT))
        print(file=client.stdin, flush=True)
        delay.wait_for_request()
        set_packet_rules(mark_rule, "ct mark 1 ct direction reply drop")
        delay.release_requests()
        assert_true(wait_until(lambda: not run.list_snapshots(), 5), "the deletion did not reach the pool service")
        if not IS_CONTROL:
            pool.run_command("credential", "revoke", tomllib.loads(path.read_text())["credential"]["id"])
        time.sleep(18)
        set_packet_rules()
        result = client.stdout.readline().strip()
    assert_true("PermissionDenied" not in result, f"the snapshot is deleted, but the call failed with {result}")
    assert_true(IS_CONTROL or "was revoked" in result, f"no retry has met the revocation: {result}")
    return result


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
