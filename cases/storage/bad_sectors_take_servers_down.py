"""A scrub must repair a small range of bad sectors on a server's only disk, and the data must stay readable.

Three servers each have 1 MiB of adjacent unreadable sectors, in different stripes, so no stripe lacks more than one fragment.
The rest of each disk works. After `pool scrub`, all values must be readable. The control has no bad sectors.
Promises: OP15, FM12 ("A read error discards nothing"). Kind: latent sector errors.
"""

import fcntl
import struct
import time

from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, assert_true, make_values, retry_call, run_case

FS_IOC_FIEMAP = 0xC020660B
FAULTY_SERVERS = (0, 1, 2)
VALUE_BYTES, VALUE_COUNT, BAD_BYTES = 40_000, 2000, 1 << 20


def find_device_offset(directory, patterns):
    """Return the device offset of the block with the first of `patterns` that has BAD_BYTES of its segment behind it."""
    segments = {path: path.read_bytes() for path in directory.glob("segment-*")}
    for pattern in patterns:
        for path, contents in segments.items():
            if 0 <= (offset := contents.find(pattern)) < len(contents) - BAD_BYTES:
                buffer = bytearray(struct.pack("QQIIII", offset, 1, 1, 0, 1, 0) + bytes(56))
                with open(path, "rb") as file:
                    fcntl.ioctl(file, FS_IOC_FIEMAP, buffer)
                logical_offset, physical_offset = struct.unpack_from("QQ", buffer, 32)
                return (physical_offset + offset - logical_offset) // 4096 * 4096
    raise LookupError(f"{directory} has none of the values")


def check_behaviour(pool):
    pool.create_cluster("--groups", 1)
    pool.stop_servers()
    disks = [FaultyDisk(f"disk-{index}") for index in FAULTY_SERVERS]
    directories = [move_target(pool, index, 0, disks[index].mount_point) for index in FAULTY_SERVERS]
    pool.start_servers()
    values = [make_values(index, VALUE_BYTES).tobytes() for index in range(VALUE_COUNT)]
    array = pool.open_run(timeout=10).open_array("array", create=True)
    for index, value in enumerate(values):
        array.write(index << 24, value)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    for index, (disk, directory) in enumerate(zip(disks, directories)):
        offset = find_device_offset(directory, (value[:32] for value in values[400 + 500 * index :]))
        if not IS_CONTROL:
            disk.set_faults(bad_start=offset, bad_end=offset + BAD_BYTES)
    pool.run_command("pool", "scrub", check=False, timeout=120)
    time.sleep(10)

    def verify_values():
        for index, value in enumerate(values):
            assert_true(bytes(array.read(index << 24, VALUE_BYTES).value) == value, f"value {index} is wrong")

    status = pool.run_command("status", check=False)
    summary = f"failed reads {[disk.count_failed_reads() for disk in disks]}; `status` prints {(status.stdout + status.stderr)[:300]!r}"
    retry_call(verify_values, f"{summary}; a read", timeout_seconds=30)
    return summary


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
