//! Every way that a request can fail ends in problem+json, in the same form as at a gateway.

use crate::{search::SearchError, shared::View, store::StoreError};
use axum::{
    Json,
    extract::{FromRequestParts, Path, Query},
    http::{
        StatusCode,
        header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use lantern_http::Refusal;
use lantern_protocol::api::{Code, Problem};
use serde::de::DeserializeOwned;
use std::fmt::Display;

/// How long a client that may retry is told to wait.
const RETRY_AFTER_MS: u32 = 1_000;

/// A problem, as a response.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
pub struct Fault {
    code: Code,
    status: StatusCode,
    detail: String,
    /// Whether asking this indexer again at once is worth while.
    retry: bool,
}

impl Fault {
    fn new(code: Code, status: StatusCode, detail: impl Display) -> Self {
        let detail = detail.to_string();
        Self {
            code,
            status,
            detail,
            retry: matches!(code, Code::Overloaded | Code::Unavailable),
        }
    }

    pub fn invalid(detail: impl Display) -> Self {
        Self::new(Code::Invalid, StatusCode::BAD_REQUEST, detail)
    }

    pub fn wrong_method() -> Self {
        Self::new(
            Code::Invalid,
            StatusCode::METHOD_NOT_ALLOWED,
            "every route takes GET",
        )
    }

    pub fn not_found(detail: impl Display) -> Self {
        Self::new(Code::NotFound, StatusCode::NOT_FOUND, detail)
    }

    pub fn overloaded(detail: impl Display) -> Self {
        Self::new(Code::Overloaded, StatusCode::TOO_MANY_REQUESTS, detail)
    }

    pub fn unavailable(detail: impl Display) -> Self {
        Self::new(Code::Unavailable, StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    /// Fails if `view` may lack transfers, for an answer that would then be wrong.
    pub fn unless_whole(view: &View) -> Result<(), Self> {
        let incomplete =
            |why| Self::unavailable(format!("this indexer may lack transfers, as {why}"));
        view.doubt.as_ref().map(incomplete).map_or(Ok(()), Err)
    }

    /// The same fault, for a client that should ask another indexer, as it would if nothing had been found.
    pub fn ask_elsewhere(self) -> Self {
        Self {
            retry: false,
            ..self
        }
    }
}

impl From<SearchError> for Fault {
    fn from(error: SearchError) -> Self {
        match error {
            SearchError::Invalid(why) => Self::invalid(why),
            SearchError::Unchecked => Self::unavailable(error),
            SearchError::Store(StoreError::Unavailable(why)) => {
                // While it is down every query fails, so a warning for each would let any client flood the log.
                tracing::debug!("a query failed: {why}");
                Self::unavailable("the database did not answer")
            }
            SearchError::Store(error) => {
                // The database's own words may quote a query, and with it keys that are meant to stay secret.
                tracing::warn!("a query failed: {error}");
                Self::unavailable("the database lacks a part of the answer").ask_elsewhere()
            }
        }
    }
}

impl IntoResponse for Fault {
    fn into_response(self) -> Response {
        let retry = self.retry;
        let (title, next) = match self.code {
            Code::NotFound => (
                "Not found",
                "Check the path. A new payment takes a few seconds to appear.",
            ),
            Code::Overloaded => (
                "The indexer is overloaded",
                "Ask less at once, or use another indexer.",
            ),
            Code::Unavailable => (
                "The history is out of reach",
                "Wait, or use another indexer.",
            ),
            _ => (
                "The request is invalid",
                "Correct the request. /v1/openapi.json describes it.",
            ),
        };

        let problem = Problem {
            code: self.code,
            status: self.status.as_u16(),
            title: title.into(),
            detail: self.detail,
            next: next.into(),
            retry,
            retry_after_ms: retry.then_some(RETRY_AFTER_MS),
            proof: None,
            blocked: None,
        };

        // The server's own refusals never reach the router, so each says for itself that any page may read it.
        let headers = [
            (CONTENT_TYPE, "application/problem+json"),
            (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        ];
        let wait = retry.then_some([(RETRY_AFTER, RETRY_AFTER_MS / 1_000)]);
        (self.status, headers, wait, Json(problem)).into_response()
    }
}

pub fn refuse(refusal: Refusal) -> Response {
    match refusal {
        Refusal::Unfinished | Refusal::Overloaded => Fault::overloaded(refusal),
        _ => Fault::invalid("no route takes a body"),
    }
    .into_response()
}

/// What any request can meet, for the OpenAPI document.
#[derive(utoipa::IntoResponses)]
#[expect(dead_code, reason = "only its schema is used")]
pub enum Problems {
    /// `invalid`: the request is malformed.
    #[response(status = 400, content_type = "application/problem+json")]
    Invalid(Problem),
    /// `not_found`: the indexer does not hold it, or not yet.
    #[response(status = 404, content_type = "application/problem+json")]
    NotFound(Problem),
    /// `overloaded`: the request got no turn in time.
    #[response(status = 429, content_type = "application/problem+json")]
    Overloaded(Problem),
    /// `unavailable`: the database is out of reach, or the indexer may lack transfers that the answer needs.
    #[response(status = 503, content_type = "application/problem+json")]
    Unavailable(Problem),
}

/// What a request's path holds, and what its query does. A route that takes none of either has `()` for it.
pub struct Asked<P, Q>(pub P, pub Q);

impl<P, Q, S> FromRequestParts<S> for Asked<P, Q>
where
    P: DeserializeOwned + Send,
    Q: DeserializeOwned,
    S: Send + Sync,
{
    type Rejection = Fault;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Fault> {
        let Path(path) = Path::from_request_parts(parts, state)
            .await
            .map_err(Fault::invalid)?;
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(Fault::invalid)?;
        Ok(Self(path, query))
    }
}
