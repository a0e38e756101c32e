//! The text that a phone and a till show each other: a prefix, and then bytes in base64url.

use crate::{KeyHints, ShortReceipt};
use base64::{Engine as _, engine::general_purpose::URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{SignedTransfer, decode, encode};

/// Some text is not the code that was expected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not {0}, or part of it is missing; scan or copy it again")]
pub struct CodeError(&'static str);

/// Something that travels in a QR code.
pub trait Code: BorshSerialize + BorshDeserialize {
    /// What its text starts with, which names its kind and its version.
    const PREFIX: &'static str;
    /// What people call it.
    const NAME: &'static str;

    /// Its text.
    fn to_code(&self) -> String {
        format!("{}{}", Self::PREFIX, URL_SAFE_NO_PAD.encode(encode(self)))
    }

    /// Reads its text, with any white space around it. Checks no signature.
    fn from_code(text: &str) -> Result<Self, CodeError> {
        let digits = text.trim().strip_prefix(Self::PREFIX);
        let bytes = digits.and_then(|digits| URL_SAFE_NO_PAD.decode(digits).ok());
        let value = bytes.and_then(|bytes| decode(&bytes).ok());
        value.ok_or(CodeError(Self::NAME))
    }
}

impl Code for ShortReceipt {
    const PREFIX: &'static str = "lpr1:";
    const NAME: &'static str = "a short receipt";
}

impl Code for SignedTransfer {
    const PREFIX: &'static str = "lpt1:";
    const NAME: &'static str = "a signed transfer";
}

/// They travel as the value of `keys=`, in a link or a request.
impl Code for KeyHints {
    const PREFIX: &'static str = "";
    const NAME: &'static str = "a till's list of keys";
}
