"""`corrupt_fragments_total` must identify the server whose disk has the corrupt fragment.

The alert on it says "INSTANCE found corrupt fragments ... check the disks". The pool has one group. One fragment is damaged on a server
that does not lead it, and in the control on its leader. A series of any server that has the holder's address as a label is accepted.
Promise: OP19. Kind: one corrupt fragment.
"""

import os
import urllib.request
from pathlib import Path

from support import IS_CONTROL, MIB, assert_true, make_values, run_case


def damage_fragment(directory, contents):
    for path in directory.glob("segment-*"):
        with open(path, "r+b") as file:
            for offset in range(50_000, path.stat().st_size - 16, 100_000):
                if any(pattern := os.pread(file.fileno(), 16, offset)) and pattern in contents:
                    os.pwrite(file.fileno(), bytes(16), offset)
                    return os.fsync(file.fileno())
    assert_true(False, "unexpected: the server has no data fragment")


def list_corruption_series(server):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{server['metrics_address']}/metrics") as response:
        lines = response.read().decode().splitlines()
    return [
        line for line in lines if line.startswith("epochstore_corrupt_fragments_total") and float(line.split()[-1]) > 0
    ]


def check_behaviour(pool):
    contents = make_values(1, 32 * MIB).tobytes()
    Path("input").write_bytes(contents)
    pool.run_command("container", "create", "run", "--history-window", "1h")
    pool.run_command("put", "run/array", "input")
    servers = pool.get_status()["servers"]
    holder = next(server for server in servers if bool(server["led_group_count"]) == IS_CONTROL)
    damage_fragment(pool.list_data_directories()[holder["id"]], contents)
    pool.run_command("pool", "scrub")
    pool.run_command("wait", "--timeout", 60)
    series = {server["id"]: lines for server in servers if (lines := list_corruption_series(server))}
    detail = f"server {holder['id']} has the corrupt fragment, and the series above 0 are, by server, {series}"
    assert_true(holder["id"] in series or holder["address"] in str(series), detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 1))
