"""A call that fails for another reason than its arguments fails the commit, or the wait for gets."""

import contextlib
import pickle

import numpy as np
import pytest

import epochstore
from epochstore.writer import AttributeWriter

WRITES = {
    "CheckpointWriter.define": lambda checkpoint, _: checkpoint.define("other", 1, "i8"),
    "CheckpointWriter.define_many": lambda checkpoint, _: checkpoint.define_many(["other"], 1, "i8"),
    "CheckpointWriter.__getitem__": lambda checkpoint, _: checkpoint["v"],
    "CheckpointWriter.__enter__": lambda checkpoint, _: checkpoint.__enter__(),
    "VariableWriter.put": lambda _, variable: variable.put(0, 1),
    "VariableWriter.put_many": lambda _, variable: variable.put_many([0], 1, [1]),
    "VariableWriter.__setitem__": lambda _, variable: variable.__setitem__(0, 1),
    "AttributeWriter.update": lambda checkpoint, _: checkpoint.attrs.update({"units": "K"}),
    "AttributeWriter.__setitem__": lambda _, variable: variable.attrs.__setitem__("units", "K"),
}
# These add nothing to an attempt.
OTHER_METHODS = {"abort", "close", "commit", "flush", "start_commit", "start_shared_commit"}
OTHER_METHODS |= {"__exit__", "__getstate__", "__init__", "__repr__"}


def test_every_method_is_classified() -> None:
    for writer_class in (epochstore.CheckpointWriter, epochstore.VariableWriter, AttributeWriter):
        for name, member in vars(writer_class).items():
            if callable(member) and name.startswith("_") == name.endswith("__") and not name.startswith("__annotate"):
                assert name in OTHER_METHODS or f"{writer_class.__name__}.{name}" in WRITES


@pytest.mark.parametrize("error_class", [MemoryError, epochstore.UnavailableError, epochstore.InvalidArgumentError])
@pytest.mark.parametrize("role", ["owner", "attached copy", "new copy"])
@pytest.mark.parametrize("name", WRITES)
def test_failed_write_fails_the_commit(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, name: str, role: str, error_class: type
) -> None:
    def raise_error(_: object) -> None:
        raise error_class("injected")

    owner = run.begin_checkpoint(1, writer_count=1)
    handles = owner, owner.define("v", 1, "i8")
    checkpoint, variable = handles if role == "owner" else pickle.loads(pickle.dumps(handles))
    if role == "attached copy":
        variable[0] = 1
    with monkeypatch.context() as patches, pytest.raises(error_class):
        patches.setattr(epochstore.CheckpointWriter, "_get_native", raise_error)
        WRITES[name](checkpoint, variable)
    for later_call in (lambda: variable.put(0, 1), checkpoint.close, owner.commit):
        refusal = pytest.raises(epochstore.ConditionFailedError, match="injected")
        with contextlib.nullcontext() if error_class is epochstore.InvalidArgumentError else refusal:
            later_call()


def test_argument_of_a_wrong_type_changes_nothing(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        for call in (
            lambda: checkpoint.attrs.update([("units", "K")]),
            lambda: checkpoint.define("v", 1, "i8", attrs=[("units", "K")]),
            lambda: checkpoint.define("v", 1, "i4,(2"),
        ):
            with pytest.raises(epochstore.InvalidArgumentError):
                call()
        checkpoint.define("v", 1, "i8")[:] = 1
    assert run.open_checkpoint()["v"][0] == 1


@pytest.mark.parametrize("error_class", [MemoryError, epochstore.UnavailableError, epochstore.InvalidArgumentError])
@pytest.mark.parametrize("key", [slice(None), [0]])
def test_failed_start_fails_the_wait_for_gets(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, key: object, error_class: type
) -> None:
    def raise_error(_: object) -> None:
        raise error_class("injected")

    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("v", 1, "i8")[:] = 1
    reader, output = run.open_checkpoint(), np.zeros(1, "i8")
    variable = reader["v"]
    with monkeypatch.context() as patches, pytest.raises(error_class):
        patches.setattr(epochstore.Variable, "_get_native", raise_error)
        variable.start_get(key, output)
    for later_call in (lambda: variable.start_get(key, output), reader.wait_for_gets, reader.close):
        refusal = pytest.raises(epochstore.Error, match="injected")
        with contextlib.nullcontext() if error_class is epochstore.InvalidArgumentError else refusal:
            later_call()
    assert variable[0] == 1
