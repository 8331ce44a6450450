# A mapper's missing key was a pattern

**Found** by a model, in a test. `del mapper["a[1]"]` deleted `a1`.

**Cause.** fsspec's `FSMap` passes keys to `cat` and `rm`, which expand a name that does not exist.

**Fix.** Its methods set a context variable, under which `expand_path` takes every name literally. Other file systems ignore it.

**Tests.** `python/tests/test_file_mappers.py`.
