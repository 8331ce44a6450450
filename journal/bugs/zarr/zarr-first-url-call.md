# A process's first `open_array` of a URL failed beside a concurrent creation

**Found** by a model, in a test. Of 8 new processes that called `open_array(URL, mode="a")`, 4 or 5 raised `ContainsArrayError`.

**Cause.** That call creates the file system, which installs the wrappers, so it runs without its own.

**Fix.** A wrapper of `create`, which Zarr calls later, opens the array if its caller is `open_array` with mode `a`. No argument identifies that caller, so it inspects the frame.

**Cost.** It depends on the names of two local variables of Zarr 3.1.

**Test.** `test_first_call_opens_a_concurrently_created_array`.
