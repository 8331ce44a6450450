"""A checkpoint whose names the writer accepted must export with all its values. The writer may refuse a name.

Kind: the writer accepts metadata that the export cannot use.
"""

import netCDF4

from epochstore.netcdf import export_netcdf
from support import assert_true, capture_refusal, describe_error, run_case

# Each variant has variables as {name: length}, and attributes.
VARIANTS = {
    "leading_slash": ({"/fields/rho": 2}, {}),
    "decomposed_unicode": ({"u\u0304": 2}, {}),
    "leading_hyphen": ({}, {"-count": 1}),
    "dimension_per_group": ({"air/t": 3, "sea/t": 5}, {}),
    "dimension_conflict": ({"a": 2, "b": 3}, {}),
}


def write_variant(run, lengths, attributes):
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.attrs.update(attributes)
        for name, length in lengths.items():
            checkpoint.define(name, length, "f4", dims="x")[:] = 1


def list_values(group):
    values = [variable[:].tolist() for variable in group.variables.values()]
    return values + [value for child in group.groups.values() for value in list_values(child)]


def check_behaviour(pool):
    write_variant(pool.open_run(), {"fields/rho": 2}, {"count": 1})
    failures = {}
    for label, (lengths, attributes) in VARIANTS.items():
        run = pool.open_run(label)
        if capture_refusal(lambda: write_variant(run, lengths, attributes)):
            continue
        try:
            export_netcdf(run.open_checkpoint(), f"{label}.nc")
        except Exception as error:
            failures[label] = describe_error(error)[:80]
            continue
        with netCDF4.Dataset(f"{label}.nc") as dataset:
            has_values = all([1] * length in list_values(dataset) for length in lengths.values())
            has_attributes = not attributes or any("count" in name for name in dataset.ncattrs())
        assert_true(has_values and has_attributes, f"{label}: the export omitted a variable or an attribute")
    assert_true(not failures, f"failed exports: {failures}")
    return "each name is exported or refused by the writer"


if __name__ == "__main__":
    run_case(check_behaviour)
