"""A value is stored exactly, rounded to a floating-point type, or refused."""

from __future__ import annotations

import collections
import enum
from decimal import Decimal
from fractions import Fraction
from typing import Any

import dask.array
import numpy as np
import pandas as pd
import pytest
import xarray

import epochstore

MASKED = np.ma.masked_array([1, 2**40, 3], mask=[False, True, False])
LARGE = 2**53 + 1
Unit = enum.Enum("Unit", {"KELVIN": "K"}, type=str)

REFUSED_VALUES: list[tuple[Any, Any]] = [
    *(("i4", value) for value in (2**31, 2**70, 1.5, np.nan, np.inf, 1j, "1", None, Fraction(1, 2), Decimal("NaN"))),
    *(("i8", value) for value in (2.0**63, 2**63, np.datetime64("2020-01-01"), np.timedelta64(1, "ns"))),
    *(("f4", value) for value in (1e39, 10**39, 10**400, Decimal("1e400"), 1 + 1j, None, complex(1, np.nan))),
    *(("?", value) for value in (2, -1, 0.5, np.nan, "False")),
    *(("U4", value) for value in ("atlantic", b"atlantic", "abcd\0e", 123456)),
    *(("S4", value) for value in (b"atlantic", "atlantic", "é")),
    ("u8", -1),
    ("u8", 2.0**64),
    ("f2", 70_000),
    ("c8", complex(np.inf, 1e39)),
    (str, 1),
]
STORED_VALUES: list[tuple[Any, Any, list[Any]]] = [
    ("i1", np.array([-128.0, 127.0, -0.0]), [-128, 127, 0]),
    ("i8", [LARGE, 1.0, Decimal(3)], [LARGE, 1, 3]),
    ("u8", [2**64 - 1, 1, LARGE], [2**64 - 1, 1, LARGE]),
    ("i8", [np.array([LARGE]), np.array([2.0])], [[LARGE], [2]]),
    ("i8", pd.DataFrame({"a": [LARGE], "b": [2.0]}), [[LARGE, 2]]),
    ("f4", [0.1, np.inf, 1e-60, 2**70], [float(np.float32(0.1)), np.inf, 0, 2.0**70]),
    ("f8", np.array([2 + 0j], ">c8"), [2]),
    ("?", np.array([0.0, 1.0]), [False, True]),
    ("S3", np.array(["sea"], "U9"), [b"sea"]),
    ("U3", np.array(["sea", Unit.KELVIN], object), ["sea", "K"]),
    (str, ["a\0", Unit.KELVIN], ["a\0", "K"]),
]


def test_changed_values_are_refused(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        for index, (dtype, value) in enumerate(REFUSED_VALUES):
            variable = checkpoint.define(f"v{index}", 1, dtype)
            for values in (value, [value], np.array([value]), np.array([value], object)):
                with pytest.raises(epochstore.InvalidArgumentError, match=variable.name):
                    variable[:] = values
                with pytest.raises(epochstore.InvalidArgumentError, match=variable.name):
                    variable.put_many([0], 1, values)
            if value is not None:
                with pytest.raises(epochstore.InvalidArgumentError, match="fill_value"):
                    checkpoint.define("filled", 1, dtype, fill_value=value)
    assert {variable.check_coverage() for variable in run.open_checkpoint().list_variables()} == {(1, 1)}


def test_representable_values_are_stored(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint, np.errstate(all="raise"):
        for index, (dtype, values, expected) in enumerate(STORED_VALUES):
            checkpoint.define(f"v{index}", np.shape(expected), dtype)[:] = values
    actual = [variable[:].tolist() for variable in run.open_checkpoint().list_variables()]
    assert actual == [expected for _, _, expected in STORED_VALUES]


def test_masked_elements_need_a_fill_value(run: epochstore.Run) -> None:
    lazy, nullable = dask.array.from_array(MASKED, 2, asarray=False), pd.array([1, None, 3], "Int64")
    inputs = [
        MASKED,
        [MASKED],
        list(MASKED),
        collections.deque([MASKED]),
        lazy,
        [lazy],
        xarray.Variable("x", lazy, fastpath=True),
    ]
    inputs += [nullable, pd.Series(nullable), pd.DataFrame({"a": nullable}).T]
    with run.begin_checkpoint(1) as checkpoint:
        filled = checkpoint.define("filled", (len(inputs), 3), "i2", attrs={"_FillValue": -9})
        unfilled = checkpoint.define("unfilled", 3, "f8")
        for index, values in enumerate(inputs):
            filled[index] = values
            with pytest.raises(epochstore.InvalidArgumentError, match="mask"):
                unfilled[:] = values
        checkpoint.define("text", 2, str, fill_value="?")[:] = np.ma.masked_array(["a", "b"], [False, True])
    stored, output = run.open_checkpoint(), np.ma.masked_all((len(inputs), 3), "i2")
    stored["filled"].get_into(..., output)
    assert output.tolist() == [[1, -9, 3]] * len(inputs)
    assert stored["text"][:].tolist() == ["a", "?"]


def test_attributes_are_exact_or_refused(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        for value in (MASKED, [MASKED], np.ma.masked, [LARGE, 0.5], [2**63 + 1, -1], ["a", 1], b"a\0", 2**70):
            with pytest.raises(epochstore.InvalidArgumentError, match="refused"):
                checkpoint.attrs["refused"] = value
        checkpoint.attrs.update({"units": Unit.KELVIN, "range": [0, 0.5], "seed": 2**64 - 1})
    attributes = {name: np.asarray(value).tolist() for name, value in run.open_checkpoint().attrs.items()}
    assert attributes == {"units": "K", "range": [0, 0.5], "seed": 2**64 - 1}


def test_integers_indexes_and_buffers_are_exact_or_refused(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        for value in (1.5, True, np.array(1.5), np.ma.masked_array(3, True), np.timedelta64(1, "h")):
            with pytest.raises(epochstore.InvalidArgumentError, match="step"):
                run.begin_checkpoint(value)
            with pytest.raises(epochstore.InvalidArgumentError, match="shape"):
                checkpoint.define("v", [value], "i4")
        variable, indexes = checkpoint.define("v", 3, "i4"), np.ma.masked_equal([0, 1], 1)
        with pytest.raises(epochstore.InvalidIndexError, match="mask"):
            variable[indexes] = 1
        with pytest.raises(epochstore.InvalidIndexError, match="mask"):
            variable.put_many(indexes, 1, [1, 1])
    for data, cause in ((MASKED, "mask"), (np.array(["a"], object), "Python objects")):
        with pytest.raises(epochstore.InvalidArgumentError, match=cause):
            run.open_array("bytes", create=True).write(0, data)
        with pytest.raises(epochstore.InvalidArgumentError, match=cause):
            run.open_object(1).put("dkey", "akey", data)
