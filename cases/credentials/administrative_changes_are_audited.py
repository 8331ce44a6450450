"""Each administrative change has one audit record with its credential, address and time. A repetition has none.

The extension replaces a stopped server, and the exclusion follows a drain, so the leader logs both in another form.
Promises: OP29. Kind: documented procedures.
"""

import re
import time

from rack_support import RackPool, wait_for_status
from support import MIB, assert_equal, assert_true, run_case, wait_until, write_checkpoint

TIMEOUT_SECONDS = 300
RACKS = [0, 1, 2, 3, 4]


def read_records(servers):
    """Return the fields of the distinct records in all logs, in the order of the pool service's log."""
    text = "".join(servers.get_log_path(index).read_text() for index in range(len(servers.racks)))
    lines = set(re.findall(r"audit (action=.*)", text))
    records = [{name: value.strip('"') for name, value in re.findall(r'(\w+)=("[^"]*"|\d+)', line)} for line in lines]
    return sorted(records, key=lambda record: float(record.get("log_index", "inf")))


def check_behaviour(pool):
    start_time, servers = time.time(), RackPool(pool).create_pool(RACKS, "--groups", 5)
    write_checkpoint(pool.open_run(), 1, MIB)
    servers.stop_servers([4])
    wait_for_status(pool, lambda status: status["down_servers"] == [4])
    specifications = servers.list_specifications([4, 5])
    servers.install_servers([4, 5])
    commands = [
        (["pool", "extend", *specifications], "extend_pool", ",".join(specifications)),
        (["pool", "exclude", 4], "exclude_servers", "4"),
        (["pool", "set-weight", 2, 1], "set_weight", "1 to 2"),
        (["pool", "drain", 0], "drain_servers", "0"),
        (["pool", "exclude", 0], "exclude_servers", "0"),
        (["pool", "reintegrate", 0], "reintegrate_servers", "0"),
        (["container", "set-compression", "run", "none"], "set_compression", "none"),
        (["container", "set-quota", "run", 1 << 30], "set_quota", str(1 << 30)),
    ]
    for arguments, *_ in commands:
        pool.run_command(*arguments)
        pool.run_command(*arguments)
        pool.run_command("wait", "--timeout", 120)
    pool.run_command("wait", "--all-up", "--timeout", 120)
    pool.run_command("pool", "maintain", "rack2", "--for", 60)
    pool.run_command("pool", "maintain", "rack2", "--end")
    pool.run_command("checkpoint", "pin", "run")
    pool.run_command("pool", "recover", "--accept-loss", "--pool", pool.directory / "server-key.toml")
    assert_true(
        wait_until(lambda: read_records(servers)[-1]["action"] == "accept_loss", 30), "no record of the recovery"
    )

    records = read_records(servers)
    expected = ["format_pool", "create_administrator_credential", "create_container"]
    expected += [action for _, action, _ in commands]
    expected += ["begin_maintenance", "end_maintenance", "pin_checkpoint", "accept_loss"]
    assert_equal([record["action"] for record in records], expected, "the actions")
    subjects = [subject for *_, subject in commands] + ["2 for 60s", "2"]
    assert_equal([record["subject"] for record in records[3:-2]], subjects, "the subjects")
    senders = [(record["credential"], record["address"]) for record in records]
    expected_senders = [(records[1]["subject"], "127.0.0.1")] * (len(records) - 1) + [("server-key", "127.0.0.1")]
    assert_equal(senders, expected_senders, "the senders")
    times = [int(record["unix_time"]) for record in records]
    assert_true(start_time - 2 <= min(times) and max(times) <= time.time() + 2, f"unexpected {times=}")
    return f"{len(records)} records"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
