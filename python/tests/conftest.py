"""Each test process has one pool, and each test a container in it."""

from __future__ import annotations

import uuid
from collections.abc import Iterator

import pytest
from zarr.abc.store import Store
from zarr.storage import FsspecStore

import epochstore
from epochstore.zarr_store import ZarrStore
from local_pool import LocalPool, start_local_pool


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Apply the marker `skip_if_param` of xarray's tests, whose own implementation is not in its wheel."""
    for item in items:
        for marker in item.iter_markers("skip_if_param"):
            conditions = dict(marker.kwargs)
            reason, is_enabled = conditions.pop("reason"), conditions.pop("condition", True)
            if is_enabled and all(item.callspec.params.get(name) == value for name, value in conditions.items()):
                item.add_marker(pytest.mark.skip(reason=reason))


@pytest.fixture(scope="session")
def local_pool() -> Iterator[LocalPool]:
    with start_local_pool(server_count=6) as pool:
        yield pool


@pytest.fixture(scope="session")
def pool(local_pool: LocalPool) -> epochstore.Pool:
    return epochstore.connect(local_pool.pool_path)


@pytest.fixture
def run(pool: epochstore.Pool) -> Iterator[epochstore.Run]:
    name = uuid.uuid4().hex
    yield pool.container(name, create=True)
    pool.delete_container(name)


@pytest.fixture(params=["container", "url"])
def store(request: pytest.FixtureRequest, run: epochstore.Run) -> Store:
    if request.param == "container":
        return ZarrStore(run)
    return FsspecStore.from_url(f"epochstore://{run.name}/stores/data.zarr", {"pool": run.pool.path})
