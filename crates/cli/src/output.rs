//! How commands speak: prose for people, or one JSON value to a line for programs.

use serde::Serialize;
use serde_json::json;
use std::{
    fmt::Display,
    io::{IsTerminal as _, Write as _, stderr, stdout},
    process::ExitCode,
};
use tracing_subscriber::EnvFilter;

/// Where results go, and in which form.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    /// Whether `--json` was given.
    pub json: bool,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Sends logs to standard error. `LANTERN_LOG` filters them.
    pub fn start_logging(self) {
        let filter = EnvFilter::try_from_env("LANTERN_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        if self.json { logs.json().init() } else { logs.with_ansi(stderr().is_terminal()).init() }
    }

    /// Prints one result: `value` for programs, or `prose` for people.
    pub fn print(self, value: &impl Serialize, prose: impl Display) {
        let text = if self.json {
            serde_json::to_string(value).expect("results are JSON")
        } else {
            prose.to_string()
        };
        // A reader that has gone away, as `head` does, is no reason to panic in the middle of a payment.
        let _ = writeln!(stdout(), "{text}");
    }

    /// Reports why a command failed.
    pub fn fail(self, error: &anyhow::Error) -> ExitCode {
        if self.json {
            self.print(&json!({ "error": format!("{error:#}") }), "");
        } else {
            eprintln!("error: {error:#}");
        }
        ExitCode::FAILURE
    }
}
