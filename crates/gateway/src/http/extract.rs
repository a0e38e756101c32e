//! Reading requests, so that every way of getting one wrong ends in problem+json.

use crate::problem::problem;
use axum::{
    extract::{FromRequest, FromRequestParts, Request},
    http::{
        StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use lantern_protocol::api::{Code, Problem};
use serde::de::DeserializeOwned;
use std::{fmt::Display, time::Duration};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// A problem, as a response.
pub struct Fault(Box<Problem>);

impl Fault {
    pub fn invalid(detail: impl Display) -> Self {
        problem(Code::Invalid, detail).into()
    }
}

impl From<Problem> for Fault {
    fn from(problem: Problem) -> Self {
        Self(Box::new(problem))
    }
}

impl IntoResponse for Fault {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("every code has a real status");
        let wait = self.0.retry_after_ms.map(|wait| [(RETRY_AFTER, wait.div_ceil(1_000))]);
        (status, [(CONTENT_TYPE, "application/problem+json")], wait, axum::Json(self.0)).into_response()
    }
}

/// A JSON body of at most `LIMIT` bytes, whatever type it claims, so that a bare `curl -d` works.
pub struct Body<T, const LIMIT: usize = 4_096>(pub T);

impl<T: DeserializeOwned, S: Sync, const LIMIT: usize> FromRequest<S> for Body<T, LIMIT> {
    type Rejection = Fault;

    async fn from_request(request: Request, _: &S) -> Result<Self, Fault> {
        let bytes =
            tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(request.into_body(), LIMIT)).await;
        let bytes = bytes.map_err(|_| Fault::invalid("the body took too long to arrive"))?;
        let bytes = bytes.map_err(|_| problem(Code::TooLarge, format!("the limit is {LIMIT} bytes")))?;
        // Serde would also take a list in place of an object.
        if bytes.trim_ascii_start().first() != Some(&b'{') {
            return Err(Fault::invalid("the body must be a JSON object"));
        }
        serde_json::from_slice(&bytes).map(Self).map_err(Fault::invalid)
    }
}

/// What another extractor finds in a request's path, query or headers.
pub struct Valid<T>(pub T);

impl<T: FromRequestParts<S, Rejection: Display>, S: Sync> FromRequestParts<S> for Valid<T> {
    type Rejection = Fault;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Fault> {
        T::from_request_parts(parts, state).await.map(Self).map_err(Fault::invalid)
    }
}
