"""A file that is open through a cache, or its pickled copy, must read the version that was opened, or raise `OSError`.

`pipe` replaces the file, which the control omits. Promises: PY14, as in fsspec_copy_reads_other_version and
fsspec_block_cache_mixes_files. Kind: plain use. The copy of a file with `cache_type` opens the path again, and all handles
of `blockcache::` map one local file.
"""

import pickle

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree, mixed = FileSystem(pool.open_run()), {}
    cache, path = fsspec.url_to_fs("blockcache::epochstore://run/values")
    tree.pipe_file(path, b"old old")
    files = {"pickled": tree.open(path, cache_type="readahead"), "blockcache": cache.open(path)}
    prefixes = {name: file.read(4) for name, file in files.items()}
    pickled = pickle.dumps(files["pickled"])
    if not IS_CONTROL:
        tree.pipe_file(path, b"new new")
    with cache.open(path) as file:
        file.read()
    for name, file in files.items():
        try:
            data = prefixes[name] + (pickle.loads(pickled) if name == "pickled" else file).read()
        except OSError:
            continue
        if data != b"old old":
            mixed[name] = data
    assert_equal(mixed, {}, "handles that have read two versions")
    return "no handle has read the other version"


if __name__ == "__main__":
    run_case(check_behaviour)
