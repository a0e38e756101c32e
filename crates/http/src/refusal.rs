//! The server's own refusals.

use axum::{
    http::StatusCode,
    response::{IntoResponse, Response},
};

/// Why a request never reached the router, or was taken from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum Refusal {
    #[error("the limit is {0} bytes")]
    TooLarge(usize),
    #[error("the body broke off, or took too long to arrive")]
    Unfinished,
    #[error("too many requests are under way")]
    Overloaded,
    #[error("the bearer token is not one that this server lists")]
    UnknownToken,
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self {
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Unfinished => StatusCode::REQUEST_TIMEOUT,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::UnknownToken => StatusCode::UNAUTHORIZED,
        };
        (status, format!("{self}\n")).into_response()
    }
}
