"""Compiles programs against the installation of the C library that pkg-config finds."""

import shlex
from pathlib import Path

from harness.processes import run_command


def query_pkg_config(*arguments: str) -> str:
    return run_command("pkg-config", *arguments, "epochstore").strip()


def get_link_flags(*arguments: str) -> list[str]:
    """Return the flags that compile and link against the library, and against the packages in `arguments`."""
    flags = shlex.split(query_pkg_config("--cflags", "--libs", *arguments))
    return [*flags, f"-Wl,-rpath,{query_pkg_config('--variable=libdir')}"]


def compile_program(compiler: str | Path, source_name: str, source: str, *flags: object) -> Path:
    """Compile `source` in the working directory, and return the path of the program."""
    Path(source_name).write_text(source)
    program_path = Path(source_name).with_suffix("").absolute()
    run_command(compiler, "-o", program_path, source_name, *flags)
    return program_path


def compile_harness_source(source_name: str, output_name: str, *flags: str) -> Path:
    """Compile a C file of this package to the working directory, and return the path of the output."""
    output_path = Path(output_name).absolute()
    run_command("cc", "-o", output_path, Path(__file__).with_name(source_name), *flags)
    return output_path
