//! Signed things, as the books and the send log keep them: their canonical bytes, in base64.

use crate::Error;
use base64::prelude::*;
use lantern_protocol::{Bundle, Receipt, decode, encode};
use serde::{Deserialize, Serialize};

/// A bundle as the books and the send log keep it.
pub fn pack(bundle: &Bundle) -> String {
    BASE64_STANDARD.encode(encode(bundle))
}

pub fn from_base64<T: borsh::BorshDeserialize>(text: &str) -> Result<T, Error> {
    let damaged = |error: Box<dyn std::error::Error + Send + Sync>| sqlx::Error::Decode(error);
    let bytes = BASE64_STANDARD
        .decode(text)
        .map_err(|error| damaged(error.into()))?;
    Ok(decode(&bytes).map_err(|error| damaged(error.into()))?)
}

#[derive(Serialize, Deserialize)]
pub struct Undelivered {
    /// Its payment's id. One that cannot be counted yet adds its date, since any of a payment's receipts may be in time.
    pub id: String,
    /// The receipt's canonical bytes, in base64.
    bytes: String,
}

impl Undelivered {
    pub fn new(id: String, receipt: &Receipt) -> Self {
        let bytes = BASE64_STANDARD.encode(encode(receipt));
        Self { id, bytes }
    }

    pub fn receipt(&self) -> Result<Receipt, Error> {
        from_base64(&self.bytes)
    }
}
