"""fsspec's mappers over the file system."""

import pickle

import fsspec
import pytest

from epochstore import Error, Pool, Run
from epochstore.files import FileSystem


@pytest.mark.parametrize("key", ["a[1]", "a*", "a?"])
def test_missing_key_is_not_a_pattern(run: Run, key: str) -> None:
    mapper = pickle.loads(pickle.dumps(FileSystem(run).get_mapper("data")))
    mapper["a1"] = b"value"
    with pytest.raises(KeyError):
        del mapper[key]
    with pytest.raises(FileNotFoundError):
        mapper.delitems([key])
    with pytest.raises(KeyError):
        mapper[key]
    assert mapper.pop(key, b"default") == b"default"
    assert mapper.getitems([key, "a1"], on_error="omit") == dict(mapper) == {"a1": b"value"}


def test_clear_of_missing_root_keeps_other_directories(run: Run) -> None:
    file_system = FileSystem(run)
    fsspec.FSMap("data1", file_system)["key"] = b"value"
    fsspec.FSMap("data[1]", file_system).clear()
    assert file_system.cat_file("data1/key") == b"value"


def test_deleted_container_is_not_a_missing_key(pool: Pool) -> None:
    run = pool.container("deleted-mappings", create=True)
    mapper = FileSystem(run).get_mapper("data")
    mapper["key"] = b"value"
    with run.begin_checkpoint(1) as writer:
        writer.define("key", 1, "i4")[:] = 1
    checkpoint = run.open_checkpoint()
    checkpoint.close()
    assert mapper.get("missing") is None and pickle.loads(pickle.dumps(checkpoint)).get("missing") is None
    pool.delete_container(run.name)
    for mapping in (mapper, checkpoint):
        # Servers serve the data until they learn of the deletion. A copy has no cached manifest.
        with pytest.raises(Error, match="no longer accessible"):
            while True:
                assert pickle.loads(pickle.dumps(mapping)).get("key") is not None
    assert not isinstance(mapper.getitems(["key"], on_error="return")["key"], KeyError)
