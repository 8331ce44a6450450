"""Refuses a version of Zarr whose writes could bypass the wrappers of its private methods."""

import zarr
from packaging.specifiers import SpecifierSet

# Equal to the requirement in pyproject.toml.
_SUPPORTED_VERSIONS = ">=3.1.3,<3.2"


def is_zarr_supported() -> bool:
    """Return whether the wrappers cover every write of the installed version."""
    return SpecifierSet(_SUPPORTED_VERSIONS).contains(zarr.__version__, prereleases=True)


def check_zarr_version(feature: str) -> None:
    """Raise `ImportError`, which names `feature`, unless the installed version is supported."""
    if not is_zarr_supported():
        raise ImportError(f"{feature} does not support zarr {zarr.__version__}; install 'zarr{_SUPPORTED_VERSIONS}'")
