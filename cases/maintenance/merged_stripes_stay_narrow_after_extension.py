"""After an extension from 5 to 18 servers and `wait`, a 16+2 container must store at most 1.22 bytes per live byte.

The array was written in pieces of 16 KiB, which aggregation merged before the extension.

Promise: OB17. Kind: plain use and a documented procedure, no fault. CASE_CONTROL=1 writes the array in one piece.
"""

from replica_support import measure_stored_ratio
from support import IS_CONTROL, MIB, assert_true, make_values, run_case, wait_until

PIECE_BYTES = 16 << 10


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 1)
    array, data = pool.open_run().open_array("array", create=True), make_values(1, 32 * MIB).tobytes()
    piece_bytes = len(data) if IS_CONTROL else PIECE_BYTES
    for offset in range(0, len(data), piece_bytes):
        array.write(offset, data[offset : offset + piece_bytes])
    initial_ratio = measure_stored_ratio(pool)
    pool.run_command("cluster", "extend", "--dir", pool.directory, "--add", 13)
    is_widened = wait_until(lambda: measure_stored_ratio(pool, "--all-up") <= 1.22, 20)
    assert_true(array.read().value == data, "the array has wrong bytes")
    final_ratio = measure_stored_ratio(pool)
    description = f"stored bytes per live byte: {initial_ratio:.2f} before the extension, {final_ratio:.2f} after it"
    assert_true(is_widened, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
