//! Whether another copy of the wallet may have paid a draft's reference.
//!
//! A folder with no network never learns what took its slots, so its rows stay pending. Only a draft can show that one
//! of them lost.

use super::Draft;
use crate::{
    Client, Error, Payment,
    wallet::{SHORT, outbox::Transaction, paid::Unnamed},
};
use futures_util::future::join_all;
use lantern_protocol::{
    Reference, Slot, Transfer,
    history::{Direction, Search},
};
use lantern_wallet_rules::{Asked, PATIENCE};
use std::collections::BTreeSet;
use tokio::time::timeout;

/// The slots that pay the same as `transfer`, if it has a reference, as far as gateways and indexers show them.
pub(super) async fn alike(client: &Client, transfer: &Transfer) -> BTreeSet<u64> {
    if transfer.reference == Reference::default() {
        return BTreeSet::new();
    }
    let (sender, wait) = (transfer.sender, PATIENCE.max(client.time_left() / 3));
    let client = client.within(wait);
    let slots = (transfer.lane().first()..transfer.sequence)
        .rev()
        .take(SHORT);
    let recent = join_all(slots.map(|sequence| client.receipt(Slot { sender, sequence })));
    let search = Search {
        direction: Some(Direction::Out),
        reference: Some(transfer.reference),
        ..Search::account(sender)
    };
    let page = async {
        timeout(wait, client.history()?.page(&search))
            .await
            .ok()?
            .ok()
    };
    let (recent, page) = tokio::join!(recent, page);

    let listed = page
        .iter()
        .flat_map(|it| &it.records)
        .map(|it| &it.transfer);
    let shown = recent
        .iter()
        .flatten()
        .map(|it| it.transfer())
        .chain(listed);
    shown
        .filter(|it| pay_the_same(it, transfer))
        .map(|it| it.sequence)
        .collect()
}

/// Fails unless the folder knows every earlier transfer of the account, and none from elsewhere looks like the draft's.
/// The account has been `debited` so much before that slot.
pub(super) fn check(books: &Transaction<'_>, draft: &Draft, debited: u128) -> Result<(), Error> {
    let transfer = draft.transfer;
    let earlier = Unnamed::new(books.unnamed(0..transfer.sequence)?, &(0..=u64::MAX));
    let asked = Asked {
        transfer,
        key: None,
        is_rest: false,
    };

    let rows = books.live_from(0)?;
    let slots = transfer.lane().first()..transfer.sequence;
    let in_lane = rows.iter().filter(|it| slots.contains(&it.sequence));
    let sum: u128 = in_lane
        .map(|it| it.base().unwrap_or(it.amount.into()))
        .sum();
    let known = rows.iter().filter(|it| pay_the_same(it, &transfer));
    let agrees = sum == debited
        && draft
            .alike
            .is_subset(&known.map(|it| it.sequence).collect());

    if agrees && books.unknown(0..transfer.sequence)? == 0 && earlier.closest(asked).is_none() {
        return Ok(());
    }
    Err(Error::BadDraft(
        "another copy of this wallet may have paid that reference. If you have checked, add --not-paid-before",
    ))
}

fn pay_the_same(one: &Transfer, other: &Transfer) -> bool {
    Payment::of(one, None) == Payment::of(other, None)
}
