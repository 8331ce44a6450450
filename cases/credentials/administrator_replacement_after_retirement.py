"""The key file must create an administrator credential after all original servers have been replaced.

Promise: docs/operations/security.md, "To replace an administrator credential". Kind: plain use. CASE_CONTROL=1 leaves them running.
"""

from support import IS_CONTROL, run_case


def check_behaviour(pool):
    indexes = range(pool.server_count)
    key_path = pool.directory / "server-key.toml"
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 5)
    pool.run_command("pool", "drain", *indexes)
    pool.run_command("wait", "--timeout", 90)
    pool.run_command("pool", "exclude", *indexes)
    for index in [] if IS_CONTROL else indexes:
        pool.kill_server(index)
    pool.run_command("credential", "create", "--administrator", "--pool", key_path, "--output", "new-pool.toml")
    pool.run_command("credential", "revoke", pool.directory / "pool.toml", "--pool", "new-pool.toml")
    return "the credential is replaced"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
