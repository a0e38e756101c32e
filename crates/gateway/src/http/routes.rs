//! The handlers. Each one's documentation is its entry in the OpenAPI file.

use super::extract::{Body, Fault, Valid};
use crate::{Engine, problem::problem};
use axum::{
    Extension, Json,
    extract::{self, Path},
    http::HeaderMap,
    response::{
        IntoResponse,
        sse::{Event, KeepAlive, Sse},
    },
};
use futures_util::stream;
use lantern_protocol::{
    Address, Genesis, Query, ReadProof, Receipt, Signed, SignedTransfer, Slot, UndecidedPage,
    api::{AccountView, Code, Delivered, NetworkStatus, UndecidedQuery},
};
use serde::Deserialize;

/// Room for a receipt in which a third of the committee cut every run short.
const RECEIPT_LIMIT: usize = 2 << 20;

type Caller = Extension<Engine>;
type Reply<T> = Result<Json<T>, Fault>;

/// The genesis
///
/// Its hash is the network's id. A client that verifies anything must get that id from a source that it
/// trusts, not from a gateway.
pub async fn network(Extension(engine): Caller) -> Json<Genesis> {
    Json(engine.network().genesis().clone())
}

/// The network, as this gateway sees it
pub async fn status(Extension(engine): Caller) -> Reply<NetworkStatus> {
    Ok(Json(engine.status().await?))
}

/// Pay
///
/// Waits for the receipt. Sending the same transfer again, to any gateway, returns a receipt and never pays
/// twice. Status 202 means that the outcome is still open: send the same transfer again.
pub async fn pay(Extension(engine): Caller, Body(signed): Body<SignedTransfer>) -> Reply<Receipt> {
    Ok(Json(engine.pay(signed).await?))
}

/// Deliver a receipt
///
/// Hands it to the validators, however late or often. The answer comes once a quorum has stored it.
pub async fn deliver(
    Extension(engine): Caller,
    Body(receipt): Body<Receipt, RECEIPT_LIMIT>,
) -> Reply<Delivered> {
    Ok(Json(engine.deliver(receipt).await?))
}

/// Look at an account
///
/// Cheap, and unverified: it is the word of a few validators. Use a quorum read for anything that matters.
pub async fn look(
    Extension(engine): Caller,
    Valid(Path(address)): Valid<Path<Address>>,
) -> Reply<AccountView> {
    Ok(Json(engine.look(address).await?))
}

/// Fetch a receipt
pub async fn receipt(
    Extension(engine): Caller,
    Valid(Path((sender, sequence))): Valid<Path<(Address, u64)>>,
) -> Reply<Receipt> {
    Ok(Json(engine.receipt(Slot { sender, sequence }).await?))
}

#[derive(Deserialize)]
pub struct Resume {
    cursor: Option<String>,
}

/// Follow the payments to an account
///
/// Server-sent events. Each one's data is a `PaymentEvent`, and its id is that event's cursor, so a
/// browser's `EventSource` resumes by itself. An event comes at least every few seconds.
pub async fn payments(
    Extension(engine): Caller,
    Valid(Path(address)): Valid<Path<Address>>,
    Valid(extract::Query(Resume { cursor })): Valid<extract::Query<Resume>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Fault> {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()).map(str::to_owned);
    let mut events = engine.payments(address, resumed.or(cursor)).await?;
    let events = stream::poll_fn(move |task| {
        events
            .poll_recv(task)
            .map(|next| next.map(|event| Event::default().id(&event.cursor).json_data(&event)))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::new().interval(std::time::Duration::from_secs(5))))
}

/// Read an account from a quorum
///
/// The proof reflects every transfer from or to the account that was certified before the request. Use a
/// new random nonce each time, and verify the proof.
pub async fn read(Extension(engine): Caller, Body(query): Body<Query>) -> Reply<ReadProof> {
    Ok(Json(engine.read(query).await?))
}

/// List undecided transfers
///
/// One signed page from each of a quorum of validators. The list is their union.
pub async fn undecided(
    Extension(engine): Caller,
    Body(query): Body<UndecidedQuery>,
) -> Reply<Vec<Signed<UndecidedPage>>> {
    Ok(Json(engine.undecided(query).await?))
}

/// Whether the gateway runs
pub async fn health(Extension(engine): Caller) -> Result<&'static str, Fault> {
    engine.status().await?;
    Ok("ok\n")
}

/// Whether the gateway reaches a quorum of voting validators
pub async fn ready(Extension(engine): Caller) -> Result<&'static str, Fault> {
    let NetworkStatus { voting, quorum, .. } = engine.status().await?;
    if voting < quorum {
        return Err(
            problem(Code::Unavailable, format!("{voting} validators vote, and it takes {quorum}")).into()
        );
    }
    Ok("ready\n")
}
