"""`lseek(SEEK_END)` returns a size that includes another host's synced writes and truncations (FS14: a file's end is current).

Two hosts take turns: each seeks to the end of an open file and writes a record, which is durable on return. The turns
never overlap. Meanwhile other processes on one host poll the file with `stat`. No record may be lost. Then the other
host alternately extends and truncates the file. After a truncation `lseek` may fail for up to 5 s, but must not return
another size. Control: nothing polls, and the seeking host truncates, because the mount's own periodic lookup of an open
file is a poll too.
Kind: plain use; the kernel discards a reply with attributes that an older reply has overtaken.
"""

import os
import time

from files_support import mount_container, run_in_background
from support import IS_CONTROL, CaseFailure, assert_true, run_case


def poll_status(stop_event, path):
    while not stop_event.is_set():
        os.stat(path)


def count_lost_records(descriptors, path):
    records, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        descriptor = descriptors[len(records) % 2]
        records.append(b"record %8d\n" % len(records))
        os.lseek(descriptor, 0, os.SEEK_END)
        os.write(descriptor, records[-1])
    return len(set(records) - set(path.read_bytes().splitlines(keepends=True))), len(records)


def seek_end(descriptor):
    deadline = time.monotonic() + 5
    while True:
        try:
            return os.lseek(descriptor, 0, os.SEEK_END)
        except OSError as error:
            if time.monotonic() > deadline:
                raise CaseFailure(f"lseek failed for 5 s after a truncation: {error}") from error


def count_stale_sizes(seeking_descriptor, truncating_descriptor):
    stale_count, truncation_count, deadline = 0, 0, time.monotonic() + 45
    while time.monotonic() < deadline:
        truncation_count += 1
        os.ftruncate(truncating_descriptor, 1_000_000 + truncation_count)
        seek_end(seeking_descriptor)
        os.ftruncate(truncating_descriptor, truncation_count)
        stale_count += seek_end(seeking_descriptor) != truncation_count
    return stale_count, truncation_count


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "data").touch()
        descriptors = [os.open(mount / "data", os.O_WRONLY) for mount in (first, second)]
        with run_in_background(poll_status, [(first / "data",)] * (0 if IS_CONTROL else 4)):
            lost_count, record_count = count_lost_records(descriptors, second / "data")
        with run_in_background(poll_status, [(first / "data",)] * (0 if IS_CONTROL else 8)):
            stale_count, truncation_count = count_stale_sizes(descriptors[0], descriptors[0 if IS_CONTROL else 1])
        for descriptor in descriptors:
            os.close(descriptor)
    detail = (
        f"{lost_count} of {record_count} durable records were overwritten, and lseek returned a stale size after "
        f"{stale_count} of {truncation_count} truncations"
    )
    assert_true(lost_count == stale_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
