"""After a rollback, a mount lists and opens the files of a directory that it had removed (FS10).

An idle process has the directory as its working directory, like the shell from which `rm -r` was run. Other processes
then use the absolute path. Control: no process is in the directory.
Kind: plain use; the kernel keeps the inode, and has marked it as dead.
"""

import os
import shutil
import subprocess
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "output").mkdir()
        (first / "output/state").write_bytes(b"values")
        pool.run_command("snapshot", "create", "run", "before")
        shell = subprocess.Popen(["sleep", "100"], cwd="/" if IS_CONTROL else first / "output")
        try:
            shutil.rmtree(first / "output")
            pool.run_command("snapshot", "rollback", "run", "before")
            time.sleep(4)
            assert_equal(os.listdir(second / "output"), ["state"], "unexpected listing on the other host")
            assert_equal(os.listdir(first.path), ["output"], "listing of the root 4 s after the rollback")
            observed = (os.listdir(first / "output"), (first / "output/state").exists())
            assert_equal(observed, (["state"], True), "(listing, existence of the file) 4 s after the rollback")
        finally:
            shell.kill()
            shell.wait()
    return "the restored directory has its file"


if __name__ == "__main__":
    run_case(check_behaviour)
