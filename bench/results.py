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


def round_number(text: str) -> float:
    """Keep three decimals, and at least four significant digits."""
    number = float(text)
    return round(number, 3) if abs(number) >= 1 else float(f"{number:.4g}")


def print_result(result: Record) -> None:
    """Print one line of JSON, with the load average against which to read its times."""
    text = json.dumps(result | {"load_average": round(os.getloadavg()[0], 1)})
    print(json.dumps(json.loads(text, parse_float=round_number)), flush=True)


def print_record(label: str, **fields: object) -> None:
    print_result({"result": label, **fields})
