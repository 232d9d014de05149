//! Reports the error that ends a command, as text or as one line of JSON on stderr, and chooses the exit code.

use std::ffi::OsString;
use std::process::ExitCode;

use voldrain_api::{ClientError, ErrorKind};

use crate::Incomplete;
use crate::output::{OutputFormat, print_message};

const EXIT_FAILURE: u8 = 1;
const EXIT_USAGE: u8 = 2;
const EXIT_INCOMPLETE: u8 = 3;

pub fn report_error(error: &anyhow::Error, output: OutputFormat) -> ExitCode {
    let (kind, exit_code) = match error.downcast_ref::<ClientError>() {
        _ if error.is::<Incomplete>() => ("incomplete", EXIT_INCOMPLETE),
        Some(ClientError::Api(error)) => {
            let is_incomplete = matches!(error.kind, ErrorKind::Unsafe | ErrorKind::Timeout);
            (error.kind.as_str(), if is_incomplete { EXIT_INCOMPLETE } else { EXIT_FAILURE })
        }
        Some(ClientError::Unreachable(_)) => ("unreachable", EXIT_FAILURE),
        _ => ("failed", EXIT_FAILURE),
    };
    match output {
        OutputFormat::Table => print_message(format!("error: {error:#}")),
        OutputFormat::Json => print_json_error(kind, &format!("{error:#}"), exit_code),
    }
    ExitCode::from(exit_code)
}

/// Also prints `--help` and `--version`, which clap returns as errors.
pub fn report_usage_error(error: &clap::Error) -> ExitCode {
    if !(error.use_stderr() && is_json_requested(&Vec::from_iter(std::env::args_os()))) {
        error.exit();
    }
    let text = error.to_string();
    let cause = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    print_json_error("usage", &Vec::from_iter(cause.split_whitespace()).join(" "), EXIT_USAGE);
    ExitCode::from(EXIT_USAGE)
}

/// clap returns no value from a command line that it refuses.
fn is_json_requested(arguments: &[OsString]) -> bool {
    arguments.windows(2).any(|pair| (pair[0] == "-o" || pair[0] == "--output") && pair[1] == "json")
        || arguments
            .iter()
            .any(|argument| ["-ojson", "-o=json", "--output=json"].iter().any(|form| argument == form))
}

fn print_json_error(kind: &str, message: &str, exit_code: u8) {
    let line =
        serde_json::json!({"error": {"kind": kind, "message": message, "exit_code": exit_code}}).to_string();
    // serde_json leaves DEL and the C1 controls unescaped, and `print_message` would escape them as Rust does.
    let escape = |character: char| match character.is_control() {
        true => format!("\\u{:04x}", u32::from(character)),
        false => character.to_string(),
    };
    print_message(String::from_iter(line.chars().map(escape)));
}
