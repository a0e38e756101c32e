//! The handlers. Each one's documentation is its entry in the OpenAPI file.

use super::{
    problem::{Asked, Fault, Problems},
    turns::Visitor,
};
use crate::{
    blocking::blocking,
    position,
    search::record,
    shared::{Shared, View},
    store::{Key, Row},
};
use axum::{Extension, Json};
use lantern_protocol::{
    Address, Digest, Genesis, Rank, Receipt, Slot,
    api::RosterList,
    encode,
    history::{Holes, IndexerStatus, Opening, Order, Page, Record, Search, Volume, VolumeQuery},
};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};

/// About how many holes one page lists.
const HOLES_IN_A_PAGE: usize = 1_000;

/// How long an answer waits for all that a quorum has settled, before it says that it may lack some. Clients turn to
/// another indexer after 5 s.
const PATIENCE: Duration = Duration::from_secs(3);

type Reply<T> = Result<Json<T>, Fault>;

/// The query of a route that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoQuery {}

/// The query of a route that only says where to resume.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resume<T> {
    after: Option<T>,
}

/// Search
///
/// Lists the transfers that meet every condition, or those of the whole network if none is given. Go on from each
/// page's `cursor` while it has `more`. With `order=oldest`, asking from the last cursor again later misses nothing.
#[utoipa::path(
    get, path = "/v1/transfers", params(Search),
    responses((status = 200, description = "One page", body = Page), Problems),
)]
pub async fn search(visitor: Visitor, Asked((), search): Asked<(), Search>) -> Reply<Page> {
    let page = async |view: View| {
        let search = search.clone();
        (visitor.in_turn(async move { Ok(Json(view.page(&search).await?)) })).await
    };
    // The newest transfers begin one order, and end the other. Only a page that should have them needs a fresh view.
    if search.order == Order::Oldest || search.cursor.is_some() {
        let early = page(visitor.view()?).await?;
        let has_newest = match search.order {
            Order::Newest => early.restarted,
            Order::Oldest => !early.more,
        };
        if !has_newest || early.incomplete {
            return Ok(early);
        }
    }
    page(visitor.view_through(search.until, PATIENCE).await?).await
}

/// An account's transfers
///
/// The same as a search for that account.
#[utoipa::path(
    get, path = "/v1/accounts/{address}/transfers", params(("address" = Address, Path), Search),
    responses((status = 200, description = "One page", body = Page), Problems),
)]
pub async fn of_account(
    visitor: Visitor,
    Asked(address, mut query): Asked<Address, Search>,
) -> Reply<Page> {
    if query
        .account
        .replace(address)
        .is_some_and(|named| named != address)
    {
        return Err(Fault::invalid(
            "`account` differs from the address in the path",
        ));
    }
    search(visitor, Asked((), query)).await
}

/// Find a transfer by its id
#[utoipa::path(
    get, path = "/v1/transfers/{id}", params(("id" = Digest, Path)),
    responses((status = 200, description = "The transfer", body = Record), Problems),
)]
pub async fn by_id(visitor: Visitor, Asked(id, _): Asked<Digest, NoQuery>) -> Reply<Record> {
    find_record(visitor, Key::Id(id)).await
}

/// Find a transfer by its slot
#[utoipa::path(
    get, path = "/v1/accounts/{address}/transfers/{sequence}",
    params(("address" = Address, Path, description = "The sender"), ("sequence" = u64, Path)),
    responses((status = 200, description = "The transfer", body = Record), Problems),
)]
pub async fn by_slot(
    visitor: Visitor,
    Asked((sender, sequence), _): Asked<(Address, u64), NoQuery>,
) -> Reply<Record> {
    find_record(visitor, Key::Slot(Slot { sender, sequence })).await
}

/// Fetch a receipt by its transfer's id
#[utoipa::path(
    get, path = "/v1/transfers/{id}/receipt", params(("id" = Digest, Path)),
    responses((status = 200, description = "The receipt", body = Receipt), Problems),
)]
pub async fn receipt_by_id(
    visitor: Visitor,
    Asked(id, _): Asked<Digest, NoQuery>,
) -> Reply<Receipt> {
    find_receipt(visitor, Key::Id(id)).await
}

/// Fetch a receipt by its slot
///
/// The same route as a gateway's, but the receipt never expires.
#[utoipa::path(
    get, path = "/v1/accounts/{address}/receipts/{sequence}",
    params(("address" = Address, Path, description = "The sender"), ("sequence" = u64, Path)),
    responses((status = 200, description = "The receipt", body = Receipt), Problems),
)]
pub async fn receipt_by_slot(
    visitor: Visitor,
    Asked((sender, sequence), _): Asked<(Address, u64), NoQuery>,
) -> Reply<Receipt> {
    find_receipt(visitor, Key::Slot(Slot { sender, sequence })).await
}

/// The row of `key`, and a view that has it. It is denied only by a fresh one.
async fn find(visitor: &Visitor, key: Key) -> Result<(Row, View), Fault> {
    let look_up = |view: View| visitor.in_turn(async move { Ok((view.look_up(key).await?, view)) });
    let (mut row, mut view) = look_up(visitor.view()?).await?;
    if row.is_none() {
        (row, view) = look_up(visitor.view_through(None, PATIENCE).await?).await?;
    }
    if row.is_none() {
        Fault::unless_whole(&view).map_err(Fault::ask_elsewhere)?;
    }
    let row = row.ok_or_else(|| Fault::not_found("this indexer holds no such transfer"))?;
    Ok((row, view))
}

async fn find_record(visitor: Visitor, key: Key) -> Reply<Record> {
    Ok(Json(record(&find(&visitor, key).await?.0)))
}

async fn find_receipt(visitor: Visitor, key: Key) -> Reply<Receipt> {
    let (row, view) = find(&visitor, key).await?;
    (visitor.in_turn(async move { Ok(Json(view.receipt(row).await?)) })).await
}

/// An account's opening balance
///
/// A quorum read counts it as credited, so a history adds up only with it.
#[utoipa::path(
    get, path = "/v1/accounts/{address}/opening", params(("address" = Address, Path)),
    responses((status = 200, description = "The balance, with its proof unless it is zero", body = Opening), Problems),
)]
pub async fn opening(
    visitor: Visitor,
    Asked(address, _): Asked<Address, NoQuery>,
) -> Reply<Opening> {
    let shared = visitor.shared.clone();
    let read = move || {
        let opening = shared.genesis.opening(address);
        opening.map_err(|error| {
            Fault::unavailable(format!(
                "the network folder lacks the genesis state: {error}"
            ))
        })
    };
    visitor.in_turn(blocking(read)).await.map(Json)
}

/// The network's volume over time
#[utoipa::path(
    get, path = "/v1/volume", params(VolumeQuery),
    responses((status = 200, description = "The volume", body = Volume), Problems),
)]
pub async fn volume(visitor: Visitor, Asked((), query): Asked<(), VolumeQuery>) -> Reply<Volume> {
    let view = visitor.view()?;
    visitor
        .in_turn(async move {
            let volume = view.volume(query, position::now()).await?;
            Fault::unless_whole(&view).map(|()| Json(volume))
        })
        .await
}

/// How complete this indexer is
#[utoipa::path(
    get, path = "/v1/status",
    responses((status = 200, description = "The status", body = IndexerStatus), Problems),
)]
pub async fn status(visitor: Visitor) -> Json<IndexerStatus> {
    Json(visitor.shared.status())
}

/// The transfers that this indexer lacks
///
/// Those of the newest checkpoint that it has compared itself with.
#[utoipa::path(
    get, path = "/v1/holes",
    params(("after" = Option<Address>, Query, description = "The last page's `after`")),
    responses((status = 200, description = "One page", body = Holes), Problems),
)]
pub async fn holes(
    visitor: Visitor,
    Asked((), resume): Asked<(), Resume<Address>>,
) -> Reply<Holes> {
    let intake = visitor.shared.intake.lock().clone();
    let intake = intake.ok_or_else(|| Fault::unavailable("the indexer is still loading"))?;
    visitor
        .in_turn(blocking(move || {
            Ok(Json(intake.holes(resume.after, HOLES_IN_A_PAGE)))
        }))
        .await
}

/// Copy the whole history
///
/// For other indexers. The answer is Borsh: `{ entries: [Entry], after: u64 }`. At the end, `after` does not move.
#[utoipa::path(
    get, path = "/v1/entries",
    params(("after" = Option<u64>, Query, format = "uint64", description = "The last page's `after`, or a time in milliseconds times 2^21")),
    responses((status = 200, description = "One page", content_type = "application/octet-stream"), Problems),
)]
pub async fn entries(
    visitor: Visitor,
    Asked((), resume): Asked<(), Resume<u64>>,
) -> Result<Vec<u8>, Fault> {
    let view = visitor.view()?;
    visitor
        .in_turn(async move { Ok(encode(&view.entries(resume.after.unwrap_or(0)).await?)) })
        .await
}

/// The genesis
///
/// Its hash is the network's id. A client that verifies anything must get that id from a source that it trusts.
#[utoipa::path(
    get, path = "/v1/network",
    responses((status = 200, description = "The genesis", body = Genesis), Problems),
)]
pub async fn network(visitor: Visitor) -> Json<Genesis> {
    Json(visitor.shared.network().genesis().clone())
}

/// The rosters that have opened since the genesis
///
/// As at a gateway: up to eight, `after` the one with that number. They say whose keys signed each receipt.
#[utoipa::path(
    get, path = "/v1/rosters", params(("after" = Option<u16>, Query)),
    responses((status = 200, description = "The rosters", body = RosterList), Problems),
)]
pub async fn rosters(
    visitor: Visitor,
    Asked((), Resume { after }): Asked<(), Resume<u16>>,
) -> Reply<RosterList> {
    let known = visitor.shared.network().rosters();
    let rosters = known.page_after(Rank::open(after.unwrap_or(0)));
    (visitor.in_turn(async { Ok(Json(RosterList { rosters })) })).await
}

/// Whether it has caught up, lacks nothing, and is storing new transfers
#[utoipa::path(
    get, path = "/ready",
    responses((status = 200, description = "It is", body = String), Problems),
)]
pub async fn ready(Extension(shared): Extension<Arc<Shared>>) -> Result<&'static str, Fault> {
    match shared.status() {
        IndexerStatus {
            waiting: Some(reason),
            ..
        } => Err(Fault::unavailable(reason)),
        IndexerStatus {
            incomplete: Some(reason),
            ..
        } => Err(Fault::unavailable(reason)),
        IndexerStatus { settled: None, .. } => {
            Err(Fault::unavailable("it reaches too few validators"))
        }
        _ => Ok("following\n"),
    }
}
