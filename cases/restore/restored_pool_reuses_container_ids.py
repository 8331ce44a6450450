"""A credential must not reach another container after all servers were restored from an earlier copy.

The container `trial` and its credential are created after the copy. After the restoration, `production` gets the same id.
The control restarts without the restoration. No document describes a backup.
Promise: SE2. Kind: an operator's procedure.
"""

import shutil
from pathlib import Path

from support import IS_CONTROL, assert_true, run_case, run_python

READER_SOURCE = """
import epochstore, sys
for name in ("production", "trial"):
    try:
        print(bytes(epochstore.connect(sys.argv[1]).container(name).open_array("secret").read(0, 6).value))
    except epochstore.Error as error:
        print(error)
"""


def check_behaviour(pool):
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pool.run_command("container", "create", "trial")
    credential_path = pool.create_credential("trial")
    pool.stop_servers()
    for directory in [] if IS_CONTROL else pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    pool.start_servers()
    pool.run_command("container", "create", "production")
    Path("input").write_bytes(b"hidden")
    pool.run_command("put", "production/secret", "input")
    output = run_python("-c", READER_SOURCE, credential_path).stdout
    assert_true("hidden" not in output, f"the credential of `trial` reads `production`: {output}")
    return output


if __name__ == "__main__":
    run_case(check_behaviour)
