"""`credential revoke` fails while most servers are cut off, because they renew each other's access leases (SE5).

Its repetition succeeds once they are connected. Kind: one network partition. In the control they stay connected to the voters.
"""

from partitioned_group_serves_revoked_credential import partition_pool

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, describe_process, run_case


def check_behaviour(pool: LocalPool) -> str:
    credential_path, count_readable_elements = partition_pool(pool)
    result = pool.run_command("credential", "revoke", credential_path, group=CLIENT_GROUP_ID, check=IS_CONTROL)
    is_refused = result.returncode != 0 and "6 of 11 servers have not confirmed it" in result.stderr
    assert_true(IS_CONTROL or is_refused, describe_process(result))
    set_packet_rules()
    pool.run_command("credential", "revoke", credential_path)
    assert_equal(count_readable_elements(), 0, "successful reads with the revoked credential")
    return "the revocation fails without most servers, and its repetition succeeds"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=11, cluster_arguments=("--groups", 1))
