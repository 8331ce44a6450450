"""With `--write-back`, a host must read its own writes, and another host all that a sync, close, rename or exit has committed.

A server is killed meanwhile. Promise: FS24. Kind: ordinary fault.
"""

import os
import random

from files_support import mount_container
from harness.process_faults import pause_servers
from support import MIB, assert_equal, assert_true, run_case


def run_random_calls(generator, descriptors, model):
    offset = 0
    for _ in range(300):
        descriptor = descriptors[generator.random() < 0.1]
        length = generator.randint(1, 1 << generator.randint(1, 21))
        offset = generator.randrange(len(model) + 9000) % (3 * MIB) if generator.random() < 0.2 else offset
        choice = generator.randrange(100)
        if choice < 40:
            data = generator.randbytes(length)
            assert_equal(os.pwrite(descriptor, data, offset), length, "the count of a write")
            model.extend(bytes(max(offset - len(model), 0)))
            model[offset : offset + length] = data
            offset = (offset + length * generator.randrange(2)) % (3 * MIB)
        elif choice < 94:
            is_equal = os.pread(descriptor, length, offset) == model[offset : offset + length]
            assert_true(is_equal, f"a read of length={length} at offset={offset} differs from the host's own writes")
        elif choice < 98:
            assert_equal(os.fstat(descriptor).st_size, len(model), "the size with queued writes")
            assert_equal(os.lseek(descriptor, 0, os.SEEK_END), len(model), "the end with queued writes")
        else:
            os.ftruncate(descriptor, offset)
            model[:] = model[:offset].ljust(offset, b"\0")


def check_alternating_hosts(pool, hosts):
    generator, model, name = random.Random(1), bytearray(), "state"
    (hosts[0] / name).touch()
    # These keep each host's caches alive between its opens.
    open_descriptors = [os.open(host / name, os.O_RDONLY) for host in hosts]
    for step in range(9):
        host = hosts[step % 2]
        descriptors = [os.open(host / name, os.O_RDWR) for _ in range(2)]
        open_descriptors += descriptors
        is_equal = os.pread(descriptors[0], len(model) + 1, 0) == model
        assert_true(is_equal, f"the open at step={step} misses the other host's writes")
        run_random_calls(generator, descriptors, model)
        if step == 4:
            pool.kill_server(1)
        if step % 3 == 0:
            os.fsync(descriptors[0])
        elif step % 3 == 1:
            os.close(open_descriptors.pop())
        else:
            (host / name).rename(host / (name := f"state-{step}"))
    assert_true((hosts[1] / name).read_bytes() == model, "the last open misses the other host's writes")
    for descriptor in open_descriptors:
        os.close(descriptor)


def check_shared_page(hosts):
    descriptors = [os.open(host / "page", os.O_RDWR | os.O_CREAT) for host in hosts]
    for offset in range(100):
        os.pread(descriptors[offset % 2], 10, offset)
        os.pwrite(descriptors[offset % 2], bytes([offset]), offset)
    for descriptor in descriptors:
        os.close(descriptor)
    assert_equal((hosts[0] / "page").read_bytes(), bytes(range(100)), "bytes that two hosts have interleaved")


def check_immediate_writes(hosts):
    for flag in (os.O_SYNC, os.O_DSYNC, os.O_DIRECT, os.O_APPEND):
        descriptor = os.open(hosts[0] / f"flag-{flag}", os.O_WRONLY | os.O_CREAT | flag)
        os.write(descriptor, b"data")
        assert_equal((hosts[1] / f"flag-{flag}").read_bytes(), b"data", f"contents after a write with flag={flag:#o}")
        os.close(descriptor)


def check_exit(pool, hosts):
    descriptor = os.open(hosts[0] / "unclosed", os.O_WRONLY | os.O_CREAT)
    with pause_servers(pool, [index for index in range(pool.server_count) if pool.is_server_running(index)]):
        os.write(descriptor, b"queued")
    hosts[0].process.terminate()
    assert_equal(hosts[0].process.wait(60), 0, "the mount's exit status")
    assert_equal((hosts[1] / "unclosed").read_bytes(), b"queued", "contents after SIGTERM")


def check_behaviour(pool):
    with (
        mount_container(pool, "first", "--write-back") as first,
        mount_container(pool, "second", "--write-back") as second,
    ):
        check_shared_page([first, second])
        check_immediate_writes([first, second])
        check_alternating_hosts(pool, [first, second])
        check_exit(pool, [first, second])
    return "every read has the expected bytes"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
