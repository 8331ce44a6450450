"""A directory's modification time changes with each new name, as in c6b619c (FS14: its `stat` is at most 2 s old).

A host with a slow link creates a file. Meanwhile another creates one, and reads the directory's time and then its listing,
as Python's import system and Git do for their caches. If the first name appears later, the time must change.
Control: the first creation returns before the second. Kind: latency; `strace` delays each `sendmsg` of one client by 0.1 s.
"""

import subprocess
import sys
import time

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, assert_true, run_case

CREATOR_SOURCE = """
import sys
from epochstore.files import FileSystem
tree = FileSystem("run")
for line in sys.stdin:
    tree.open(line.strip(), "xb").close()
    print(flush=True)
"""


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    prefix = "strace -f --seccomp-bpf -o /dev/null -e trace=sendmsg -e inject=sendmsg:delay_enter=100000".split()
    command = [*prefix, sys.executable, "-c", CREATOR_SOURCE]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as creator:
        for index in range(20):
            tree.mkdir(directory := f"directory-{index}")
            print(f"{directory}/first", file=creator.stdin, flush=True)
            reply = creator.stdout.readline() if IS_CONTROL else time.sleep(0.04 * index)
            tree.open(f"{directory}/second", "xb").close()
            observed_time, names = tree.info(directory)["mtime"], tree.ls(directory, detail=False)
            assert_equal(reply or creator.stdout.readline(), "\n", "unexpected reply of the creator")
            is_detectable = len(names) == 2 or tree.info(directory)["mtime"] != observed_time
            assert_true(is_detectable, f"{directory} gained a name, and its mtime is unchanged")
    return "each new name has changed the time"


if __name__ == "__main__":
    run_case(check_behaviour)
