//! Rust's errors as Python's. `errors.py` picks the class for each code.

use lantern_client::{Error, LinkError};
use pyo3::prelude::*;
use std::{fmt::Display, str::FromStr};

pub fn raise(code: &str, message: impl Display, is_signed: bool) -> PyErr {
    Python::attach(|py| {
        let arguments = (code, message.to_string(), is_signed);
        py.import("lantern_pay.errors")
            .and_then(|errors| errors.call_method1("from_code", arguments))
            .map_or_else(|failure| failure, PyErr::from_value)
    })
}

pub fn invalid(error: impl Display) -> PyErr {
    raise("invalid", error, false)
}

pub fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> PyResult<T> {
    text.parse()
        .map_err(|error| invalid(format!("`{name}`: {error}")))
}

pub fn bad_link(error: LinkError) -> PyErr {
    match error {
        LinkError::ShopUnreachable(..) => raise("unanswered", error, false),
        _ => raise("bad_link", error, false),
    }
}

pub fn failed(error: Error) -> PyErr {
    failed_after(error, false)
}

/// `error`, for a call whose payment `is_in_outbox`. A repeat can fail as if nothing was signed, when it was earlier.
pub fn failed_after(error: Error, is_in_outbox: bool) -> PyErr {
    raise(error.code(), &error, is_in_outbox || error.is_signed())
}
