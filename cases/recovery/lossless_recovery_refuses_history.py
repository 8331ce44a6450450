"""After `pool recover --accept-loss` at a cold start that loses nothing, epochs in the history window must stay readable.

Two of six servers stay down, so the pool service requires the command. CASE_CONTROL=1 starts all servers before the command.
Promise: the history window of docs/operations/aggregation.md.
"""

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, LocalPool, assert_equal, capture_refusal, retry_call, run_case


def check_behaviour(pool: LocalPool) -> str:
    servers = ServerProcesses(pool).adopt_cluster()
    pool.run_command("container", "create", "arrays", "--history-window", 3600)
    array = pool.open_run("arrays").open_array("field", create=True)
    epochs = [array.write(index * 8 * MIB, b"new") for index in range(6)]
    status = servers.get_status()
    missing_indexes = [] if IS_CONTROL else status["service_voters"][-2:]
    servers.stop_servers()
    servers.start_servers(set(range(pool.server_count)) - set(missing_indexes))
    print(pool.run_command("wait", "--timeout", 30 if IS_CONTROL else 3, check=False).stderr)
    addresses = ",".join(status["servers"][index]["address"] for index in missing_indexes)
    arguments = ["--lost", addresses] if addresses else []
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss", *arguments)
    array = retry_call(lambda: pool.open_run("arrays").open_array("field"), "open_array", 60)
    assert_equal(array.read().value.count(b"new"), 6, "the writes in the latest state")
    errors = [capture_refusal(lambda: array.read(epoch=epoch), epochstore.EpochReclaimedError) for epoch in epochs]
    assert_equal(sum(error is not None for error in errors), 0, "the refused epochs of 6")
    return "all epochs are readable"


if __name__ == "__main__":
    run_case(check_behaviour)
