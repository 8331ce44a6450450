"""An import must refuse a file that is changed and changed back meanwhile, or commit one state of it.

The file has the values (1, 0) or (0, 1) in two variables, which one write exchanges. A wrapper of the import's copy step
only selects the times. The writer restores the modification time. The control changes nothing.
Promises: NC1, NC2 (changing files are refused). Kind: two overlapping calls.
"""

import os
from pathlib import Path

from netcdf_change_support import check_import, create_file, exchange_values
from support import run_case


def check_behaviour(pool):
    path = Path("values.nc")
    create_file(path)
    status = path.stat()

    def change_file():
        contents = bytearray(path.read_bytes())
        exchange_values(contents)
        with path.open("r+b") as file:
            file.write(contents)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    return check_import(pool, path, change_file)


if __name__ == "__main__":
    run_case(check_behaviour)
