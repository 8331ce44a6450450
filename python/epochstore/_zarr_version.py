"""Refuses a version of Zarr whose writes could bypass the wrappers of its private methods."""

import zarr
from packaging.specifiers import SpecifierSet

# Equal to the requirement in pyproject.toml.
_SUPPORTED_VERSIONS = ">=3.1.3,<3.2"

if not SpecifierSet(_SUPPORTED_VERSIONS).contains(zarr.__version__, prereleases=True):
    raise ImportError(f"ZarrStore does not support zarr {zarr.__version__}; install 'zarr{_SUPPORTED_VERSIONS}'")
