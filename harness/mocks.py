"""Faults of the clock, the resolver and reads, which mocks.c injects into one process."""

import os

from harness.compilers import compile_harness_source


def build_mock_environment(**variables: object) -> dict[str, str]:
    """Return an environment that preloads the mocks. `variables` enables them:

    MOCK_CLOCK_OFFSET_SECONDS is added to CLOCK_REALTIME.
    MOCK_RESOLVER_DELAY_FILE: while this file exists, getaddrinfo succeeds after 5.01 s.
    MOCK_READ_ERROR_OFFSET: each pread at or above this file offset fails with EIO.
    """
    variables["LD_PRELOAD"] = compile_harness_source("mocks.c", "mocks.so", "-shared", "-fPIC", "-ldl")
    return os.environ | {name: str(value) for name, value in variables.items()}
