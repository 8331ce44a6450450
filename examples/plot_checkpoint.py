#!/usr/bin/env python3
"""Plot `temperature` from an older checkpoint of the stencil model, while the model keeps running.

    EPOCHSTORE_POOL=pool.toml examples/plot_checkpoint.py --output temperature.png

The open dataset keeps its checkpoint from the run's retention, and the model never waits for it.
"""

import argparse
import sys

import xarray
from matplotlib.figure import Figure

import epochstore


def open_older_checkpoint(run: epochstore.Run) -> epochstore.Checkpoint:
    """Open the checkpoint before the latest one, or the latest if the run keeps no other."""
    for info in [info for info in run.list_checkpoints() if info.is_complete][-2:-1]:
        try:
            return run.open_checkpoint(id=info.id)
        except epochstore.NotFoundError:
            print(f"retention has just removed step {info.step}; using the latest checkpoint", file=sys.stderr)
    return run.open_checkpoint()


def plot_temperature(checkpoint: epochstore.Checkpoint, output_path: str) -> None:
    """Plot a 2-D field, or the middle level of a 3-D one. Only that level is read."""
    with xarray.open_dataset(checkpoint, engine="epochstore") as dataset:  # type: ignore[arg-type]
        field = dataset["temperature"]
        level = field.isel({dim: field.sizes[dim] // 2 for dim in field.dims[:-2]})
        figure = Figure()
        axes = figure.subplots()
        level.plot.imshow(ax=axes)
        axes.set_title(f"step {checkpoint.step}")
        figure.savefig(output_path)
        print(f"step {checkpoint.step}: mean temperature {float(level.mean()):.6g}, plotted in {output_path}")


def main() -> None:
    parser = argparse.ArgumentParser(description="Plot an older checkpoint of the stencil model.")
    parser.add_argument("--pool", help="the pool file (default: $EPOCHSTORE_POOL)")
    parser.add_argument("--container", default="stencil")
    parser.add_argument("--step", type=int, help="default: the checkpoint before the latest")
    parser.add_argument("--output", default="temperature.png")
    arguments = parser.parse_args()
    try:
        run = epochstore.connect(arguments.pool).container(arguments.container)
        checkpoint = open_older_checkpoint(run) if arguments.step is None else run.open_checkpoint(arguments.step)
        with checkpoint:
            plot_temperature(checkpoint, arguments.output)
    except epochstore.Error as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
