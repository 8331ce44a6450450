"""After an O_APPEND write, the descriptor's position is the end of that write (FS6, FS13; POSIX write()).

Two hosts take turns to append a record, and note its offset from `tell()` for an index. The turns never overlap, and the
documented POSIX differences do not include this one. Control: both writers use one mount.
Kind: plain use; the kernel computes the position from its own size.
"""

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        files = [open(mount / "log", "ab", buffering=0) for mount in (first, first if IS_CONTROL else second)]
        offsets = {}
        for index in range(20):
            record, file = b"record %2d\n" % index, files[index % 2]
            file.write(record)
            offsets[record] = file.tell() - len(record)
        for file in files:
            file.close()
        contents = (first / "log").read_bytes()
    assert_true(contents == b"".join(offsets), "unexpected contents")
    wrong_count = sum(not contents.startswith(record, offset) for record, offset in offsets.items())
    detail = f"{wrong_count} of {len(offsets)} positions after an append are not the end of that append"
    assert_true(wrong_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
