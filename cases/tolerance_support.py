"""A seeded sequence of server faults and administration commands, in which every fault is one that `status` tolerates.

A seed fixes the choices, but not the timing. CASE_SEED and CASE_ROUND_COUNT override a case's values for longer runs.
"""

import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from typing import Any

from harness.servers import ServerProcesses
from support import (
    MIB,
    CaseFailure,
    LocalPool,
    assert_success,
    assert_true,
    choose_free_ports,
    describe_process,
    is_command_refusal,
    make_values,
    run_process,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

ACTION_COUNT = 6
CHECKPOINT_BYTES = 2 * MIB
# Enough keys to write to every group.
KEY_COUNT = 48
# A fault is skipped if `status` does not tolerate it within this time.
TOLERANCE_TIMEOUT_SECONDS = 7
CALL_TIMEOUT_SECONDS = 60


class FaultSequence:
    def __init__(self, pool: LocalPool, seed: int) -> None:
        self.pool, self.rng = pool, random.Random(seed)
        pool.server_count = self.rng.choice([5, 6, 7, 8, 10, 20])
        pool.create_cluster("--groups", self.rng.choice([1, 8, 8]))
        self.servers = ServerProcesses(pool).adopt_cluster()
        self.run = pool.open_run(timeout=CALL_TIMEOUT_SECONDS)
        self.paused_indexes: set[int] = set()
        self.removed_indexes: set[int] = set()
        self.events = [f"seed={seed} server_count={pool.server_count}"]
        self.step_count = 0

    def write_data(self) -> None:
        with assert_success("a write"):
            write_checkpoint(self.run, self.step_count, CHECKPOINT_BYTES)
            values = self.run.open_object(1)
            for key in range(KEY_COUNT):
                values.put(str(key), "step", str(self.step_count).encode())
        self.step_count += 1

    def verify_data(self) -> None:
        with assert_success("a read"):
            run = self.pool.open_run(timeout=CALL_TIMEOUT_SECONDS)
            for step in range(self.step_count):
                verify_checkpoint(run, step)
            steps = {int(run.open_object(1).get(str(key), "step").value.value) for key in range(KEY_COUNT)}
        assert_true(steps == {self.step_count - 1}, f"the values have steps {steps} after {self.step_count} writes")

    def wait_for_tolerance(self, failure_count: int) -> dict[str, Any]:
        """Return the first status that tolerates `failure_count`, or the last one within the timeout."""
        deadline = time.monotonic() + TOLERANCE_TIMEOUT_SECONDS
        while True:
            status: dict[str, Any] = self.servers.get_status()
            assert_true(status is not None, "`status` failed")
            if status["tolerated_failure_count"] >= failure_count or time.monotonic() > deadline:
                return status

    def choose_servers(self, status: dict[str, Any], count: int) -> list[int]:
        """Choose among the servers that answered. Half of the choices prefer voters."""
        indexes = [server["id"] for server in status["servers"] if server["storage"]]
        self.rng.shuffle(indexes)
        if self.rng.random() < 0.5:
            indexes.sort(key=lambda index: index not in status["service_voters"])
        return indexes[:count]

    def inject_fault(self, apply_fault: Callable[[int], None]) -> None:
        status = self.wait_for_tolerance(1)
        for index in self.choose_servers(status, min(1, status["tolerated_failure_count"])):
            self.events.append(f"{apply_fault.__name__} {index}")
            apply_fault(index)

    def kill_server(self, index: int) -> None:
        self.servers.stop_servers([index], signal.SIGKILL)
        self.paused_indexes.discard(index)

    def pause_server(self, index: int) -> None:
        self.servers.processes[index].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.servers.processes[index].pid, os.WSTOPPED)
        self.paused_indexes.add(index)

    def restart_server(self, index: int) -> None:
        self.kill_server(index)
        self.servers.start_servers([index])

    def erase_disk(self, index: int) -> None:
        self.kill_server(index)
        shutil.rmtree(self.servers.list_directories(index)[0])
        self.servers.start_servers([index])

    def restore_old_disk(self, index: int) -> None:
        directory = self.servers.list_directories(index)[0]
        self.kill_server(index)
        run_process("cp", "-a", "--sparse=always", directory, "backup", check=True)
        self.servers.start_servers([index])
        self.write_data()
        self.kill_server(index)
        shutil.rmtree(directory)
        shutil.move("backup", directory)
        self.servers.start_servers([index])

    def corrupt_fragments(self, index: int) -> None:
        """Damage the first checkpoint's data. A scrub follows, because `status` cannot count what nothing has found."""
        contents = make_values(0, CHECKPOINT_BYTES).tobytes()
        for path in self.servers.list_directories(index)[0].glob("segment-*"):
            with open(path, "r+b") as file:
                for offset in range(50_000, path.stat().st_size - 16, 100_000):
                    if any(pattern := os.pread(file.fileno(), 16, offset)) and pattern in contents:
                        os.pwrite(file.fileno(), bytes(16), offset)
                os.fsync(file.fileno())

        def scrub_server() -> bool:
            before = self.servers.get_status()
            result = self.pool.run_command("pool", "scrub", check=False)
            has_same_map = self.servers.get_status()["map_version"] == before["map_version"]
            return result.returncode == 0 and has_same_map and before["servers"][index]["storage"] is not None

        assert_true(wait_until(scrub_server, CALL_TIMEOUT_SECONDS), "no scrub succeeds")

    def run_pool_command(self, *arguments: object) -> bool:
        """Return whether the command was accepted."""
        result = self.pool.run_command("pool", *arguments, check=False)
        is_accepted: bool = result.returncode == 0
        assert_true(is_accepted or is_command_refusal(result), f"{arguments} has {describe_process(result)}")
        self.events.append(" ".join(map(str, arguments)) + ("" if is_accepted else " (refused)"))
        return is_accepted

    def drain_server(self) -> None:
        index = self.rng.randrange(self.pool.server_count)
        self.removed_indexes.add(index)
        self.run_pool_command("drain", index)

    def exclude_server(self) -> None:
        index = self.rng.choice([*self.removed_indexes, self.rng.randrange(self.pool.server_count)])
        self.removed_indexes.add(index)
        if self.run_pool_command("exclude", index):
            self.kill_server(index)

    def extend_pool(self) -> None:
        index, address = self.pool.server_count, f"127.0.0.{self.pool.server_count}:{choose_free_ports(1)[0]}"
        self.servers.get_server_directory(index).mkdir()
        shutil.copy(self.servers.get_server_directory(0) / "server.toml", self.servers.get_server_directory(index))
        self.servers.update_configuration(index, listen=address)
        assert_true(self.run_pool_command("extend", address), "the extension is refused")
        self.pool.server_count += 1
        self.servers.start_servers([index])

    def recover_servers(self) -> None:
        self.events.append("recover_servers")
        while self.paused_indexes:
            self.servers.processes[self.paused_indexes.pop()].send_signal(signal.SIGCONT)
        self.servers.start_servers(set(range(self.pool.server_count)) - set(self.servers.processes))
        if self.removed_indexes:
            assert_true(self.run_pool_command("reintegrate", *self.removed_indexes), "the reintegration is refused")
            self.removed_indexes.clear()

    def run_round(self) -> None:
        faults = [self.kill_server, self.kill_server, self.pause_server, self.restart_server, self.erase_disk]
        faults += [self.restore_old_disk, self.corrupt_fragments]
        commands = [self.drain_server, self.exclude_server, self.extend_pool, self.recover_servers]
        # A small subset reaches states, such as many down servers, that a uniform choice rarely does.
        faults, commands = (
            self.rng.sample(faults, self.rng.randint(1, 4)),
            self.rng.sample(commands, self.rng.randint(1, 4)),
        )
        self.write_data()
        for _ in range(ACTION_COUNT):
            if self.rng.random() < 0.3:
                self.write_data()
            if self.rng.random() < 0.6:
                self.inject_fault(self.rng.choice(faults))
            else:
                self.rng.choice(commands)()
        status = self.wait_for_tolerance(self.rng.choice([1, 2, 2]))
        indexes = self.choose_servers(status, status["tolerated_failure_count"])
        self.servers.stop_servers(indexes, signal.SIGKILL)
        self.events.append(f"tolerated kills {indexes} with voters {status['service_voters']}")
        self.verify_data()
        self.write_data()
        assert_true(not self.servers.list_exited_servers(), f"servers {self.servers.list_exited_servers()} exited")


def run_fault_sequence(pool: LocalPool, seed: int) -> str:
    sequence = FaultSequence(pool, int(os.environ.get("CASE_SEED", seed)))
    try:
        for round_index in range(int(os.environ.get("CASE_ROUND_COUNT", 1))):
            if round_index > 0:
                sequence.recover_servers()
            sequence.run_round()
    except CaseFailure as failure:
        raise CaseFailure(
            f"{sequence.events[0]}: {str(failure)[:300]}; after {', '.join(sequence.events[-10:])}"
        ) from failure
    return ", ".join(sequence.events)
