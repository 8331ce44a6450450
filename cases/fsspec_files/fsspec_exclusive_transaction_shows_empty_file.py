"""A file that an fsspec transaction creates with the mode "x" must appear with its contents, never empty.

Another connection polls for each file. The control uses the mode "w".
Promises: PY14, FS7; a transaction's file "gets its name at the commit". Kind: plain use.
"""

import contextlib
import threading

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

FILE_COUNT = 30


def write_file(tree, path):
    with tree.transaction, tree.open(path, "wb" if IS_CONTROL else "xb") as file:
        file.write(b"data")


def check_behaviour(pool):
    writer_tree, reader_tree, sizes = FileSystem(pool.open_run()), FileSystem(pool.open_run()), []
    for index in range(FILE_COUNT):
        writer = threading.Thread(target=write_file, args=[writer_tree, f"result-{index}"])
        writer.start()
        while len(sizes) == index:
            with contextlib.suppress(FileNotFoundError):
                sizes.append(reader_tree.size(f"result-{index}"))
        writer.join()
    assert_true(0 not in sizes, f"{sizes.count(0)} of {FILE_COUNT} files were empty when they appeared")
    return "every file has appeared with its contents"


if __name__ == "__main__":
    run_case(check_behaviour)
