"""While writers keep slow disks saturated, readers of another container still complete, and so do the writers (FM1).

The disks delay each flush, so that fragments queue and reads wait for their share. One server is killed meanwhile.
Kind: overload and a crash. The control kills no server.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, assert_incompressible, run_case, verify_checkpoint, write_checkpoint

WRITER_COUNT = 2
READER_COUNT = 3
# Each server reads several times the credit that it keeps without writes.
READ_BYTES = 16 * MIB
WRITTEN_BYTES = 16 * MIB


def write_until_stopped(pool, name, start_barrier, stop_event):
    """Return the last step."""
    run, step = pool.open_run(name), 1
    write_checkpoint(run, step, WRITTEN_BYTES)
    start_barrier.wait()
    while not stop_event.is_set():
        step += 1
        write_checkpoint(run, step, WRITTEN_BYTES)
    return step


def check_behaviour(pool):
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=2048)
    for index in range(pool.server_count):
        (disk.mount_point / str(index)).mkdir()
        move_target(pool, index, 0, disk.mount_point / str(index))
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, READ_BYTES)
    assert_incompressible(pool.open_run())
    disk.set_faults(flush_delay_microseconds=20_000)
    names = [f"writer-{index}" for index in range(WRITER_COUNT)]
    start_barrier, stop_event = threading.Barrier(WRITER_COUNT + 1, timeout=120), threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as executor:
        writers = [executor.submit(write_until_stopped, pool, name, start_barrier, stop_event) for name in names]
        try:
            start_barrier.wait()
            for round_index in range(6):
                # A different timeout gives each reader its own connections.
                runs = [pool.open_run(timeout=31 + index) for index in range(READER_COUNT)]
                readers = [executor.submit(verify_checkpoint, run, 1) for run in runs]
                if round_index == 3 and not IS_CONTROL:
                    pool.kill_running_servers([2])
                for reader in readers:
                    reader.result()
        finally:
            stop_event.set()
        steps = [writer.result() for writer in writers]
    for name, step in zip(names, steps, strict=True):
        verify_checkpoint(pool.open_run(name), step)
    return f"all reads were right, and the writers reached the steps {steps}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
