//! Noticing a second receipt for a slot that is held.
//!
//! That takes more than `f` faults, as when operators accept the loss of every disk. Both receipts verify, so this
//! history is then not the network's, and no repair can make it so. It still answers, but never again as complete.
//!
//! The ledger knows only slots, so the intake passes on the latest transfers that it takes for repeats. Any rival that
//! is not among those fails the next audit.

use crate::{
    intake::Intake,
    mend::rest_after,
    search::SearchError,
    shared::View,
    store::{Filter, Key, StoreError},
};
use lantern_protocol::{Transfer, encode, history::Order};
use std::{
    collections::HashSet,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// The note that holds a slot with two receipts.
pub const NOTE: &str = "rival";

const POLL: Duration = Duration::from_millis(200);

/// Compares repeats with what is stored, for ever.
pub async fn look_for_rivals(intake: &Intake) -> Result<Infallible, StoreError> {
    let shared = intake.shared();
    let mut repeats = Vec::new();
    loop {
        sleep(POLL).await;
        if repeats.is_empty() {
            repeats = intake.take_repeats();
            continue;
        }

        let view = intake.committed().await;
        let began = Instant::now();
        // Other tasks report a database that fails.
        let Ok(found) = first_rival(&view, &repeats).await else {
            continue;
        };
        repeats.clear();
        if let Some(rival) = found {
            tracing::error!(id = %rival.id(), "the network has certified a rival of a stored transfer");
            *shared.rival.lock() = Some(rival.slot());
            let note = Arc::<[u8]>::from(encode(&Some(rival.slot())));
            (shared.insist(|| view.store.set_note(NOTE, note.clone()))).await?;
        }
        rest_after(began).await;
    }
}

async fn first_rival(view: &View, repeats: &[Transfer]) -> Result<Option<Transfer>, SearchError> {
    let stored = stored_among(view, repeats).await?;
    for repeat in repeats.iter().filter(|it| !stored.contains(it)) {
        if let Some(row) = view.look_up(Key::Slot(repeat.slot())).await?
            && view.receipt(row).await?.inclusion.transfer != *repeat
        {
            return Ok(Some(*repeat));
        }
    }
    Ok(None)
}

/// One search for all of `transfers`, since nearly always all are there.
async fn stored_among(
    view: &View,
    transfers: &[Transfer],
) -> Result<HashSet<Transfer>, SearchError> {
    let key = |transfer: &Transfer| view.store.salt.hash(Key::Id(transfer.id()));
    let filter = Filter {
        keys: transfers.iter().map(key).collect(),
        issued: None,
    };
    let (mut stored, mut unsearched) = (HashSet::new(), view.head.window());
    while unsearched.is_some() && !transfers.iter().all(|it| stored.contains(it)) {
        let (rows, rest) = (view.find(&filter, unsearched, Order::Newest, transfers.len())).await?;
        stored.extend(rows.iter().map(|row| row.transfer));
        unsearched = rest;
    }
    Ok(stored)
}
