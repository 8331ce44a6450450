"""The import of an export whose attributes another tool has edited."""

from __future__ import annotations

from pathlib import Path

import netCDF4
import numpy as np

import epochstore
from epochstore.netcdf import export_netcdf, import_netcdf


def test_edits_are_kept_and_the_remainder_is_restored(run: epochstore.Run, tmp_path: Path) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.attrs.update({"is_kept": True, "is_edited": True, "is_removed": True, "-renamed": "text"})
        checkpoint.define("-spectrum", 2, "c8", fill_value=-1)[:1] = 1j
        checkpoint.define("length", 1, "f2", attrs={"units": "m"})[:] = 1
    export_netcdf(run.open_checkpoint(), tmp_path / "export.nc")
    with netCDF4.Dataset(tmp_path / "export.nc", "a") as file:
        file.setncatts({"history": "archived", "is_edited": "no"})
        file.delncattr("is_removed")
        file["length"].units = "km"
    restored_run = run.pool.container(f"{run.name}-restored", create=True)
    import_netcdf(tmp_path / "export.nc", restored_run)
    restored = restored_run.open_checkpoint()
    assert dict(restored.attrs) == {"is_kept": True, "is_edited": "no", "-renamed": "text", "history": "archived"}
    assert np.asarray(restored.attrs["is_kept"]).dtype == bool
    variable = restored["-spectrum"]
    assert (variable[:].tolist(), variable.fill_value) == ([1j, -1], -1)
    assert (restored["length"].dtype, restored["length"].attrs) == ("f4", {"units": "km"})
