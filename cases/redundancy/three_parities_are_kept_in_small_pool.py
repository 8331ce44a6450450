"""An imported 15+3 checkpoint keeps three parities while a pool of eight shrinks to five and grows again.

A checkpoint whose stripes lack three fragments commits. The quota counts the third parity.
Promises: OP1, OB17. Kind: failures within the redundancy.
"""

import epochstore
from harness.process_faults import kill_servers
from rack_support import wait_for_status
from redundancy_support import assert_stored_ratio, choose_victims, list_tolerances
from support import MIB, assert_true, capture_refusal, make_values, run_case, verify_checkpoint, write_checkpoint

TIMEOUT_SECONDS = 300


def check_behaviour(pool):
    connection = epochstore.connect()
    # 30 MiB take 40 MiB as 6+2, and 48 MiB as 5+3.
    for name, redundancy, is_refused in [("source", "16+2", False), ("limited", "15+3", True)]:
        pool.run_command("container", "create", name, "--redundancy", redundancy, "--quota", "44MiB")
        array = connection.container(name).open_array("data", create=True)
        refusal = capture_refusal(lambda array=array: array.write(0, bytes(30 * MIB)), epochstore.NoSpaceError)
        assert_true((refusal is not None) == is_refused, f"{redundancy}: refusal={refusal}")
    pool.run_command("container", "delete", "limited")
    pool.run_command("container", "set-quota", "source", "none")
    write_checkpoint(connection.container("source"), 1, 80 * MIB)
    pool.run_command("checkpoint", "export", "source", "archive")
    run = connection.container("run", create=True, redundancy="15+3")
    pool.run_command("checkpoint", "import", "archive", "run")
    pool.run_command("container", "delete", "source")
    pool.run_command("wait", "--timeout", 90)
    assert_stored_ratio(pool, "run", 1.6, 1.62)

    victims = choose_victims(wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3}), 3)
    values = make_values(2, 16 * MIB)
    with run.begin_checkpoint(2) as checkpoint:
        checkpoint.define("field", values.shape, "u8")[:] = values
        checkpoint.flush()
        kill_servers(pool, victims)
        wait_for_status(pool, lambda status: status["servers_down"] == 3)
    for step in (1, 2):
        verify_checkpoint(run, step)
    pool.run_command("wait", "--timeout", 90)
    assert_stored_ratio(pool, "run", 2.5, 2.52)

    pool.start_servers()
    pool.run_command("wait", "--all-up", "--timeout", 90)
    assert_stored_ratio(pool, "run", 1.6, 1.7)
    kill_servers(pool, choose_victims(wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3}), 3))
    for step in (1, 2):
        verify_checkpoint(run, step)
    return "5+3 became 2+3 and 5+3 again"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, cluster_arguments=("--groups", 8))
