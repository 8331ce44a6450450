"""Converts a model's fields to the file that ranks/values.c maps. README.md describes the input."""

from __future__ import annotations

import json
import shutil
import struct
from pathlib import Path

ELEMENT_BYTES = 4
# The counts of times, fields, levels, rows and columns.
HEADER = struct.Struct("<5q")


def write_fields(input_directory: Path, output_path: Path) -> None:
    """Write each float32 volume of each time below `input_directory`, cropped to their common shape.

    If that path is an archive, it is first unpacked beside `output_path`.
    """
    if input_directory.is_file():
        archive_path, input_directory = input_directory, output_path.with_suffix(".unpacked")
        shutil.unpack_archive(archive_path, input_directory)
    index_paths = sorted(input_directory.rglob("index.json"))
    variables = json.loads(index_paths[0].read_text())["variables"] if index_paths else []
    volumes = [variable for variable in variables if len(variable["shape"]) == 3 and variable["type"] == "float32"]
    if not volumes:
        raise RuntimeError(f"no index.json below {input_directory} lists a float32 variable with 3 dimensions")
    level_count, row_count, column_count = map(min, zip(*(volume["shape"] for volume in volumes), strict=True))
    with output_path.open("wb") as output:
        output.write(HEADER.pack(len(index_paths), len(volumes), level_count, row_count, column_count))
        for index_path in index_paths:
            for volume in volumes:
                contents = (index_path.parent / volume["file"]).read_bytes()
                for level in range(level_count):
                    for row in range(row_count):
                        offset = (level * volume["shape"][1] + row) * volume["shape"][2] * ELEMENT_BYTES
                        output.write(contents[offset : offset + column_count * ELEMENT_BYTES])
