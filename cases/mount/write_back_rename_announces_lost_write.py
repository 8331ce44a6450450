"""With `--write-back`, a process must not publish a flag by a rename while its own file has an unreported lost write.

Its rename must succeed after its close has returned the loss. The mount's exit status is 0 once the file is removed.
Promises: FS24, FS25. Kind: the pool is paused for longer than the mount's timeout.
"""

import os
from functools import partial

from files_support import mount_container
from harness.process_faults import pause_servers
from support import assert_equal, assert_true, capture_refusal, retry_call, run_case


def check_behaviour(pool):
    with mount_container(pool, "host", "--write-back", "--timeout", "3") as host:
        (host / "own.tmp").touch()
        writer, reader = os.open(host / "state", os.O_WRONLY | os.O_CREAT), os.open(host / "state", os.O_RDONLY)
        with pause_servers(pool):
            os.write(writer, os.urandom(100_000))
            # This waits for the loss, without reporting it to the writer.
            assert_true(capture_refusal(partial(os.fsync, reader), OSError), "fsync has succeeded in the outage")
        # A child process would receive the loss when it closes its copy of the descriptor.
        retry_call((host / "probe").touch, "a creation after the outage", 60)
        rename_flag = partial(os.rename, host / "own.tmp", host / "own")
        assert_true(capture_refusal(rename_flag, OSError), "the writer has published its flag")
        assert_true(capture_refusal(partial(os.close, writer), OSError), "the writer's close has succeeded")
        rename_flag()
        os.close(reader)
        (host / "state").unlink()
        host.process.terminate()
        assert_equal(host.process.wait(30), 0, "the exit status without an incomplete file")
    return "the writer's rename fails until its close"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
