//! Parsing TOML and JSON with errors that say where a mistake is, and never what stands there.
//!
//! Settings hold passwords, and a key's file can be named in place of any other. Errors go to terminals and logs.

use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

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

/// Parses JSON, with or without a byte order mark. An error gives the line, and no value.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let text = Zeroizing::new(encoding_rs::UTF_8.decode(bytes).0.into_owned());
    serde_json::from_str(&text).map_err(|error| without_value(&error.to_string()))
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

/// Bug Y21.
#[test]
fn json_is_read_as_editors_and_shells_save_it() {
    let marked = "\u{feff}[7]";
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [b"[7]", marked.as_bytes(), &wide] {
        assert_eq!(parse_json(bytes), Ok([7]));
    }
}
