"""An idle client must find the pool through its pool file when all servers of its cached map are gone.

Half of the servers are out for maintenance when the job starts. They return, and the other half is removed, before the job opens its
run again. In the control the job connects after that.
Promises: OP5, OP6, FM8. Kind: plain use.
"""

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()

    def remove_servers(indexes):
        pool.run_command("pool", "drain", *indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)
        pool.run_command("pool", "exclude", *indexes)
        servers.stop_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)

    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/input", "-", input="x" * MIB)
    remove_servers(range(5))
    if not IS_CONTROL:
        pool.open_run(timeout=15)
    servers.start_servers(range(5))
    pool.run_command("pool", "reintegrate", *range(5))
    pool.run_command("wait", "--all-up", "--timeout", 60)
    remove_servers(range(5, 10))
    with assert_success(f"the pool is {servers.get_status()['health']}, but opening a container"):
        # A process shares one connection per pool file and timeout.
        run = pool.open_run(timeout=15)
    write_checkpoint(run, 1, MIB)
    verify_checkpoint(run, 1)
    return "the client writes and reads a checkpoint"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10)
