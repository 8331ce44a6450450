"""The units and the output format that the benchmarks share."""

import json
import os
from pathlib import Path

from harness.pool import Record

BENCH_DIRECTORY = Path(__file__).resolve().parent
MEBIBYTE = 1 << 20
GIBIBYTE = 1 << 30
# 16+2 coding sends 18 bytes for every 16.
CODING_OVERHEAD = 1.125


def print_result(result: Record) -> None:
    """Print one line of JSON, with four significant digits, and the load average against which to read its times."""
    text = json.dumps(result | {"load_average": round(os.getloadavg()[0], 1)})
    print(json.dumps(json.loads(text, parse_float=lambda number: float(f"{float(number):.4g}"))), flush=True)


def print_record(label: str, **fields: object) -> None:
    print_result({"result": label, **fields})
