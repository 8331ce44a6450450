"""Ctrl-C during `start_get` must leave the reader's `with` block as `KeyboardInterrupt`, not as an `epochstore.Error`.

A program that repeats its restart after an `epochstore.Error` would otherwise ignore the signal. The key is an index array,
which is read within the call. The control interrupts `get_into`.
Promise: PY4 (Ctrl-C interrupts calls). Kind: a signal while the servers are paused.
"""

import signal

import numpy

from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_equal, run_case, write_checkpoint


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1, MIB)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    exception_name = None
    try:
        with run.open_checkpoint() as checkpoint:
            variable = checkpoint["field"]
            read_values = variable.get_into if IS_CONTROL else variable.start_get
            with pause_servers(pool):
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                read_values([1, 2], numpy.empty(2, "u8"))
    except BaseException as exception:
        exception_name = type(exception).__name__
    assert_equal(exception_name, "KeyboardInterrupt", "the exception that leaves the block")
    return "the interrupt leaves the block"


if __name__ == "__main__":
    run_case(check_behaviour)
