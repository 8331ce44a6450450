"""`scripts/install-native` installs the alert rules, and a systemd unit that starts the server of its prefix.

The prefix has characters that are special to systemd or to the shell. A mock of Cargo stands for the build.
Promises: OP30. Kind: a documented procedure.
"""

import os
import shutil
from pathlib import Path

from support import assert_equal, assert_true, run_case, run_process

REPOSITORY = Path(__file__).resolve().parents[2]


def check_behaviour(pool):
    prefix, build_directory = Path("a b&%i$x").absolute(), Path("build").absolute()
    (build_directory / "release").mkdir(parents=True)
    for name in ["cargo", "epochstore-server", "libepochstore_ffi.so"]:
        (build_directory / "release" / name).write_text("#!/bin/sh\necho epochstore-ffi@1.0.0\n")
        (build_directory / "release" / name).chmod(0o755)
    # The script renames the symbols of the static library, so that must be a valid archive.
    Path("mock.c").write_text("int mock_symbol;\n")
    run_process("cc", "-c", "mock.c", check=True)
    run_process("ar", "rc", build_directory / "release/libepochstore_ffi.a", "mock.o", check=True)
    variables = {"PREFIX": str(prefix), "PROFILE": "release", "CARGO_TARGET_DIR": str(build_directory), "MPICC": "none"}
    variables["PATH"] = f"{build_directory / 'release'}:{os.environ['PATH']}"
    run_process(REPOSITORY / "scripts/install-native", check=True, env=os.environ | variables)

    rules = (prefix / "share/epochstore/alerts.yml").read_text()
    assert_equal(rules, (REPOSITORY / "deploy/alerts.yml").read_text(), "the alert rules")
    unit_path = prefix / "lib/systemd/system/epochstore.service"
    command = f'ExecStart="{str(prefix).replace("%", "%%")}/bin/epochstore-server" --config '
    assert_true(command in unit_path.read_text(), f"the unit lacks {command!r}")
    if shutil.which("systemd-analyze"):
        run_process("systemd-analyze", "verify", shutil.copy(unit_path, build_directory), check=True)
    return "both are installed"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
