"""`credential revoke FILE` must fail, or else end the credential, if the file belongs to another pool than `--pool`.

The operator has two pools, and EPOCHSTORE_POOL names the other one. The control names the credential's pool.
Promise: SE5. Kind: an operator's mistake.
"""

from support import IS_CONTROL, assert_true, describe_process, is_command_refusal, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    credential_path = pool.create_credential("run")
    pool.run_command("cluster", "start", "--dir", "other", "--servers", 5)
    try:
        pool_path = pool.directory / "pool.toml" if IS_CONTROL else "other/pool.toml"
        result = pool.run_command("credential", "revoke", credential_path, "--pool", pool_path, check=False)
    finally:
        pool.run_command("cluster", "stop", "--dir", "other")
    if is_command_refusal(result) and not IS_CONTROL:
        return f"the revocation is refused: {result.stderr}"
    put_result = pool.run_command("put", "run/input", "-", "--pool", credential_path, input="data", check=False)
    message = f"`credential revoke` has {describe_process(result)}, but the credential can still write"
    assert_true(put_result.returncode != 0, message)
    return "the credential is refused after its revocation"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
