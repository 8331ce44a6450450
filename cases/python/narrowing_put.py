"""A put that overflows an integer or truncates text must be refused.

Values that fit, and rounding from float64 to float32, must stay allowed.
Kind: an input conversion discards information without an error.
"""

import numpy

from support import assert_equal, assert_true, capture_refusal, run_case

ALLOWED_PUTS = {"small": ("i4", 7, 7), "short": ("U4", "sea", "sea"), "rounded": ("f4", 0.1, numpy.float32(0.1))}
REFUSED_PUTS = {
    "large": ("i4", 3_000_000_000),
    "negative": ("u2", -1),
    "text": ("U4", "atlantic"),
    "bytes": ("S4", b"atlantic"),
}


def check_behaviour(pool):
    run, accepted_names = pool.open_run(), []
    with run.begin_checkpoint(1) as checkpoint:
        for name, (dtype, value, _) in ALLOWED_PUTS.items():
            checkpoint.define(name, 1, dtype)[:] = numpy.array([value])
        for name, (dtype, value) in REFUSED_PUTS.items():
            variable = checkpoint.define(name, 1, dtype)
            if not capture_refusal(lambda: variable.put(..., numpy.array([value]))):
                accepted_names.append(name)
    checkpoint = run.open_checkpoint()
    for name, (_, _, expected) in ALLOWED_PUTS.items():
        assert_equal(checkpoint[name][0], expected, name)
    changes = {REFUSED_PUTS[name][1]: checkpoint[name][:].item() for name in accepted_names}
    assert_true(not changes, f"values stored differently with no error: {changes}")
    return "overflow and truncation are refused"


if __name__ == "__main__":
    run_case(check_behaviour)
