"""A text file's read that is repeated after `UnavailableError` must return the characters that it has not returned (OB11, FS2).

All servers are paused while a loop reads lines, and while `read(n)` and `readlines` read other files. The program then
repeats the call, as the error's description advises. The control pauses nothing.
"""

import contextlib

import epochstore
from epochstore.files import FileSystem
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, run_case

TEXT = "".join(f"{1_000_000 + index}.5\n" for index in range(20_000))


def read_with_outage(pool, read_part):
    parts = [read_part()]
    with (
        contextlib.nullcontext() if IS_CONTROL else pause_servers(pool),
        contextlib.suppress(epochstore.UnavailableError),
    ):
        while part := read_part():
            parts.append(part)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    return parts + list(iter(read_part, ""))


def check_behaviour(pool):
    FileSystem(pool.open_run()).pipe("values.txt", TEXT.encode())
    tree, wrong_parts = FileSystem(pool.open_run(timeout=2)), {}
    for name, mode, read_part in (
        ("readline", "r", lambda: file.readline()),
        ("read", "r", lambda: file.read(1000)),
        ("readlines", "r+", lambda: "".join(file.readlines(1000))),
    ):
        with tree.open("values.txt", mode) as file:
            parts = read_with_outage(pool, read_part)
        if "".join(parts) != TEXT:
            wrong_parts[name] = len(TEXT) - len("".join(parts)), [part[:9] for part in parts if part[:2] != "10"][:1]
    assert_equal(wrong_parts, {}, "the count of missing characters, and the start of the first wrong result")
    return "all loops returned the whole text"


if __name__ == "__main__":
    run_case(check_behaviour)
