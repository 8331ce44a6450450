"""Makes a leader's comparison of its holders with the index long enough for a case to act during it."""

from concurrent.futures import ThreadPoolExecutor

import epochstore

CONTAINER_COUNT, VALUE_BYTES = 500, 20_000


def prolong_comparisons() -> None:
    """Delay the comparison of the existing containers. A leader starts with the newest, and needs a round trip for each."""
    client = epochstore.connect()

    def store_stripe(index: int) -> None:
        client.container(f"padding-{index}", create=True).open_object(1).put("dkey", "akey", bytes(VALUE_BYTES))

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(store_stripe, range(CONTAINER_COUNT)))
