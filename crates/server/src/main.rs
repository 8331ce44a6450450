//! The `epochstore-server` binary. Unlike `epochstore`, it links no code that kills processes or damages files.

use std::process::ExitCode;

use clap::Parser;
use epochstore_protocol::{get_version_text, redact_secrets};
use epochstore_server::{ServerArguments, run_server_command};

/// Run one epochstore server in the foreground.
#[derive(Parser)]
#[command(name = "epochstore-server", version = get_version_text())]
struct Arguments {
    #[command(flatten)]
    server: ServerArguments,
}

fn main() -> ExitCode {
    match run_server_command(Arguments::parse().server) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", redact_secrets(&error.to_string()));
            ExitCode::FAILURE
        }
    }
}
