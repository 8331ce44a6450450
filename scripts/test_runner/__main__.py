"""Build everything, and then run the linters, the test suites and the fault cases from one queue."""

import fnmatch
import math
import sys

from .cases import CASES_DIRECTORY, find_cases, list_case_jobs
from .execution import list_cores
from .job import ROOT_DIRECTORY
from .session import Session, create_parser
from .suites import BUILD_NAMES, create_build_job, list_suite_jobs

CORES_PER_BUILD = 2


def main() -> int:
    parser = create_parser(__doc__)
    parser.prog = "scripts/test"
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="JOB", help="a job's name, or a glob pattern")
    arguments = parser.parse_args()
    jobs = list_suite_jobs() + list_case_jobs(find_cases(CASES_DIRECTORY), str(ROOT_DIRECTORY / ".venv/bin/python"))
    jobs = [job for job in jobs if any(fnmatch.fnmatch(job.name, pattern) for pattern in arguments.patterns)]
    if not jobs:
        parser.error(f"no job matches {arguments.patterns}")
    session = Session()
    build_count = math.ceil(len(list_cores()) / CORES_PER_BUILD)
    session.run_phase("builds", [create_build_job(name) for name in BUILD_NAMES], build_count)
    session.run_phase("installation", [create_build_job("install-product", "build-product")], 1)
    session.run_phase("tests", jobs, arguments.jobs)
    if arguments.update_costs:
        session.store_costs()
    return session.print_report()


sys.exit(main())
