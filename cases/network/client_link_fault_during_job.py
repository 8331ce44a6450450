"""A running client must continue when its link to one server breaks, and also when the servers that carry its tunnels then fail.

A firewall resets the client's connections to server 0 of six. Then servers 1 to 4 are paused, two at a time.
Promises: FM1, FM6. Kind: one network fault and two paused servers. The control omits the firewall.
"""

import signal
import subprocess
import sys

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from harness.servers import NetworkServers
from support import IS_CONTROL, assert_true, run_case

CLIENT_SOURCE = """
import sys
import epochstore
from support import MIB, verify_checkpoint, write_checkpoint
run = epochstore.connect().container("run", create=True)
values = run.open_object(1)
for step, _ in enumerate(sys.stdin):
    for index in range(64):
        values.put(str(index), "step", bytes([step]))
    write_checkpoint(run, step, 4 * MIB)
    verify_checkpoint(run, step)
    print("ok", flush=True)
"""


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    options = {"group": CLIENT_GROUP_ID, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE], **options) as client:

        def assert_step(condition):
            print(file=client.stdin, flush=True)
            assert_true(client.stdout.readline() == "ok\n", f"the client failed {condition}")

        assert_step("without a fault")
        if not IS_CONTROL:
            set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} tcp dport {servers.get_port(0)} reject with tcp reset")
        assert_step("without its link to server 0")
        for indexes in ((1, 2), (3, 4)):
            pool.run_command("wait", "--all-up", "--timeout", 120)
            try:
                for index in indexes:
                    servers.processes[index].send_signal(signal.SIGSTOP)
                assert_step(f"while servers {indexes} were paused")
            finally:
                for index in indexes:
                    servers.processes[index].send_signal(signal.SIGCONT)
    return "the client completed all steps"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=6)
