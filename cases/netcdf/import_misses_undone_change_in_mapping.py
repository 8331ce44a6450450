"""Like `import_misses_undone_change`, with a writer whose changes leave no trace in the file's times.

It writes through a mapping whose page is already dirty. The file is in shared memory, so that no writeback cleans the page.
Promises: NC1, NC2 (changing files are refused). Kind: two overlapping calls.
"""

import mmap
import tempfile
from pathlib import Path

from netcdf_change_support import check_import, create_file, exchange_values
from support import run_case


def check_behaviour(pool):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        create_file(path := Path(directory, "values.nc"))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
            exchange_values(contents)
            exchange_values(contents)
            return check_import(pool, path, lambda: exchange_values(contents))


if __name__ == "__main__":
    run_case(check_behaviour)
