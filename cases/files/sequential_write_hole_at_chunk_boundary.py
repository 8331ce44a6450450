"""Readers must see a prefix of a handle's sequential records, also if the writer updates a header after each record.

The writer appends records of one chunk each and rewrites a counter at offset 0 in between, as NetCDF and log formats do.
A second connection reads the records up to the file's size. The control leaves the header updates out.
Promise: FS5 (of its sequential writes, readers see a prefix, also after a crash). Kind: plain use.
"""

import threading
import time

from files_support import FILE_CREATE, FILE_WRITE, CFileSystem
from support import IS_CONTROL, assert_true, run_case

RECORD_BYTES, RECORD_COUNT, FILE_COUNT = 64 << 10, 32, 100


def check_behaviour(pool):
    pool.open_run()
    writer_tree, reader_tree = CFileSystem(), CFileSystem()

    def write_records(file):
        for index in range(RECORD_COUNT):
            writer_tree.write_file(file, index * RECORD_BYTES, b"r" * RECORD_BYTES)
            if not IS_CONTROL:
                writer_tree.write_file(file, 0, b"%08d" % index)
        writer_tree.close_file(file)

    for file_index in range(FILE_COUNT):
        file = writer_tree.open_file(f"log-{file_index}", FILE_WRITE | FILE_CREATE, RECORD_BYTES)
        reader_file = reader_tree.open_file(f"log-{file_index}")
        writer = threading.Thread(target=write_records, args=[file])
        writer.start()
        while writer.is_alive():
            reader_tree.sync_file(reader_file)
            data = reader_tree.read_file(reader_file, 0, RECORD_COUNT * RECORD_BYTES)
            holes = [offset // RECORD_BYTES for offset in range(0, len(data), RECORD_BYTES) if data[offset] == 0]
            assert_true(
                not holes,
                f"file {file_index}: one read returned {len(data) // RECORD_BYTES} records, of which {holes} are zeros",
            )
            time.sleep(0.0002)
        reader_tree.close_file(reader_file)
    return f"no hole in {FILE_COUNT} files"


if __name__ == "__main__":
    run_case(check_behaviour)
