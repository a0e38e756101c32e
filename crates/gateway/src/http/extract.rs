//! Reading requests, so that every way of getting one wrong ends in problem+json.

use crate::{Engine, problem::problem};
use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Request},
    http::{
        StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use lantern_http::{Caller, has_long_string};
use lantern_protocol::api::{Code, Problem};
use serde::de::DeserializeOwned;
use std::{convert::Infallible, fmt::Display};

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
        let wait = self
            .0
            .retry_after_ms
            .map(|wait| [(RETRY_AFTER, wait.div_ceil(1_000))]);
        (
            status,
            [(CONTENT_TYPE, "application/problem+json")],
            wait,
            axum::Json(self.0),
        )
            .into_response()
    }
}

/// The engine, charging whoever sent the request.
pub struct Charged(pub Engine);

impl<S: Sync> FromRequestParts<S> for Charged {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let engine: &Engine = parts
            .extensions
            .get()
            .expect("the router gives each request the engine");
        let caller: &Caller = parts
            .extensions
            .get()
            .expect("the server gives each request its caller");
        Ok(Self(engine.for_client(caller.client())))
    }
}

/// A JSON body, whatever type it claims, so that a bare `curl -d` works. The server has already bounded it.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Fault;

    async fn from_request(request: Request, state: &S) -> Result<Self, Fault> {
        let bytes = Bytes::from_request(request, state)
            .await
            .map_err(Fault::invalid)?;
        Ok(Self(parse(&bytes)?))
    }
}

pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Problem> {
    // Serde would also take a list in place of an object.
    if json.trim_ascii_start().first() != Some(&b'{') {
        return Err(problem(Code::Invalid, "the body must be a JSON object"));
    }
    if has_long_string(json) {
        return Err(problem(Code::Invalid, "a string in the body is too long"));
    }
    serde_json::from_slice(json).map_err(|error| problem(Code::Invalid, error))
}

/// What another extractor finds in a request's path, query or headers.
pub struct Valid<T>(pub T);

impl<T: FromRequestParts<S, Rejection: Display>, S: Sync> FromRequestParts<S> for Valid<T> {
    type Rejection = Fault;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Fault> {
        T::from_request_parts(parts, state)
            .await
            .map(Self)
            .map_err(Fault::invalid)
    }
}

#[test]
fn an_error_does_not_quote_a_long_body() {
    use lantern_protocol::{Receipt, Slot};
    for text in ["\x7f", r#"\""#, r"\\"] {
        let body = format!(r#"{{"inclusion":"{}"}}"#, text.repeat(100_000));
        let problem = parse::<Receipt>(body.as_bytes()).unwrap_err();
        assert!(problem.detail.len() < 100, "{} bytes", problem.detail.len());
    }

    let sender = lantern_protocol::Address([7; 32]);
    let spaces = " ".repeat(10_000);
    let body = format!(r#"{{"sender":"{sender}",{spaces}"note":"\\",{spaces}"sequence":1}}"#);
    assert_eq!(
        parse(body.as_bytes()),
        Ok(Slot {
            sender,
            sequence: 1
        })
    );
}
