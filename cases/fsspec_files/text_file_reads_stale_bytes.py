"""A text file must return the new line after an overwrite. It returns the buffered one, like the built-in `open`.

The control opens both as unbuffered binary files, which must return the new line (FS2).
"""

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def read_overwritten_line(open_file):
    with open_file("state", "wb") as writer:
        writer.write(b"header\nold\n")
    with open_file("state", "rb", buffering=0) if IS_CONTROL else open_file("state", "r") as file:
        file.readline()
        with open_file("state", "r+b") as writer:
            writer.write(b"header\nnew\n")
        return file.readline()


def check_behaviour(pool):
    line, local_line = map(read_overwritten_line, [FileSystem(pool.open_run()).open, open])
    assert_equal(line, b"new\n" if IS_CONTROL else "new\n", f"second line (in a local file: {local_line!r})")
    return "the file returns the new line"


if __name__ == "__main__":
    run_case(check_behaviour)
