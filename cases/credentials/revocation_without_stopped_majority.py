"""A revocation succeeds without most servers if `--stopped` names them (SE5)."""

import signal

import epochstore
from access_support import create_team, open_team_container
from harness.servers import ServerProcesses
from support import LocalPool, assert_true, capture_refusal, run_case


def check_behaviour(pool: LocalPool) -> str:
    servers = ServerProcesses(pool).adopt_cluster()
    credential_path = create_team(pool, "run")
    voters = pool.get_status()["service_voters"]
    stopped_indexes = [index for index in range(pool.server_count) if index not in voters]
    servers.stop_servers(stopped_indexes, signal.SIGKILL)
    pool.run_command("credential", "revoke", credential_path, "--stopped", ",".join(map(str, stopped_indexes)))
    refusal = capture_refusal(lambda: open_team_container(credential_path), epochstore.PermissionDeniedError)
    assert_true(isinstance(refusal, epochstore.PermissionDeniedError), f"the revoked credential got {refusal!r}")
    return "the revocation succeeds without a majority that is declared stopped"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=11, cluster_arguments=("--groups", 1))
