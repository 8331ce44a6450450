"""A rollback must have an audit record. The later deletion of its snapshot shows that the log is complete.

Promises: OP29. Kind: an administrative change that cannot be attributed.
"""

from support import assert_true, run_case, wait_until

SERVER_COUNT = 6


def list_audit_records(pool):
    lines = (line for index in range(SERVER_COUNT) for line in pool.read_log(index).splitlines())
    return [line for line in lines if "audit action=" in line]


def check_behaviour(pool):
    array = pool.open_run().open_array("data", create=True)
    array.write(0, b"old")
    pool.run_command("snapshot", "create", "run", "daily")
    array.write(0, b"new")
    pool.run_command("snapshot", "rollback", "run", "daily")
    pool.run_command("snapshot", "delete", "run", "daily")
    is_logged = wait_until(lambda: any('"delete_snapshot"' in record for record in list_audit_records(pool)), 60)
    assert_true(is_logged, "no server has logged the deletion of the snapshot")
    actions = {record.split("audit action=")[1].split()[0] for record in list_audit_records(pool)}
    assert_true(any("rollback" in action for action in actions), f"no audit action is a rollback: {sorted(actions)}")
    return "the rollback has an audit record"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT)
