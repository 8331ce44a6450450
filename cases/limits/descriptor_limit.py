"""A client whose soft RLIMIT_NOFILE is below one descriptor per server must raise it, as docs/operations/operations.md states.

Kind: a documented adjustment of a resource limit is missing in the library.
"""

from support import assert_true, describe_process, run_case, run_python

WRITER_SOURCE = """
import resource, epochstore, numpy.random, support

resource.setrlimit(resource.RLIMIT_NOFILE, (16, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
array = epochstore.connect(timeout=5).container("run", create=True).open_array("a", create=True)
data = support.make_values(1, 16 * support.MIB).tobytes()
array.write(0, data)
assert array.read().value == data
"""


def check_behaviour(pool):
    result = run_python("-c", WRITER_SOURCE)
    assert_true(result.returncode == 0, f"client with a soft limit of 16 descriptors: {describe_process(result)}")
    return "a client with a soft limit of 16 descriptors uses 20 servers"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20)
