# Sourced by the test scripts. Enters the repository's root, and defines the builds that they share.
# shellcheck shell=bash disable=SC2034

cd -- "$(dirname -- "$0")/.."
root=$PWD
export PROFILE=${PROFILE:-dev}
cache_directory=${EPOCHSTORE_TEST_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/epochstore-tests}

FORMAT_3_COMMIT=fbaf202
export EPOCHSTORE_FORMAT_3_BINARY=${EPOCHSTORE_FORMAT_3_BINARY:-$cache_directory/epochstore-$FORMAT_3_COMMIT}
# One build of these packages compiles the shared crates once, with the default features.
PRODUCT_PACKAGES=(--package={epochstore,epochstore-ffi,epochstore-server,epochstore-case-programs})

can_run_cases() {
    ((EUID == 0)) && command -v micromamba >/dev/null
}

# Usage: install_product PREFIX
install_product() {
    PREFIX=$1 scripts/install-native "${PRODUCT_PACKAGES[@]}"
    install -- "${CARGO_TARGET_DIR:-target}/${PROFILE/#dev/debug}"/epochstore{,-case-programs} "$1/bin"
}

build_format_3() (
    [[ ! -x $EPOCHSTORE_FORMAT_3_BINARY ]] || return 0
    source_directory=$(mktemp -d)
    trap 'rm -rf -- "$source_directory"' EXIT
    git archive "$FORMAT_3_COMMIT" | tar -x -C "$source_directory"
    cd -- "$source_directory"
    CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_DEBUG=0 cargo build --quiet --locked --target-dir target --package epochstore
    install -D target/debug/epochstore "$EPOCHSTORE_FORMAT_3_BINARY.$$"
    mv -- "$EPOCHSTORE_FORMAT_3_BINARY"{".$$",}
)
