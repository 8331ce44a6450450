"""Byte arrays, single values and snapshots, with their epochs."""

from __future__ import annotations

import pickle

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool


def test_array_reads_at_epochs_and_snapshots(run: epochstore.Run, local_pool: LocalPool) -> None:
    array = run.open_array("log", create=True)
    first_epoch = array.write(2, b"hello")
    snapshot = run.create_snapshot("first")
    second_epoch = array.write_many([(0, bytearray(b"abc")), (2, np.frombuffer(b"X-Y-", "u1")[::2])])
    assert first_epoch <= snapshot.epoch < second_epoch <= array.read().epoch
    assert array.read().value == b"abXYllo" == local_pool.run_binary_command("get", f"{run.name}/log").stdout
    assert array.read(epoch=first_epoch) == (first_epoch, b"\0\0hello")
    assert pickle.loads(pickle.dumps(array)).read(5, 4, snapshot="first") == (snapshot.epoch, b"lo\0\0")
    array.punch(1, 2)
    output = np.ones(4, "u1")
    array.read_into(0, output)
    assert output.tobytes() == b"a\0\0Y"
    array.write(2**50, b"z")
    assert array.get_size().value == 2**50 + 1
    with pytest.raises(epochstore.EpochInFutureError):
        array.read(0, 1, epoch=2**64 - 2)
    with pytest.raises(epochstore.InvalidArgumentError, match="offset=-1"):
        array.write(-1, b"x")


def test_values(run: epochstore.Run) -> None:
    values = run.open_object(1)
    epoch = values.put_if("d", "a", b"one", expected_epoch=None)
    with pytest.raises(epochstore.ConditionFailedError):
        values.put_if("d", "a", b"two", expected_epoch=None)
    values.put_if("d", "a", b"two" * 100_000, expected_epoch=epoch)
    values.put(b"d", b"b", b"")
    values.put("e", "a", b"three")
    assert values.get("d", "a", epoch=epoch) == (epoch, (epoch, b"one"))
    assert values.get("d", "a").value.value == b"two" * 100_000
    assert (values.list_keys().value, values.list_keys("d", after="a").value) == ([b"d", b"e"], [b"b"])
    values.punch("d", "a")
    values.punch("e")
    assert (values.get("d", "a").value, values.list_keys().value) == (None, [b"d"])
    values.punch_all()
    assert values.list_keys().value == []


def test_diff_and_rollback(run: epochstore.Run) -> None:
    kept = run.open_array("kept", create=True)
    kept.write(0, b"before")
    run.open_array("deleted", create=True)
    snapshot = run.create_snapshot("base")
    kept.write(1, b"XY")
    run.delete_array("deleted")
    run.open_array("created", create=True)
    run.open_object(5).put("d", "a", b"value")
    assert run.diff("base") == [
        epochstore.ArrayDeleted("deleted"),
        epochstore.ArrayCreated("created"),
        epochstore.RegionChanged("kept", [1], [2]),
        epochstore.ValueChanged(5, b"d", b"a"),
    ]
    run.roll_back("base")
    assert (kept.read().value, run.list_arrays()) == (b"before", ["deleted", "kept"])
    run.create_snapshot("expiring", lifetime=60)
    assert run.renew_snapshot("expiring", 120).expiry_time is not None
    run.delete_snapshot("expiring")
    assert run.list_snapshots() == [snapshot]
