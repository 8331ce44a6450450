"""Time the checkpoint and the verified restart of model-like decompositions. Prints one line of JSON per job.

A case is a name from CASES, or 'WORKLOAD OPTIONS;RESTART_OPTIONS;...' with the options of models/model_job.c. Each case
gets a new pool, whose servers restart before each read.
"""

import argparse

from bench.models.pool import add_pool_options, start_model_pool
from bench.results import print_result

CASES = {
    # Ranks of production size: 2.9 GB in 400 variables and 2,200 pieces with halos. Blocking gets, then started gets.
    "full-size": "columns -n 2 -e 192 -l 80 -p 8;-r 2;-r 2 -a 1;-r 3;-r 3 -a 1",
    # Readers that share fragments run at once, then one after another.
    "reader-skew": "columns -n 4 -v 200 -e 192 -l 80 -p 8;-r 9 -a 1;-r 9 -a 1 -c 1",
    # 96 patches of 128 KiB per reader.
    "patches": "patches -n 3 -v 40 -p 64 -e 32 -l 32;-r 2;-r 2 -a 1",
    "particles": "particles -n 64 -v 7 -e 128;-r 48",
    "curve-mesh": "curve-mesh -n 512 -v 10 -e 64 -c 32;-r 512;-r 384",
    "random-mesh": "random-mesh -n 512 -v 10 -e 64 -c 32;-r 512;-r 384",
    # The commit's merge: 7 shapes that are put in 8 slabs each, and 400 variables with their own decompositions.
    "columns-commit": "columns -n 8000 -f 0 -p 8 -c 256",
    "patches-commit": "patches -n 512 -v 400 -p 8 -d 400 -e 2 -l 2 -c 32",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    add_pool_options(parser)
    options = parser.parse_args()
    for name in options.cases:
        (workload, *write_options), *restarts = (part.split() for part in CASES.get(name, name).split(";"))
        with start_model_pool(options) as pool:
            for restart_options in [[], *restarts]:
                if restart_options:
                    pool.servers.restart_servers(down_count=0)
                figures = pool.measure_command(
                    pool.build_program("model_job"), *write_options, *restart_options, "model", workload
                )
                print_result({"case": name, "job": " ".join(restart_options) or "write"} | figures)
