"""Power loss of all servers under load, with torn blocks and lost directory entries."""

import os
import random
import time
from collections import Counter

from harness.block_devices import FaultyDisk, cut_power
from harness.data_directories import move_target
from harness.directory_entries import DirectoryRecorder
from load_support import WORKLOAD_TYPES, HashedCheckpoints, LoadProcess
from support import IS_CONTROL, LocalPool


class PowerLossPool:
    """Creates the cluster of `pool` on a `FaultyDisk` per server, and leaves it stopped. `CASE_SEED` replaces `seed`."""

    def __init__(self, pool: LocalPool, seed: int) -> None:
        self.pool, self.seed = pool, int(os.environ.get("CASE_SEED", seed))
        self.generator = random.Random(self.seed)
        self.counts_by_name: dict[str, Counter[str]] = {}
        self.recorder = DirectoryRecorder()
        self.environment = self.recorder.environment
        pool.create_cluster("--groups", 12)
        pool.stop_servers()
        self.disks = [
            FaultyDisk(f"disk-{index}", size_mib=512, seed=self.generator.getrandbits(31))
            for index in range(pool.server_count)
        ]
        self.directories = [move_target(pool, index, 0, disk.mount_point) for index, disk in enumerate(self.disks)]
        for directory in self.directories:
            self.recorder.record_tree(directory)

    def start_servers(self, *arguments: object) -> None:
        self.pool.start_servers(*arguments, env=self.environment)

    def cut_power_under_load(self) -> None:
        """Add the acknowledgments of a new load to `counts_by_name`. The control stops the servers normally."""
        self.pool.run_command("wait", "--all-up", "--timeout", 120)
        for disk in self.disks:
            disk.set_faults(flush_delay_microseconds=self.generator.randrange(1000, 5000))
        name = f"seed-{self.seed}-round-{len(self.counts_by_name)}"
        load = LoadProcess(name, (*WORKLOAD_TYPES, HashedCheckpoints))
        load.wait_for_acknowledgments(self.generator.randrange(4, 10))
        time.sleep(self.generator.random() / 2)
        if IS_CONTROL:
            self.pool.stop_servers()
        else:
            cut_power(self.pool, self.disks)
            for directory in self.directories:
                self.recorder.revert_entries(directory)
        self.counts_by_name[name] = load.kill_process()

    def describe_rounds(self) -> str:
        operation_count = sum(counts.total() for counts in self.counts_by_name.values())
        return f"seed={self.seed} operation_count={operation_count} reverted_entry_count={self.recorder.reverted_entry_count}"
