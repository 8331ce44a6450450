"""A pool file without `public_key` is refused with the remedy, and `credential register` makes it usable.

Kind: plain use, with pool files as release 0.4.0 wrote them.
"""

import re
from pathlib import Path

from support import LocalPool, assert_equal, assert_true, describe_process, run_case


def remove_public_key(path: Path) -> None:
    path.write_text(path.read_text().replace("public_key =", "#"))


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "run")
    team_path, administrator_path = Path(pool.create_credential("run")), pool.directory / "pool.toml"
    key_path = pool.directory / "server-key.toml"
    team_path.chmod(0o640)
    for path in (team_path, administrator_path, key_path):
        remove_public_key(path)
    # Only the administrator's file names the servers.
    key_path.write_text(re.sub(r"servers = \[[^]]*]", "servers = []", key_path.read_text()))
    arguments = ("credential", "create", "--container", "run", "--output", administrator_path, "--pool", key_path)
    result = pool.run_command(*arguments, check=False)
    assert_true("which would be lost" in result.stderr, describe_process(result))
    for path, registrar_path in ((administrator_path, key_path), (team_path, administrator_path)):
        result = pool.run_command("snapshot", "list", "run", "--pool", path, check=False)
        assert_true(result.returncode != 0 and "credential register" in result.stderr, describe_process(result))
        pool.run_command("credential", "register", path, "--pool", registrar_path)
        pool.run_command("snapshot", "list", "run", "--pool", path)
    assert_equal(team_path.stat().st_mode & 0o777, 0o640, "the mode of the team's file")

    remove_public_key(administrator_path)
    pool.start_servers()
    remove_public_key(team_path)
    pool.run_command("credential", "revoke", team_path)
    result = pool.run_command("credential", "register", team_path, check=False)
    assert_true(result.returncode != 0 and "was revoked" in result.stderr, describe_process(result))
    return "both files work after their registration"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
