//! One request: take room for it, read its body, run the router, and charge for the answer.

use crate::{Caller, caller::read_in_time, connection::Connection, server::Site};
use axum::{
    body::{Body, HttpBody as _},
    http::{Request, StatusCode, Version, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::{StreamExt as _, stream};
use hyper::{body::Incoming, service::Service as _};
use lantern_net::Grant;
use std::{io, sync::Arc, time::Duration};
use tokio::time::sleep;

/// How long a request waits for room before it is refused.
const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);

/// What a header takes in memory beyond its name and value.
const HEADER_OVERHEAD: usize = 128;

/// A body is held as it came, and once more as the handler parses it.
const BODY_COPIES: usize = 2;

/// Why a request never reached the router.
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

/// Fails only once the connection is closing.
pub(crate) async fn answer(
    site: Arc<Site>,
    connection: Arc<Connection>,
    request: Request<Incoming>,
) -> io::Result<Response> {
    let token = site.directory.by_token(request.headers());
    let payer = match &token {
        Ok(Some(payer)) => payer.clone(),
        _ => site.directory.by_address(connection.peer, connection.number, request.headers()),
    };
    if payer.has_token() {
        connection.mark_known(&site.tables, payer.identity);
    } else if request.version() < Version::HTTP_2 {
        connection.mark_cheap();
    }
    let caller = Caller::new(payer, connection);

    let handled = match token {
        Ok(_) => handle(&site, &caller, request).await,
        Err(refusal) => Err(refusal),
    };
    let (parts, body) = handled.unwrap_or_else(site.refuse).into_parts();

    let body = match body.size_hint().exact() {
        Some(0) => body,
        Some(_) => {
            let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(io::Error::other)?;
            caller.hold(bytes).ok_or(io::ErrorKind::ConnectionAborted)?.into()
        }
        None => endless(caller, body),
    };
    Ok(Response::from_parts(parts, body))
}

async fn handle(site: &Site, caller: &Caller, request: Request<Incoming>) -> Result<Response, Refusal> {
    let (mut parts, body) = request.into_parts();
    let limit = (site.limits.body_bytes)(parts.uri.path());
    let length = body.size_hint().exact().map_or(Ok(limit), usize::try_from).unwrap_or(usize::MAX);
    if length > limit {
        return Err(Refusal::TooLarge(limit));
    }

    let head = head_bytes(&parts);
    let mut grant = take_room(caller, head + BODY_COPIES * length).await?;
    let body = read_in_time(&grant, length, read(body, length)).await.ok_or(Refusal::Unfinished)??;
    grant.resize(head + BODY_COPIES * body.len());

    parts.extensions.insert(caller.clone());
    let Ok(response) = site.router.call(Request::from_parts(parts, Body::from(body))).await;
    Ok(response)
}

fn head_bytes(parts: &Parts) -> usize {
    let headers =
        parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD);
    parts.uri.path_and_query().map_or(0, |target| target.as_str().len()) + headers.sum::<usize>()
}

async fn take_room(caller: &Caller, bytes: usize) -> Result<Grant, Refusal> {
    let class = &caller.payer.class;
    let identity = caller.payer.identity;
    if let Some(grant) = class.requests.budget.try_take(identity, bytes) {
        return Ok(grant);
    }

    // Boxed, so that the many requests which never wait do not carry its state.
    let waiting = Box::pin(async {
        let place = class.waiting.admit(identity);
        tokio::select! {
            grant = class.requests.budget.take(identity, bytes) => Ok(grant),
            () = place.evicted() => Err(Refusal::Overloaded),
            () = sleep(WAIT_FOR_ROOM) => Err(Refusal::Overloaded),
        }
    });
    waiting.await
}

/// Copies each piece out at once. A client could otherwise send one byte at a time, and have each pin a buffer.
async fn read(body: Incoming, limit: usize) -> Result<Bytes, Refusal> {
    let mut bytes = Vec::with_capacity(body.size_hint().lower() as usize);
    let mut pieces = Body::new(body).into_data_stream();
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|_| Refusal::Unfinished)?;
        if bytes.len() + piece.len() > limit {
            return Err(Refusal::TooLarge(limit));
        }
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes.into())
}

/// An answer of unknown length holds a place for as long as it goes on, and breaks off if that is evicted. It must
/// not end cleanly then, or the client would take part of a download for the whole.
fn endless(caller: Caller, body: Body) -> Body {
    let place = caller.payer.class.streams.admit(caller.payer.identity);
    let parts =
        stream::unfold((body.into_data_stream(), caller, place), async |(mut parts, caller, place)| {
            let part = tokio::select! {
                biased;
                () = place.evicted() => Err(axum::Error::new("evicted")),
                part = parts.next() => part?,
            };
            place.touch();
            let part = part.and_then(|bytes| caller.hold(bytes).ok_or_else(|| axum::Error::new("unread")));
            Some((part, (parts, caller, place)))
        });
    Body::from_stream(parts)
}
