"""A `define` that raises `InvalidArgumentError` because of an attribute must not leave a variable in the checkpoint.

One attribute has an unsupported type, and another is a `_FillValue` that the variable's type cannot hold. The control
is refused because of its argument `fill_value`.
Promises: OB11 and PY2 (`InvalidArgumentError` means that nothing changed), CF9. Kind: plain use.
"""

from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

ATTRIBUTES = {"unsupported_attribute": {"units": None}, "fractional_fill_value": {"_FillValue": 0.5}}


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        for name, attributes in ATTRIBUTES.items():
            options = {"fill_value": 0.5} if IS_CONTROL else {"attrs": attributes}
            refusal = capture_refusal(lambda name=name, options=options: checkpoint.define(name, 3, "i4", **options))
            assert_true(refusal is not None, f"define accepted {options}")
    with run.open_checkpoint() as checkpoint:
        variables = {name: variable[...].tolist() for name, variable in checkpoint.items()}
    assert_equal(variables, {}, f"variables after {type(refusal).__name__}")
    return "the refused variables are absent"


if __name__ == "__main__":
    run_case(check_behaviour)
