"""The data of the cases about three parities: one item of each kind that a container stores differently."""

import numpy

import epochstore
from support import MIB, assert_equal, assert_true, make_values, verify_checkpoint, write_checkpoint

# Inline in the index, four copies, a narrow stripe, and a full one.
ITEM_SIZES = (1000, 6000, 40_000, 3 * MIB)
ITEM_COUNT = 4 * len(ITEM_SIZES)


def make_item(step, index):
    return make_values(1000 * step + index, ITEM_SIZES[index % len(ITEM_SIZES)]).tobytes()


def write_step(name, step, checkpoint_bytes):
    run = epochstore.connect().container(name)
    write_checkpoint(run, step, checkpoint_bytes)
    for index in range(ITEM_COUNT):
        run.open_array(f"array-{step}-{index}", create=True).write(0, make_item(step, index))
        run.open_object(step).put(f"key-{index}", "value", make_item(step, index))


def verify_step(name, step):
    """Read everything through a new connection, with fetches and with gathers."""
    run = epochstore.connect(timeout=31 + step).container(name)
    verify_checkpoint(run, step)
    with run.open_checkpoint(step=step) as checkpoint:
        field = checkpoint["field"]
        expected = make_values(step, 8 * field.shape[0])[5::101]
        assert_true(numpy.array_equal(field[5::101], expected), f"{name}: step {step} has wrong strided values")
    for index in range(ITEM_COUNT):
        expected = make_item(step, index)
        assert_true(run.open_array(f"array-{step}-{index}").read(0).value == expected, f"{name}: wrong array {index}")
        value = run.open_object(step).get(f"key-{index}", "value").value.value
        assert_true(value == expected, f"{name}: wrong value {index}")


def choose_victims(status, count):
    """Return running servers: the pool service's leader, one more voter, and others."""
    voters = sorted(status["service_voters"], key=lambda voter: voter != status["service_leader"])
    others = [server["id"] for server in status["servers"] if server["state"] == "Up" and server["id"] not in voters]
    return [*voters[:2], *others][:count]


def list_tolerances(status, key="tolerated_failure_count_with_quorum"):
    return {container["name"]: container[key] for container in status["containers"]}


def assert_stored_ratio(pool, name, ratio_min, ratio_max):
    space = pool.get_container_status(name)
    ratio = space["stored_bytes"] / space["live_bytes"]
    assert_true(ratio_min <= ratio <= ratio_max, f"{name} stores {ratio:.3f} bytes per byte, expected {ratio_min}")
    assert_equal(pool.get_status()["degraded_stripe_count"], 0, "degraded_stripe_count")
