# Sourced by the test scripts. Enters the repository's root, and creates a temporary directory for the product.
# shellcheck shell=bash disable=SC2034

# shellcheck source=scripts/build-support.sh
source "$(dirname -- "$0")/build-support.sh"

directory=$(mktemp -d)
epochstore=$directory/prefix/bin/epochstore
clean_up() {
    if [[ -e $directory/pool ]]; then "$epochstore" cluster stop --dir "$directory/pool" >/dev/null; fi
    rm -rf -- "$directory"
}
trap clean_up EXIT
export PKG_CONFIG_PATH=$directory/prefix/lib/pkgconfig

# Open MPI runs as root, on few cores, and over shared memory alone.
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
export OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1 OMPI_MCA_plm=isolated
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_btl_vader_single_copy_mechanism=none
export OMPI_MCA_oob_tcp_if_include=lo

# Builds and installs the product, or copies the installation of scripts/test.
prepare_product() {
    if [[ -n ${INSTALLED_PRODUCT_PREFIX:-} ]]; then
        cp -a -- "$INSTALLED_PRODUCT_PREFIX" "$directory/prefix"
    else
        install_product "$directory/prefix"
    fi
}

export_case_environment() {
    export PATH=$directory/prefix/bin:$root/.venv/bin:$PATH:/usr/sbin CASE_FORTRAN_COMPILER CASE_ZARR_PYTHON
    export CASE_LIBRARY_PATH=$directory/prefix/lib CASE_BUILD_DIRECTORY=$directory/case-builds
    CASE_FORTRAN_COMPILER=$(scripts/install-environment --only-print gfortran-15)/bin/gfortran
    CASE_ZARR_PYTHON=$(scripts/install-environment --only-print zarr)/bin/python
}

fail() {
    echo "FAILED: $*" >&2
    exit 1
}

# Usage: skip_test NAME REASON
skip_test() {
    [[ ${CI:-} != true ]] || fail "$1: CI=true requires this test, but $2"
    echo "== $1: skipped, because $2"
}

run_program() {
    timeout 120 "$@"
}
