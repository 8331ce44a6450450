"""An acknowledged AIO write is stored, also if it continues a `write` that returned a short count (FS13, B1).

The buffer of an 8 MiB `pwrite` maps a local file, which is truncated while the call waits for paused servers. So the
kernel ends the call early. The thread then writes other bytes at the next offset through AIO. Control: it writes those
bytes with `pwrite`.
Kind: a source that becomes unreadable during a call; the mount has committed the whole call, and takes the AIO write
for its rest.
"""

import mmap
import os
import signal
import threading

from files_support import AsynchronousIo, get_address, mount_container
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

CALL_BYTES, READABLE_BYTES, RECORD_BYTES = 8 * MIB, 2 * MIB, 4096


def write_short(pool, descriptor):
    """Return the result of a `pwrite` whose buffer loses its end during the call."""
    with open("source", "w+b", buffering=0) as source:
        source.write(b"a" * CALL_BYTES)

        def truncate_source():
            source.truncate(READABLE_BYTES)
            for index in range(pool.server_count):
                pool.signal_server(index, signal.SIGCONT)

        for index in range(pool.server_count):
            pool.signal_server(index, signal.SIGSTOP)
        timer = threading.Timer(0.8, truncate_source)
        timer.start()
        try:
            return os.pwrite(descriptor, mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ), 0)
        finally:
            timer.join()


def check_behaviour(pool):
    record, context = bytearray(b"b" * RECORD_BYTES), AsynchronousIo()
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        descriptor = os.open(first / "data", os.O_WRONLY | os.O_CREAT)
        # With the size set first, an unidentified write has no reason to fail (FS20).
        os.ftruncate(descriptor, 2 * CALL_BYTES)
        offset = write_short(pool, descriptor)
        if IS_CONTROL:
            result = os.pwrite(descriptor, record, offset)
        else:
            result = context.run_request(context.WRITE, descriptor, get_address(record), RECORD_BYTES, offset)
        assert_equal(result, RECORD_BYTES, "result of the second write")
        os.fsync(descriptor)
        os.close(descriptor)
        stored = (second / "data").read_bytes()[offset : offset + RECORD_BYTES]
    detail = f"pwrite returned {offset} of {CALL_BYTES}; of the next write's {RECORD_BYTES} acknowledged bytes, {stored.count(b'b')} are stored"
    assert_true(stored == record, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
