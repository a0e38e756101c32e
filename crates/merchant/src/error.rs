//! Why a request was not carried out. Each error says what to do next, in the form of RFC 9457.

use axum::{
    Json,
    extract::rejection::{JsonRejection, QueryRejection},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use lantern_http::Refusal;
use serde_json::json;

/// What went wrong.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The API key is missing or wrong.
    #[error("The API key is missing or wrong.")]
    Unauthorized,
    /// There is no such record.
    #[error("There is no such {0}.")]
    NotFound(&'static str),
    /// An idempotency key came back with a different request.
    #[error("This idempotency key was used for a different request.")]
    KeyReused,
    /// A receipt does not prove a payment to this merchant.
    #[error("This receipt {0}.")]
    BadReceipt(&'static str),
    /// A refund is not possible.
    #[error("{0}")]
    NotRefundable(String),
    /// A refund can no longer be taken back.
    #[error("{0}")]
    NotCancellable(&'static str),
    /// The route exists, with another method.
    #[error("This route does not take that method.")]
    WrongMethod,
    /// The body did not arrive.
    #[error("The body broke off, or took too long to arrive.")]
    Unfinished,
    /// A queue is full.
    #[error("The service has too much to do, and has not taken the request.")]
    Overloaded,
    /// The database failed.
    #[error("The database failed: {0}")]
    Database(#[from] sqlx::Error),
    /// The network did not answer, or the wallet cannot be used.
    #[error(transparent)]
    Client(#[from] lantern_client::Error),
    /// The service cannot start as configured.
    #[error("{0}")]
    Setup(String),
}

impl Error {
    fn advice(&self) -> (u16, &'static str, &'static str) {
        match self {
            Self::Invalid(_) => (400, "invalid", "Correct the request, as `detail` says."),
            Self::Unauthorized => (
                401,
                "unauthorized",
                "Send `Authorization: Bearer` and the `api_key`.",
            ),
            Self::NotFound(_) => (404, "not_found", "Check the id."),
            Self::WrongMethod => (
                405,
                "wrong_method",
                "Use a method that the `Allow` header names.",
            ),
            Self::NotCancellable(_) => (
                409,
                "not_cancellable",
                "Look the refund up, and wait for it.",
            ),
            Self::Unfinished => (408, "unfinished", "Send the same request again."),
            Self::KeyReused => (
                409,
                "key_reused",
                "Repeat the first request exactly, or use a new key.",
            ),
            Self::NotRefundable(_) => (
                409,
                "not_refundable",
                "Nothing was sent. Look the payment up first.",
            ),
            Self::BadReceipt(_) => (
                422,
                "bad_receipt",
                "Hand nothing over. Ask the payer for it again.",
            ),
            Self::Overloaded => (
                429,
                "overloaded",
                "Send the same request again in a moment.",
            ),
            Self::Database(_) | Self::Client(_) | Self::Setup(_) => (
                503,
                "unavailable",
                "Send the same request again, with the same idempotency key.",
            ),
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, code, next) = self.advice();
        let detail = if !matches!(self, Self::Database(_)) {
            self.to_string()
        } else {
            // The public reaches some routes, and a database's words are not for them.
            tracing::error!("{self}");
            "The service cannot use its database.".into()
        };
        let retry = status == 408 || status >= 429;
        let http = StatusCode::from_u16(status).expect("each status above is valid");
        let title = http.canonical_reason();
        let problem = json!({
            "code": code, "status": status, "title": title, "detail": detail, "next": next, "retry": retry
        });
        (
            http,
            [(CONTENT_TYPE, "application/problem+json")],
            Json(problem),
        )
            .into_response()
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::TooLarge(limit) => {
                Self::Invalid(format!("The body may have at most {limit} bytes."))
            }
            Refusal::Unfinished => Self::Unfinished,
            Refusal::Overloaded => Self::Overloaded,
            Refusal::UnknownToken => Self::Unauthorized,
        }
    }
}

impl From<JsonRejection> for Error {
    fn from(rejection: JsonRejection) -> Self {
        Self::Invalid(rejection.body_text())
    }
}

impl From<QueryRejection> for Error {
    fn from(rejection: QueryRejection) -> Self {
        Self::Invalid(rejection.body_text())
    }
}
