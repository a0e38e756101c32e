//! Why a request was not carried out. Each error says what to do next, in the form of RFC 9457.

use axum::{
    Json,
    extract::rejection::{JsonRejection, QueryRejection},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use lantern_http::Refusal;
use serde::Serialize;
use utoipa::ToSchema;

/// What went wrong.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is malformed.
    #[error("{0}")]
    Invalid(String),
    /// The API key is missing or wrong.
    #[error("The API key is missing or wrong.")]
    Unauthorized,
    /// The API key may not do this.
    #[error("{0}")]
    Forbidden(String),
    /// The books may have gone back in time, and do not yet hold all that they held, or that the account has sent.
    #[error("The books are still catching up, so the service does not know yet.")]
    CatchingUp,
    /// The answer would rest on this machine's clock, which is not the network's.
    #[error("This machine's clock differs from the validators'. Set it, with NTP.")]
    ClockWrong,
    /// The request needs the account's key.
    #[error("This service holds no key. Set `wallet` in merchant.toml.")]
    NoKey,
    /// The send log cannot be read or written.
    #[error("Cannot use the send log in {0}: {1}")]
    SendLog(std::path::PathBuf, std::io::Error),
    /// The send log's table did not answer, or its server is unfit.
    #[error("Cannot use the send log's table: {0}")]
    Table(sqlx::Error),
    /// That table cannot be used as it is.
    #[error("Cannot use the send log's table: {0}.")]
    TableUnfit(&'static str),
    /// That table has gone back in time, or was never set up.
    #[error(
        "The send log's table is empty, or lacks entries that it once had. Bring them back, or stop the service and \
         run `lantern merchant send-log`."
    )]
    TableLost,
    /// The send log is in a table, and the settings name none.
    #[error(
        "This service's send log has moved to a table. Set `send_log_table`, or finish the move with \
         `lantern merchant send-log`."
    )]
    TableUnnamed,
    /// There is no such record.
    #[error("There is no such {0}.")]
    NotFound(&'static str),
    /// There is no such record, but a send log has been lost, or may have been.
    #[error("No such {0} is known. It may be one that a restore has lost.")]
    MayBeForgotten(&'static str),
    /// A statement's period begins or ends between these times, whose lines a loss has dated anew.
    #[error(
        "A restore may have lost what was recorded from {} to {}, and the books have recorded it again since. Ask for a \
         period that neither begins nor ends then, or for `dated=made`.",
        crate::timestamp(*.0), crate::timestamp(*.1)
    )]
    PeriodForgotten(lantern_protocol::Millis, lantern_protocol::Millis),
    /// An idempotency key came back with a different request.
    #[error("This idempotency key was used for a different request.")]
    KeyReused,
    /// A receipt does not prove a payment to this merchant.
    #[error("This receipt {0}.")]
    BadReceipt(&'static str),
    /// The keys that verify short receipts have not been saved, or are damaged.
    #[error("Cannot use `short-keys.json` in the network folder: {0}.")]
    NoShortKeys(String),
    /// A refund is not possible.
    #[error("{0}")]
    NotRefundable(String),
    /// Money cannot be kept while some of it is on its way back.
    #[error(
        "Nothing was done, since a refund of this money is pending. Cancel that, or wait for it."
    )]
    RefundPending,
    /// A form would cancel an invoice that has been paid.
    #[error("Nothing was done, since this invoice was paid before it could be cancelled.")]
    PaidFirst,
    /// What a form was drawn from has changed.
    #[error("Nothing was done, since this has changed after the page was drawn. Open it again.")]
    Outdated,
    /// A payout's call-off is not yet confirmed.
    #[error(
        "The service will not sign this payout, but the network has yet to confirm that. It needs a quorum, one unit \
         to spend, and no halt."
    )]
    Cancelling,
    /// A payout can no longer be taken back.
    #[error("{0}")]
    NotCancellable(&'static str),
    /// The discovered payout with this id looks like the one that was asked about.
    #[error("Payout {0} looks the same, and may have paid this one before a restore.")]
    MayBePaid(lantern_protocol::Reference),
    /// The books from before the network was founded again have a payout or an invoice with this id.
    #[error(
        "The {0} {1} was asked for before the network was founded again. The former books say how far it got."
    )]
    AskedBeforeFounding(&'static str, lantern_protocol::Reference),
    /// The network was founded again, and the former books are not known to be whole, for this reason.
    #[error("The network was founded again, so any key may have been paid before. {0}")]
    PastUnknown(String),
    /// The route exists, with another method.
    #[error("This route does not take that method.")]
    WrongMethod,
    /// The body did not arrive.
    #[error("The body broke off, or took too long to arrive.")]
    Unfinished,
    /// A queue is full.
    #[error("The service has too much to do, and has not taken the request.")]
    Overloaded,
    /// A payout's recipient had to be read, and was not.
    #[error("No quorum has answered about the recipient, so the request was not taken.")]
    RecipientUnread,
    /// A later receipt has confirmed a payout, and nobody shows its own.
    #[error("It is paid, but no gateway or indexer has shown its receipt yet.")]
    ReceiptToCome,
    /// The write that carried the request failed. The log says why, once for all its requests.
    #[error("The service could not write to its database.")]
    WriteFailed,
    /// The database failed.
    #[error("The database failed: {0}")]
    Database(#[from] sqlx::Error),
    /// The network did not answer, or the wallet cannot be used.
    #[error(transparent)]
    Client(#[from] lantern_client::Error),
    /// The service cannot start as configured.
    #[error("{0}")]
    Setup(String),
    /// A command found no books, and only the service makes them.
    #[error(
        "There are no books yet in the `database`. Nothing was changed. Mount or restore them, or if there are none, \
         start the service once."
    )]
    NoBooks,
}

const RETRY: &str = "Send the same request again, with the same idempotency key.";

impl Error {
    fn advice(&self) -> (u16, &'static str, &'static str) {
        match self {
            Self::Invalid(_) => (400, "invalid", "Correct the request, as `detail` says."),
            Self::Unauthorized => (
                401,
                "unauthorized",
                "Send `Authorization: Bearer` and an API key.",
            ),
            Self::Forbidden(_) => (403, "forbidden", "Use a key that may do this."),
            Self::NoKey => (
                409,
                "no_key",
                "Nothing was sent. Pay by hand, or give the service the wallet.",
            ),
            Self::CatchingUp => (
                503,
                "catching_up",
                "Send it again in a moment. If this lasts, see /v1/treasury.",
            ),
            Self::Cancelling => (
                503,
                "cancelling",
                "Give no money back yet. Send it again later, or wait for `payout.cancelled`.",
            ),
            Self::NotFound(_) => (404, "not_found", "Check the id."),
            Self::MayBeForgotten(_) => (
                409,
                "may_be_forgotten",
                "Check the id. If the service once gave it, trust your own books.",
            ),
            Self::PeriodForgotten(..) => (
                409,
                "may_be_forgotten",
                "Keep any statement of it that you have, or ask for a longer period.",
            ),
            Self::WrongMethod => (
                405,
                "wrong_method",
                "Use a method that the `Allow` header names.",
            ),
            Self::RefundPending => (409, "refund_pending", "Cancel the refund, or wait for it."),
            Self::Outdated | Self::PaidFirst => (409, "outdated", "Look at it again."),
            Self::NotCancellable(_) => (409, "not_cancellable", "Look it up, and wait for it."),
            Self::MayBePaid(_) => (
                409,
                "may_be_paid",
                "Give no money back. Check your own books, and have a second key resolve it.",
            ),
            Self::AskedBeforeFounding(..) => (
                409,
                "may_be_paid",
                "Give no money back. Check whether it was paid, and if it is still owed, use a new key.",
            ),
            Self::PastUnknown(_) => (
                409,
                "may_be_paid",
                "Give no money back. Send it again once the settings are mended.",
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
            Self::NoShortKeys(_) => (
                409,
                "no_short_keys",
                "Run `lantern short-keys` there, with a connection.",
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
            Self::WriteFailed
            | Self::ClockWrong
            | Self::RecipientUnread
            | Self::ReceiptToCome
            | Self::Database(_)
            | Self::Client(_)
            | Self::Setup(_)
            | Self::NoBooks
            | Self::Table(_)
            | Self::TableUnfit(_)
            | Self::TableLost
            | Self::TableUnnamed
            | Self::SendLog(..) => (503, "unavailable", RETRY),
        }
    }
}

/// An error, in the form of RFC 9457.
#[derive(Serialize, ToSchema)]
pub(crate) struct Problem {
    /// What programs should match on.
    pub code: &'static str,
    /// The HTTP status.
    pub status: u16,
    /// That status, in words.
    pub title: Option<&'static str>,
    /// What happened.
    pub detail: String,
    /// What to do next.
    pub next: &'static str,
    /// Whether sending the same request again can help.
    pub retry: bool,
}

impl Problem {
    pub fn http_status(&self) -> StatusCode {
        StatusCode::from_u16(self.status).expect("each status in `advice` is valid")
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let (status, code, next) = error.advice();
        let detail = if !matches!(error, Error::Database(_) | Error::Table(_)) {
            error.to_string()
        } else {
            // Anyone can reach some routes, so a database's error goes to the log and not into the
            // answer.
            tracing::error!("{error}");
            let name = if matches!(error, Error::Table(_)) {
                "send log's table"
            } else {
                "database"
            };
            format!("The service cannot use its {name}.")
        };
        Self {
            code,
            status,
            title: StatusCode::from_u16(status)
                .ok()
                .and_then(|status| status.canonical_reason()),
            detail,
            next,
            retry: status == 408 || status >= 429,
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let problem = Problem::from(self);
        let kind = [(CONTENT_TYPE, "application/problem+json")];
        (problem.http_status(), kind, Json(problem)).into_response()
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
