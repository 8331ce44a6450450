"""`pool recover` must reach a running server although the key file first lists 20 hosts that are powered off.

The pool is healthy, so the coordinator refuses the recovery. In the control run those hosts refuse connections.
Promises: OP14. Kind: the documented recovery waits 20 s for each silent address.
"""

from harness.namespaces import enter_network_namespace
from harness.packet_filters import drop_packets
from rack_support import RackPool
from support import IS_CONTROL, assert_true, run_case

SILENT_PORTS = range(9001, 9021)


def check_behaviour(pool):
    RackPool(pool).create_pool(list(range(5)), "--groups", 1)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    key_path = pool.directory / "server-key.toml"
    text = key_path.read_text()
    assert_true("servers = [" in text, "the key file lists no servers")
    addresses = "".join(f'"127.0.0.1:{port}", ' for port in SILENT_PORTS)
    key_path.write_text(text.replace("servers = [", f"servers = [{addresses}"))
    with drop_packets([] if IS_CONTROL else [f"th dport {set(SILENT_PORTS)}"]):
        result = pool.run_command("pool", "recover", "--pool", key_path, check=False, timeout=60)
    assert_true("needs no recovery" in result.stderr, f"the command printed {result.stderr!r}")
    return "a running server has answered"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
