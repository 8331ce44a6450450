"""A disk drain that has met transient read errors must copy those fragments later, or must not call the disk removable.

The draining disk fails its reads for 0.3 s, and then works again. The operator removes it once `status` says that it can be
removed, and two other servers fail when that server returns. The control has no read errors.
Promises: OP7, OP10 (one read error fails no disk), OP11 (a read error discards nothing). Kind: one transient disk fault.
"""

import time

from harness.block_devices import MODE_FAIL, FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from harness.servers import ServerProcesses
from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, wait_until, write_checkpoint


def check_behaviour(pool):
    pool.create_cluster("--targets", 2, "--capacity", "256MiB")
    pool.stop_servers()
    destination, source, servers = (
        FaultyDisk("destination", size_mib=512),
        FaultyDisk("source", size_mib=512),
        ServerProcesses(pool),
    )
    directories = [move_target(pool, 0, index, disk.mount_point) for index, disk in enumerate([destination, source])]
    servers.start_servers(range(pool.server_count))
    run_wait(pool, 60, "--all-up")
    write_checkpoint(pool.open_run(), 1, 256 * MIB)
    servers.stop_servers([0])
    servers.update_configuration(0, directories=directories[:1], draining_directories=directories[1:])
    # A slow destination makes the drain last for some seconds.
    destination.set_faults(flush_delay_microseconds=100_000)
    servers.start_servers([0])
    wait_until(lambda: any("draining" in problem for problem in pool.get_status()["problems"]), 30)
    if not IS_CONTROL:
        source.set_faults(read_mode=MODE_FAIL)
        deadline = time.monotonic() + 5
        while source.count_failed_reads() == 0 and time.monotonic() < deadline:
            time.sleep(0.001)
        time.sleep(0.3)
    for disk in (source, destination):
        disk.clear_faults()
    wait_until(lambda: any("drained" in problem for problem in pool.get_status()["problems"]), 30)
    has_settled, status = run_wait(pool, 40, "--all-up"), pool.get_status()
    summary = f"{source.count_failed_reads()} failed reads; problems={status['problems']}"
    if not (has_settled and "can be removed" in summary and status["tolerated_failure_count"] == 2):
        return summary
    servers.stop_servers([0, 1, 2])
    servers.update_configuration(0, draining_directories=[])
    servers.start_servers([0])
    time.sleep(5)
    with assert_success(f"{summary}; without that disk and two servers, a read"):
        verify_checkpoint(pool.open_run(timeout=15), 1)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=7, creates_cluster=False)
