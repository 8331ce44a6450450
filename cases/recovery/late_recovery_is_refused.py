"""A `pool recover` request that arrives long after its command has ended must have no effect.

A proxy delays the request. CASE_CONTROL=1 never delivers it. Kind: a late request accepts a loss.
"""

import time

from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay
from support import IS_CONTROL, assert_true, run_case, wait_until

# The variants of `Request::Pool` and `PoolRequest::Recover`.
RECOVERY_PREFIX = bytes([4, 23])
DELAY_SECONDS = 12


def check_behaviour(pool):
    delay = RequestDelay(pool)
    delay.delay_requests(lambda message: message.startswith(RECOVERY_PREFIX))
    key_path = pool.directory / "server-key.toml"
    command = delay.start_process("epochstore", "pool", "recover", "--pool", key_path, "--accept-loss")
    delay.wait_for_request()
    command.kill()
    time.sleep(DELAY_SECONDS)
    if not IS_CONTROL:
        delay.release_requests()

    def has_message(text):
        return any(text in pool.read_log(index) for index in range(pool.server_count))

    wait_until(lambda: has_message('audit action="accept_loss') or has_message("the recovery arrived"), 20)
    assert_true(not has_message('audit action="accept_loss'), "the late recovery has run")
    assert_true(IS_CONTROL or has_message("the recovery arrived"), "no server has refused the recovery")
    pool.run_command("pool", "recover", "--pool", key_path, "--accept-loss")
    assert_true(has_message('audit action="accept_loss'), "a prompt recovery has no audit record")
    return "the late recovery was refused"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
