"""Zarr writes that bypass the wrapped methods must not undo another handle's acknowledged write.

`Group.update_attributes_async` writes the stale handle's consolidated metadata back. A `CacheStore` answers the reload,
so the write has no condition. `FusedCodecPipeline` replaces an edge chunk that another handle has appended to. The
control uses `update_attributes`, a `WrapperStore` and the default pipeline.
If the installed Zarr lacks that pipeline, the writes also run with the newest Zarr: in the interpreter
CASE_ZARR_PYTHON. The package may refuse that
version with an ImportError that names it.
Promises: PY10, PY11. Kind: plain use, a lost update.
"""

import asyncio
import json
import os
import sys
from pathlib import Path

import numpy
import zarr
import zarr.core.codec_pipeline
from zarr.experimental.cache_store import CacheStore

import epochstore
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_true, capture_refusal, describe_process, run_case, run_process

HAS_FUSED_PIPELINE = hasattr(zarr.core.codec_pipeline, "FusedCodecPipeline")


def update_group(store):
    zarr.open_group(store, mode="w").create_array("series", data=numpy.ones(2, "i4"))
    zarr.consolidate_metadata(store)
    stale = zarr.open_group(store, mode="r+")
    zarr.open_array(store, path="series", mode="r+").append([2, 2])
    zarr.consolidate_metadata(store)
    attributes = {"title": "storm"}
    if IS_CONTROL:
        stale.update_attributes(attributes)
    else:
        capture_refusal(lambda: asyncio.run(stale.update_attributes_async(attributes)))
    return zarr.open_group(store, mode="r")["series"][:].tolist()


def write_edge_chunk(store):
    pipeline_name = "FusedCodecPipeline" if HAS_FUSED_PIPELINE and not IS_CONTROL else "BatchedCodecPipeline"
    with zarr.config.set({"codec_pipeline.path": f"zarr.core.codec_pipeline.{pipeline_name}"}):
        stale = zarr.create_array(store, shape=(2,), chunks=(8,), dtype="i4")
        stale[:] = 1
        zarr.open_array(store, mode="r+").append([2, 2])
        capture_refusal(lambda: stale.__setitem__(slice(None), 1))
        return zarr.open_array(store, mode="r")[:].tolist()


def update_cached_array(store):
    zarr.create_array(store, data=numpy.ones(2, "i4"), chunks=(8,))
    wrapper = (
        zarr.storage.WrapperStore(store) if IS_CONTROL else CacheStore(store, cache_store=zarr.storage.MemoryStore())
    )
    stale = zarr.open_array(wrapper, mode="r+")
    zarr.open_array(store, mode="r+").append([2, 2])
    capture_refusal(lambda: stale.attrs.update(units="K"))
    return zarr.open_array(store, mode="r")[:].tolist()


def run_writes():
    """Return the values after each write, by Zarr's version and the write's name."""
    results = {}
    for write in (update_group, update_cached_array, write_edge_chunk):
        name = f"{zarr.__version__}-{write.__name__}"
        results[name] = write(ZarrStore(epochstore.connect().container(name, create=True)))
    return results


def run_writes_with_newest_zarr():
    # The extension module has the stable ABI, so the other interpreter can import the installed package.
    packages = Path("packages").absolute()
    packages.mkdir()
    (packages / "epochstore").symlink_to(Path(epochstore.__file__).parent)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(packages), os.environ["PYTHONPATH"]])}
    python_path = os.environ["CASE_ZARR_PYTHON"]
    result = run_process(python_path, __file__, "writes", env=environment)
    if result.returncode == 0:
        return json.loads(result.stdout)
    version = run_process(python_path, "-c", "import zarr; print(zarr.__version__)", check=True).stdout.strip()
    last_line = result.stderr.strip().rpartition("\n")[2]
    assert_true(
        last_line.startswith("ImportError") and version in last_line, f"zarr {version}: {describe_process(result)}"
    )
    return {}


def check_behaviour(pool):
    results = run_writes() | ({} if HAS_FUSED_PIPELINE else run_writes_with_newest_zarr())
    wrong_results = {name: values for name, values in results.items() if values != [1, 1, 2, 2]}
    assert_true(not wrong_results, f"expected [1, 1, 2, 2], got {wrong_results}")
    return f"the appends are kept in {list(results)}"


if __name__ == "__main__":
    if sys.argv[1:]:
        assert HAS_FUSED_PIPELINE, f"zarr {zarr.__version__} has no FusedCodecPipeline"
        print(json.dumps(run_writes()))
    else:
        run_case(check_behaviour)
