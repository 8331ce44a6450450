"""A mount keeps serving after many threads close a file that others have mapped (FM8, FS15, FS17).

Four processes read a file through read-only mappings, and 4,096 threads close write-only descriptors of it at once.
Afterwards the closes must have returned, the readers must continue, and a write to another file must return. One mount
is made by root, and one without CAP_SYS_ADMIN on the host, which has no FUSE passthrough. Control: 64 threads at a time
close the descriptors. The time limits count from the last completed step, because the duration of 4,096 steps depends on the
host. The case needs root, and fusectl for its cleanup.
Kind: plain use; page invalidations take all blocking threads, and wait for page reads that need such a thread.
"""

import mmap
import os
import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import PROCESSES, mount_container, open_abort_files, wait_while_progressing
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case, run_process, wait_until

TIMEOUT_SECONDS = 600
DESCRIPTOR_COUNT = 4096
THREAD_COUNT = 64 if IS_CONTROL else DESCRIPTOR_COUNT
RECOVERY_SECONDS_MAX = 55


def read_mapping(path, index, read_count):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    while True:
        read_count.value += sum(mapping[offset] for offset in range(index * 4 * MIB, (index + 1) * 4 * MIB, MIB // 8))


def close_descriptors(path, step_count, ready_event, start_event):
    thread_event = threading.Event()
    threading.stack_size(MIB // 4)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    descriptors = []
    with ThreadPoolExecutor(16) as executor:
        for descriptor in executor.map(lambda _: os.open(path, os.O_WRONLY), range(DESCRIPTOR_COUNT)):
            descriptors.append(descriptor)
            step_count.value += 1

    def close_share(index):
        thread_event.wait()
        for descriptor in descriptors[index::THREAD_COUNT]:
            os.close(descriptor)
            step_count.value += 1

    threads = [threading.Thread(target=close_share, args=(index,)) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
        step_count.value += 1
    ready_event.set()
    start_event.wait()
    thread_event.set()
    for thread in threads:
        thread.join()


def start_process(function, *arguments):
    process = PROCESSES.Process(target=function, args=arguments)
    process.start()
    return process


def find_violation(pool, name):
    """Return a description of the blocked mount, or "" if it recovers."""
    read_count, ready_event, start_event = PROCESSES.Value("q", lock=False), PROCESSES.Event(), PROCESSES.Event()
    step_count = PROCESSES.Value("q", lock=False)
    with mount_container(pool, name) as mount:
        # A root mount has a second connection for passthrough, which `umount -f` does not abort.
        abort_files = open_abort_files(mount.process.pid) if name == "root" else []
        (mount / name).write_bytes(b"\1" * (16 * MIB))
        closer = start_process(close_descriptors, mount / name, step_count, ready_event, start_event)
        processes = [closer]
        try:
            is_ready = wait_while_progressing(ready_event.is_set, lambda: step_count.value, timeout_seconds=60)
            assert_true(is_ready, f"unexpected timeout of opening the descriptors at step_count={step_count.value}")
            processes += [start_process(read_mapping, mount / name, index, read_count) for index in range(4)]
            time.sleep(2)
            start_event.set()
            wait_until(lambda: closer.exitcode is not None, timeout_seconds=10)
            previous_count, writer = read_count.value, start_process((mount / "other").write_bytes, b"x")
            processes.append(writer)

            def get_progress():
                return {
                    "closes": closer.exitcode == 0,
                    "write": writer.exitcode == 0,
                    "reads": read_count.value > previous_count,
                }

            wait_while_progressing(
                lambda: all(get_progress().values()), lambda: step_count.value, RECOVERY_SECONDS_MAX - 10
            )
            blocked_names = [name for name, has_progressed in get_progress().items() if not has_progressed]
        finally:
            for process in processes:
                process.kill()
            wait_until(lambda: not any(process.is_alive() for process in processes), timeout_seconds=5)
            survivor_count = sum(process.is_alive() for process in processes)
            # Aborting the FUSE connections releases the processes and the mount's threads.
            for descriptor in abort_files:
                os.write(descriptor, b"1")
            run_process("umount", "-f", mount.path)
    description = f"{name} mount: {blocked_names} blocked for {RECOVERY_SECONDS_MAX} s; {survivor_count} processes survived SIGKILL"
    return description if blocked_names else ""


def check_behaviour(pool):
    namespace_options = ["--user", "--map-root-user", "--mount"]
    violations = [
        run_process("unshare", *namespace_options, sys.executable, __file__, "unprivileged", check=True).stdout
    ]
    violations.append(find_violation(pool, "root"))
    assert_true(not any(violations), "; ".join(filter(None, violations)))
    return "on both mounts the closes return, the readers continue, and a write succeeds"


if __name__ == "__main__":
    if sys.argv[1:]:
        print(find_violation(LocalPool(0), "unprivileged"), end="")
    elif "CASE_HAS_MOUNT_NAMESPACE" not in os.environ:
        os.environ["CASE_HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
    else:
        run_case(check_behaviour)
