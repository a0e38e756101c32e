//! Many payments over one WebSocket.
//!
//! Reading and writing do not wait for each other. Each outcome is taken from the engine at once, and charged to
//! the client by the byte until it is written, so a client that stops reading is cut off.

use super::{
    committee,
    extract::{Charged, Fault},
    openapi::Problems,
};
use crate::{Engine, Outcomes, Submitter};
use axum::{extract::Request, response::Response};
use lantern_http::websocket::{self, Close, Receiver, Sender};
use lantern_protocol::{MAX_BATCH, Slot, Transfer, api::StreamRequest, encode};

/// The bytes of [`MAX_BATCH`] signed transfers and of as many withdrawn slots, each list with its count.
const MAX_MESSAGE: usize =
    (4 + MAX_BATCH * (Transfer::SIZE + 64)) + (4 + MAX_BATCH * size_of::<Slot>());

const NONSENSE: Close = Close {
    code: 1007,
    reason: "send binary lists of signed transfers",
};
const ENDED: Close = Close {
    code: 1013,
    reason: "the gateway has ended this stream",
};

/// Pay many
///
/// A WebSocket of binary messages in Borsh. The client sends lists of up to 8,192 signed transfers. The
/// gateway sends outcomes, in any order: a bundle of receipts, or the slots that it has let go of and why.
/// `docs/protocol.md` gives the bytes.
#[utoipa::path(
    get, path = "/v1/stream", operation_id = "stream",
    responses((status = 101, description = "It is open"), Problems),
)]
pub async fn open(Charged(engine): Charged, request: Request) -> Result<Response, Fault> {
    let outdated = committee::outdated(&engine, request.uri().query());
    let session = move |receiver, sender| serve(engine, receiver, sender, outdated);
    websocket::accept(request, MAX_MESSAGE, session).map_err(Fault::invalid)
}

async fn serve(
    engine: Engine,
    receiver: Receiver,
    sender: Sender,
    outdated: impl Future<Output = ()>,
) -> Close {
    let (submitter, outcomes) = engine.stream();
    let exchange = async {
        tokio::select! {
            close = read(receiver, submitter) => close,
            close = write(outcomes, sender) => close,
        }
    };
    tokio::select! {
        biased;
        () = outdated => ENDED,
        close = exchange => close,
    }
}

async fn read(mut receiver: Receiver, submitter: Submitter) -> Close {
    loop {
        let message = match receiver.recv().await {
            Ok(message) => message,
            Err(close) => return close,
        };
        if !take(&submitter, &message.bytes).await {
            return NONSENSE;
        }
    }
}

/// Returns whether the message made sense.
async fn take(submitter: &Submitter, message: &[u8]) -> bool {
    match StreamRequest::decode(message) {
        Ok(request) if request.transfers.len() <= MAX_BATCH => submitter.submit(request).await,
        _ => return false,
    }
    true
}

async fn write(mut outcomes: Outcomes, sender: Sender) -> Close {
    while let Some(outcome) = outcomes.recv().await {
        sender.send(&encode(&outcome));
    }
    ENDED
}
