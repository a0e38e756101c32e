//! Parsing TOML and JSON with errors that say where a mistake is, and never what stands there.
//!
//! Settings hold passwords, and a key's file can be named in place of any other. Errors go to terminals and logs.

use serde::de::DeserializeOwned;

/// Parses TOML. An error gives the line, and no value.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let problem = without_value(error.message());
        // A missing setting has no place of its own.
        match error.span().filter(|span| *span != (0..0)) {
            Some(span) => {
                let before = text.bytes().take(span.start);
                let line = 1 + before.filter(|byte| *byte == b'\n').count();
                format!("line {line}: {problem}")
            }
            None => problem,
        }
    })
}

/// Parses JSON. An error gives the line, and no value.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    serde_json::from_slice(bytes).map_err(|error| without_value(&error.to_string()))
}

/// These are the messages in which serde quotes what it found. Each goes on to what it expected.
fn without_value(message: &str) -> String {
    let quoting = ["invalid type", "invalid value", "unknown variant"];
    let Some(kind) = quoting.iter().find(|kind| message.starts_with(*kind)) else {
        return message.into();
    };
    match message.rsplit_once(", expected ") {
        Some((_, expected)) => format!("{kind}, expected {expected}"),
        None => kind.to_string(),
    }
}
