"""After a restore, a credential that was created since the backup must be refused or listed.

Promise: docs/operations/security.md, "`credential list` shows ... those from `credential create`". Kind: plain use.
CASE_CONTROL=1 creates the credential before the backup.
"""

import shutil

from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    def create_administrator():
        options = ["--administrator", "--pool", pool.directory / "server-key.toml", "--output", "second.toml"]
        return pool.run_command("credential", "create", *options).stdout.strip()

    credential_id = create_administrator() if IS_CONTROL else None
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    credential_id = credential_id or create_administrator()
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    pool.start_servers()
    result = pool.run_command("container", "create", "run", "--pool", "second.toml", check=False)
    is_listed = credential_id in pool.run_command("credential", "list").stdout
    assert_true(
        result.returncode != 0 or is_listed, "an administrator credential has created a container, but is not listed"
    )
    return f"is_listed={is_listed}"


if __name__ == "__main__":
    run_case(check_behaviour)
