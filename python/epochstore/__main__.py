"""`python -m epochstore`: imports and exports NetCDF files."""

from __future__ import annotations

import argparse
import re
import sys
from collections.abc import Sequence

import epochstore


def parse_part(text: str) -> tuple[int, int]:
    """Return the index and the count of `INDEX/COUNT`."""
    if not (match := re.fullmatch("([0-9]+)/([0-9]+)", text)):
        raise argparse.ArgumentTypeError(f"{text!r} is not INDEX/COUNT, such as 0/8")
    return int(match[1]), int(match[2])


def build_parser() -> argparse.ArgumentParser:
    """Return the parser of the command line."""
    parser = argparse.ArgumentParser(prog="python -m epochstore", description="Import and export NetCDF files.")
    commands = parser.add_subparsers(dest="command", required=True)

    importer = commands.add_parser("import-netcdf", help="write a file as a checkpoint, and print the checkpoint's id")
    importer.add_argument("file")
    importer.add_argument("container", help="created if it is missing")
    importer.add_argument("--take-over", action="store_true", help="import into another job's run, and fence that job")
    importer.add_argument("--step", type=int, help="the checkpoint's step (default: the exported step, or else 0)")

    exporter = commands.add_parser("export-netcdf", help="write a checkpoint as a file")
    exporter.add_argument("container")
    exporter.add_argument("file")
    selector = exporter.add_mutually_exclusive_group()
    selector.add_argument("--step", type=int, help="the checkpoint's step (default: the latest checkpoint)")
    selector.add_argument("--id", type=int, help="the checkpoint's id")
    exporter.add_argument("--overwrite", action="store_true", help="replace an existing file")
    exporter.add_argument(
        "--variables", nargs="+", action="extend", metavar="NAME", help="the variables to write (default: all)"
    )
    exporter.add_argument("--cdf5", action="store_true", help="write the CDF-5 format, whose export can resume")
    exporter.add_argument(
        "--part", type=parse_part, metavar="I/N", help="write share I of N of a CDF-5 file; needs --step or --id"
    )

    for command in (importer, exporter):
        command.add_argument("--workers", type=int, help="blocks copied in parallel (default: one per core, up to 8)")
    for command in (parser, importer, exporter):
        command.add_argument("--pool", default=argparse.SUPPRESS, help="the pool file (default: $EPOCHSTORE_POOL)")
    return parser


def run_export(pool: epochstore.Pool, arguments: argparse.Namespace) -> None:
    """Run `export-netcdf`."""
    from epochstore._cdf5_selection import is_exported
    from epochstore.netcdf import export_cdf5, export_netcdf

    if arguments.part and arguments.step is None and arguments.id is None:
        raise epochstore.InvalidArgumentError("--part needs --step or --id, because the latest checkpoint can change")
    options = {"variables": arguments.variables, "overwrite": arguments.overwrite, "worker_count": arguments.workers}
    run = pool.container(arguments.container)
    try:
        checkpoint = run.open_checkpoint(arguments.step, id=arguments.id)
    except epochstore.NotFoundError:
        # A step may have been repeated since the export, and only several parts require that it is not.
        has_several_parts = arguments.part is not None and arguments.part[1] > 1
        has_identity = has_several_parts or ((arguments.cdf5 or arguments.part) and arguments.id is not None)
        if not (has_identity and is_exported(arguments.file, run, arguments.step, arguments.id, arguments.variables)):
            raise
        print(f"{arguments.file} is complete")
        return
    with checkpoint:
        if not (arguments.cdf5 or arguments.part):
            export_netcdf(checkpoint, arguments.file, **options)
        elif (state := export_cdf5(checkpoint, arguments.file, part=arguments.part, **options)).is_complete:
            print(f"{arguments.file} is complete")
        else:
            print(f"other parts have yet to write {state.missing_segment_count} of {state.segment_count} segments")


def main(argv: Sequence[str] | None = None) -> int:
    """Run a command, and return the exit status."""
    arguments = build_parser().parse_args(argv)
    try:
        from epochstore.netcdf import import_netcdf

        pool = epochstore.connect(getattr(arguments, "pool", None))
        if arguments.command == "import-netcdf":
            run = pool.container(arguments.container, create=True)
            info = import_netcdf(
                arguments.file, run, arguments.step, worker_count=arguments.workers, take_over=arguments.take_over
            )
            print(info.id)
        else:
            run_export(pool, arguments)
    except ModuleNotFoundError as error:
        print(f"error: {error}; install the package with its extra `netcdf`", file=sys.stderr)
        return 1
    except (epochstore.Error, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print("error: interrupted", file=sys.stderr)
        return 130
    return 0


if __name__ == "__main__":
    sys.exit(main())
