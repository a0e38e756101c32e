//! Files that hold the text of a QR code, as a scanner or a person saved it.

use anyhow::{Context as _, Result};
use encoding_rs_io::DecodeReaderBytesBuilder;
use lantern_client::short::Code;
use serde::de::DeserializeOwned;
use std::{fs::File, io, path::Path};

/// What a file holds.
pub enum Scanned<C, J> {
    Code(C),
    Json(J),
}

/// Reads a file that holds `what`, as a code or as JSON. It is read once, so it may be a pipe.
pub fn read<C: Code, J: DeserializeOwned>(path: &Path, what: &str) -> Result<Scanned<C, J>> {
    let decode = |file| DecodeReaderBytesBuilder::new().build(file);
    let text = File::open(path).map(decode).and_then(io::read_to_string);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;

    let lacks = || format!("{} does not hold {what}", path.display());
    if text.trim_start().starts_with(C::PREFIX) {
        return C::from_code(&text).map(Scanned::Code).with_context(lacks);
    }
    let value = lantern_net::parse_json(text.as_bytes()).map_err(anyhow::Error::msg);
    value.map(Scanned::Json).with_context(lacks)
}
