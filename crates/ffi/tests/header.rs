//! Keeps the committed header in step with the code. `scripts/test-native` tests the behaviour, from C and Fortran.

use std::fs;
use std::path::Path;

fn read_file(relative_path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)).unwrap()
}

#[test]
fn committed_header_equals_the_generated_one() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let bindings = cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs")).generate();
    let mut generated = Vec::new();
    bindings.unwrap().write(&mut generated);
    if std::env::var_os("UPDATE_HEADER").is_some() {
        fs::write(directory.join("include/epochstore.h"), &generated).unwrap();
    }
    assert!(
        read_file("include/epochstore.h").as_bytes() == generated,
        "include/epochstore.h is out of date; run: UPDATE_HEADER=1 cargo test -p epochstore-ffi"
    );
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
