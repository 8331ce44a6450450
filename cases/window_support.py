"""The pool of the cases about `pool maintain`."""

from rack_support import CHECKPOINT_BYTES, RackPool, wait_for_status
from support import assert_equal, assert_success, assert_true, verify_checkpoint, write_checkpoint

# Longer than the delay after which a server of these pools is rebuilt.
STOP_SECONDS = 7


class WindowPool(RackPool):
    def create_racks(self, rack_count, rack_size):
        """Create a pool with one group per server, and a checkpoint in the run `stored` that has stripes in all."""
        server_count = rack_count * rack_size
        self.create_pool([index // rack_size for index in range(server_count)], "--groups", server_count)
        self.write_chunks(server_count)
        write_checkpoint(self.pool.open_run("stored"), 1, 4 * CHECKPOINT_BYTES)
        self.run_command("wait", "--all-up", "--timeout", 120)
        return self

    def list_servers(self, rack):
        return [index for index, other in enumerate(self.racks) if other == rack]

    def find_leader_rack(self):
        status = wait_for_status(self.pool, lambda status: status["service_leader"] is not None)
        return self.racks[status["service_leader"]]

    def begin_maintenance(self, rack, duration="1h"):
        """Run the command, and check that the rack has no role when it returns."""
        self.run_command("pool", "maintain", f"rack{rack}", "--for", duration)
        status, servers = self.pool.get_status(), self.list_servers(rack)
        assert_equal(status["maintenance"]["servers"], servers, "the servers in maintenance")
        leaders = [index for index in servers if status["servers"][index]["led_group_count"]]
        voters = [index for index in servers if index in status["service_voters"]]
        assert_true(not leaders and not voters, f"rack{rack} has the group leaders {leaders} and the voters {voters}")

    def wait_until_stopped(self, rack):
        """Return the status once the whole rack is down, and every group has reported since."""
        return wait_for_status(
            self.pool,
            lambda status: (
                (status["maintenance"] or {}).get("stopped_servers") == self.list_servers(rack)
                and status["service_leader"] is not None
                and status["stale_server_count"] + status["unserved_group_count"] + status["unverified_holder_count"]
                == 0
            ),
        )

    def verify_stored_data(self):
        with assert_success("reading the stored data"):
            verify_checkpoint(self.pool.open_run("stored"), 1)
            self.verify_chunks(len(self.racks))
