"""A rolling restart must fail no attempt, and no restart may fail a copied reader, a snapshot or an issued epoch.

The reader's checkpoint is deleted, so only its lease keeps it.
Promises: CK1, B2. Kind: a rolling restart, then kills of the whole pool. CASE_CONTROL=1 restarts no server.
"""

import pickle

from restored_pool_drops_finished_rank_flush import RANK_SOURCE

from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_python

READER_SOURCE = "import pickle, sys; print(pickle.loads(bytes.fromhex(sys.argv[1]))['field'][:, 0].tolist())"


def check_behaviour(pool: LocalPool) -> str:
    indexes = range(0 if IS_CONTROL else pool.server_count)
    run = pool.open_run()
    with run.begin_checkpoint(1) as attempt:
        attempt.define("field", (2, 1024), "u8")[1] = 2
        run_python("-c", RANK_SOURCE, pickle.dumps(attempt).hex(), check=True)
        for index in indexes:
            pool.kill_server(index)
            pool.start_servers()
    checkpoint = run.open_checkpoint()
    run.delete_checkpoint(step=1)
    pool.run_command("container", "create", "values", "--history-window", 3600)
    container = pool.open_run("values")
    values, epochs = container.open_object(1), []
    for restart_index in range(2):
        epochs.append(values.put("dkey", "akey", bytes([restart_index])))
        container.create_snapshot(str(restart_index))
        for index in indexes:
            pool.kill_server(index)
        pool.start_servers()
        rows = run_python("-c", READER_SOURCE, pickle.dumps(checkpoint).hex(), check=True).stdout
        assert_equal(rows, "[1, 2]\n", "the rows of the copied reader")
        for write_index, epoch in enumerate(epochs):
            for position in ({"epoch": epoch}, {"snapshot": str(write_index)}):
                assert_equal(values.get("dkey", "akey", **position).value.value, bytes([write_index]), f"{position=}")
    return "the attempt commits, and all reads succeed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
