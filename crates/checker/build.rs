//! Compiles the library that injects faults into a process, which the crate embeds.

use std::env::var_os;
use std::path::Path;
use std::process::Command;

const SOURCE_PATH: &str = "preload/lib.rs";

fn main() {
    println!("cargo::rerun-if-changed=preload");
    let [compiler, target, output_directory] =
        ["RUSTC", "TARGET", "OUT_DIR"].map(|name| var_os(name).expect("Cargo sets this variable"));
    let mut command = Command::new(compiler);
    command.args([SOURCE_PATH, "--edition=2024", "--crate-type=cdylib", "-O", "-Cpanic=abort", "-Cstrip=symbols"]);
    command.arg("--target").arg(target).arg("-o").arg(Path::new(&output_directory).join("injected_faults.so"));
    command.args(std::env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    assert!(command.status().is_ok_and(|status| status.success()), "{command:?} failed");
}
