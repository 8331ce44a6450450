"""Calls that meet expired access leases are retried, and `status` works meanwhile.

Kind: three voters, which are half of the servers, are paused until all leases have expired. The control pauses one.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, MIB, LocalPool, assert_true, make_values, run_case, wait_until, write_checkpoint

BYTE_COUNT = 4 * MIB


def check_behaviour(pool: LocalPool) -> str:
    run = pool.open_run()
    write_checkpoint(run, 1, BYTE_COUNT)
    variable, values = run.open_checkpoint()["field"], run.open_object(1)
    paused = pool.get_status()["service_voters"][: 1 if IS_CONTROL else 3]
    logs = [pool.directory / f"server-{index}" / "log" for index in range(pool.server_count) if index not in paused]

    def have_leases_expired() -> bool:
        return IS_CONTROL or all("access lease has expired" in log.read_text() for log in logs)

    for index in paused:
        pool.signal_server(index, signal.SIGSTOP)
    wait_until(have_leases_expired, 90)
    assert_true(have_leases_expired(), "a lease has outlasted the pool service")
    with ThreadPoolExecutor() as executor:
        read, write = executor.submit(lambda: variable[:]), executor.submit(values.put, "dkey", "akey", b"value")
        try:
            status = pool.run_command("status", check=False)
        finally:
            for index in paused:
                pool.signal_server(index, signal.SIGCONT)
    assert_true("pool service" in status.stdout, f"`status` does not describe the outage: {status}")
    assert_true((read.result() == make_values(1, BYTE_COUNT)).all(), "the read has wrong values")
    write.result()
    write_checkpoint(run, 2, BYTE_COUNT)
    return "a read and a write have waited for new leases"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6)
