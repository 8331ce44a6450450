//! Keeps the committed header in step with the code. `scripts/test-native` tests the behaviour, from C and Fortran.

use std::fs;
use std::path::Path;

fn read_file(relative_path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)).unwrap()
}

fn check_header(header_path: &str, config_path: &str, source_path: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join(config_path)).unwrap();
    let bindings = cbindgen::Builder::new().with_config(config).with_src(directory.join(source_path)).generate();
    let mut generated = Vec::new();
    bindings.unwrap().write(&mut generated);
    if std::env::var_os("UPDATE_HEADER").is_some() {
        fs::write(directory.join(header_path), &generated).unwrap();
    }
    assert!(
        read_file(header_path).as_bytes() == generated,
        "{header_path} is out of date; run: UPDATE_HEADER=1 cargo test -p epochstore-ffi"
    );
}

#[test]
fn committed_headers_equal_the_generated_ones() {
    check_header("include/epochstore.h", "cbindgen.toml", "src/lib.rs");
    check_header("include/epochstore_files.h", "cbindgen_files.toml", "src/files.rs");
}

#[test]
fn fortran_has_every_error_code_and_function_of_the_header() {
    let fortran = read_file("fortran/epochstore_bindings.inc");
    for line in read_file("include/epochstore.h").lines() {
        let expected = match line.split([' ', '(']).collect::<Vec<_>>()[..] {
            ["#define", name, value] if value.parse::<u32>().is_ok() => format!(":: {name} = {value}\n"),
            ["int", name, ..] => format!("name='{name}'"),
            _ => continue,
        };
        assert!(fortran.contains(&expected), "fortran/epochstore_bindings.inc lacks {expected}");
    }
}
