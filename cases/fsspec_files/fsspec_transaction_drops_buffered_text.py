"""A text file that is still open at the end of an fsspec transaction must keep its bytes, or a call must fail.

The file replaces an existing one, and is closed right after the transaction. A local file system keeps all bytes.
The control closes it inside the transaction. Promises: FS1 (close makes writes durable or reports a failure), PY14.
Kind: plain use. The commit closes the raw file below its wrapper, which then counts as closed and discards its buffer.
"""

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, assert_true, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("settings", b"old text")
    try:
        with tree.transaction:
            file = tree.open("settings", "w")
            file.write("new text")
            if IS_CONTROL:
                file.close()
        file.close()
    except (epochstore.InvalidArgumentError, ValueError) as error:
        assert_true(tree.cat_file("settings") == b"old text", f"the old file is lost although a call raised {error!r}")
        return "the transaction is refused"
    assert_equal(tree.cat_file("settings"), b"new text", "contents after the commit and the close have succeeded")
    return "the file has all bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
