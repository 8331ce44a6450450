"""xarray's own tests of its Zarr backend, with every store in the pool."""

from __future__ import annotations

import contextlib
import uuid
from collections.abc import Iterator

import pytest
from xarray.tests import conftest, test_backends

import epochstore
from epochstore.zarr_store import ZarrStore

default_zarr_format = test_backends.default_zarr_format
time_unit = conftest.time_unit
use_dask = conftest.use_dask

# The suite provokes warnings about Zarr's specification, which xarray's own configuration ignores.
pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def tmp_store(run: epochstore.Run) -> ZarrStore:
    return ZarrStore(run)


class PoolTargets:
    @pytest.fixture(autouse=True)
    def set_pool(self, pool: epochstore.Pool) -> None:
        self.pool = pool

    @contextlib.contextmanager
    def create_zarr_target(self) -> Iterator[ZarrStore]:
        name = uuid.uuid4().hex
        yield ZarrStore(self.pool.container(name, create=True))
        self.pool.delete_container(name)


class TestZarrBackend(PoolTargets, test_backends.TestZarrDictStore):
    """The tests that xarray runs against every kind of store, and those for stores that are not directories."""


class TestZarrRegions(PoolTargets, test_backends.TestZarrRegionAuto):
    """The tests of region writes."""
