# Sourced by test-native and test-mpiio. Installs the native libraries in a temporary directory and enters it.
# shellcheck shell=bash disable=SC2034

cd -- "$(dirname -- "$0")/.."
root=$PWD
export PROFILE=${PROFILE:-dev}

directory=$(mktemp -d)
clean_up() {
    if [[ -e $directory/pool ]]; then "$epochstore" cluster stop --dir "$directory/pool" >/dev/null; fi
    rm -rf -- "$directory"
}
trap clean_up EXIT
# One build with the command-line package compiles the shared crates once, with one set of features.
PREFIX=$directory/prefix scripts/install-native --package epochstore
epochstore=$(realpath -- "${CARGO_TARGET_DIR:-target}/${PROFILE/#dev/debug}/epochstore")
cd -- "$directory"
export PKG_CONFIG_PATH=$directory/prefix/lib/pkgconfig EPOCHSTORE_POOL=$directory/pool/pool.toml

# Open MPI runs as root, on few cores, and over shared memory alone.
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
export OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1 OMPI_MCA_plm=isolated
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,vader OMPI_MCA_btl_vader_single_copy_mechanism=none
export OMPI_MCA_oob_tcp_if_include=lo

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
