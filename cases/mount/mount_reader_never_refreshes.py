"""A NetCDF reader in share mode must see the records that another host has added and closed, within 15 s.

docs/use/files.md promises this only after another open. HDF5's SWMR readers and ADIOS2's stream readers also poll a header.
Control: the writer uses the reader's mount.
Kind: a cache has no expiry.
"""

import netCDF4

from file_job_support import mount_container
from support import assert_true, run_case, wait_until


def check_reader(writer_path, reader_path, label):
    with netCDF4.Dataset(writer_path, "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dataset.createDimension("time")
        dataset.createDimension("x", 5000)
        dataset.createVariable("field", "i4", ("time", "x"))[0] = 1
    with netCDF4.Dataset(reader_path, "rs") as reader:
        with netCDF4.Dataset(writer_path, "a") as dataset:
            dataset["field"][1] = 2

        def has_second_record():
            reader.sync()
            return reader["field"].shape[0] == 2 and (reader["field"][1] == 2).all()

        assert_true(wait_until(has_second_record, timeout_seconds=15), f"{label}: record 2 is missing after 15 s")


def check_behaviour(pool):
    with mount_container(pool, "writer") as writer, mount_container(pool, "reader") as reader:
        check_reader(reader / "control.nc", reader / "control.nc", "unexpected failure of the control")
        check_reader(writer / "history.nc", reader / "history.nc", "reader on another host")
    return "the reader sees the new record"


if __name__ == "__main__":
    run_case(check_behaviour)
