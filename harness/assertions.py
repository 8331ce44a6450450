"""The error of a failed step, and polling for a condition."""

import time
from collections.abc import Callable


class HarnessError(Exception):
    """The observed behaviour differs from the expected behaviour.

    It derives from no built-in error, so that a test which accepts one of those does not accept it.
    """


def assert_true(condition: object, message: str) -> None:
    if not condition:
        raise HarnessError(message)


def wait_until(predicate: Callable[[], object], timeout_seconds: float, poll_seconds: float = 0.2) -> bool:
    """Return whether `predicate` became true within the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(poll_seconds)
    return True
