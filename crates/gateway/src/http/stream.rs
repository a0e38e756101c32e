//! Many payments over one WebSocket.
//!
//! One task reads and writes, and writes first. So a client that stops reading stops being read, and what
//! waits for it is bounded by what it had been admitted.

use super::{extract::Valid, openapi::Problems, routes::Sending};
use crate::{Engine, Submitter};
use axum::{
    Extension,
    extract::{
        Query,
        ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code},
    },
    response::Response,
};
use futures_util::{FutureExt as _, SinkExt as _};
use lantern_protocol::{MAX_BATCH, Transfer, api::StreamRequest, encode};
use std::time::Duration;

/// The bytes of [`MAX_BATCH`] signed transfers, and their count.
const MAX_MESSAGE: usize = 4 + MAX_BATCH * (Transfer::SIZE + 64);

const PING_EVERY: Duration = Duration::from_secs(20);

/// Pay many
///
/// A WebSocket of binary messages in Borsh. The client sends lists of up to 8,192 signed transfers. The
/// gateway sends outcomes, in any order: a bundle of receipts, or the slots that it has let go of and why.
/// `docs/protocol.md` gives the bytes.
#[utoipa::path(
    get, path = "/v1/stream", operation_id = "stream", params(Sending),
    responses((status = 101, description = "It is open"), Problems),
)]
pub async fn open(
    Extension(engine): Extension<Engine>,
    Valid(Query(Sending { copy })): Valid<Query<Sending>>,
    Valid(upgrade): Valid<WebSocketUpgrade>,
) -> Response {
    let upgrade =
        upgrade.max_message_size(MAX_MESSAGE).max_frame_size(MAX_MESSAGE).read_buffer_size(16 << 10);
    upgrade.on_upgrade(async move |socket| drop(serve(socket, engine.for_copies(copy)).await))
}

async fn serve(mut socket: WebSocket, engine: Engine) -> Result<(), axum::Error> {
    let (submitter, mut outcomes) = engine.stream();
    let mut pings = tokio::time::interval_at(tokio::time::Instant::now() + PING_EVERY, PING_EVERY);
    loop {
        tokio::select! {
            biased;
            outcome = outcomes.recv() => {
                let Some(first) = outcome else { return close(socket, close_code::AGAIN, "read faster").await };
                let mut next = Some(first);
                while let Some(outcome) = next {
                    socket.feed(Message::binary(encode(&outcome))).await?;
                    next = outcomes.recv().now_or_never().flatten();
                }
                socket.flush().await?;
            }
            _ = pings.tick() => socket.send(Message::Ping(Default::default())).await?,
            message = socket.recv() => match message {
                None => return Ok(()),
                Some(Err(_)) => return close(socket, close_code::SIZE, "the message is malformed or too large").await,
                Some(Ok(message)) => if !take(&submitter, message).await {
                    return close(socket, close_code::INVALID, "send binary lists of signed transfers").await;
                },
            },
        }
    }
}

/// Returns whether the message made sense.
async fn take(submitter: &Submitter, message: Message) -> bool {
    match message {
        Message::Binary(bytes) => match StreamRequest::decode(&bytes) {
            Ok(request) => submitter.submit(request).await,
            Err(_) => return false,
        },
        Message::Text(_) => return false,
        Message::Ping(_) | Message::Pong(_) | Message::Close(_) => {}
    }
    true
}

async fn close(mut socket: WebSocket, code: u16, reason: &'static str) -> Result<(), axum::Error> {
    socket.send(Message::Close(Some(CloseFrame { code, reason: reason.into() }))).await
}
