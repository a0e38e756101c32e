//! Whether another copy of the wallet may have paid a draft's reference.
//!
//! A folder with no network never learns what took its slots, so its rows stay pending. Only a draft can show that one
//! of them lost.

use super::Draft;
use crate::{
    Client, Error, Fate, Payment,
    wallet::{SHORT, outbox::Transaction, paid::Unnamed},
};
use futures_util::future::join_all;
use lantern_protocol::{
    Address, Slot, Transfer,
    history::{Direction, MAX_LIMIT, Order, Search},
};
use lantern_wallet_rules::{Asked, PATIENCE, names_nothing};
use std::{collections::BTreeMap, iter, ops::Range};
use tokio::time::timeout;

/// Notes in `draft` the slots of its lane that pay the same, or may, if it has a reference. The account has been `debited` so
/// much before it.
pub(super) async fn note_alike(client: &Client, draft: &mut Draft, debited: u128) {
    let transfer = &draft.transfer;
    if names_nothing(transfer.reference) {
        return;
    }
    let slots = transfer.lane().first()..transfer.sequence;
    let shown = shown(client, transfer.sender, slots.clone()).await;
    let same = shown.values().filter(|it| pay_the_same(it, transfer));
    draft.alike = same.map(|it| it.sequence).collect();

    // The slots that nobody shows have paid the rest, and each of them at least one unit.
    let rest = debited.saturating_sub(shown.values().map(debit).sum());
    let may_hide = match slots.end - slots.start - shown.len() as u64 {
        0 => false,
        1 => rest == transfer.amount.into(),
        unseen => rest >= u128::from(transfer.amount) + u128::from(unseen - 1),
    };
    if may_hide {
        let starts = iter::once(slots.start).chain(shown.keys().map(|it| it + 1));
        let ends = shown.keys().copied().chain([slots.end]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end);
        draft.unshown = gaps.filter(|gap| !gap.is_empty()).collect();
    }
}

/// The transfers in these `slots`, by sequence, as far as gateways and indexers prove them in time.
async fn shown(client: &Client, sender: Address, slots: Range<u64>) -> BTreeMap<u64, Transfer> {
    let wait = PATIENCE.max(client.time_left() / 3);
    let client = client.within(wait);
    let recent = slots.clone().rev().take(SHORT);
    let recent = join_all(recent.map(|sequence| client.receipt(Slot { sender, sequence })));

    let mut listed = BTreeMap::new();
    let list = async {
        let mut search = Search {
            direction: Some(Direction::Out),
            order: Order::Oldest,
            limit: Some(MAX_LIMIT),
            ..Search::account(sender)
        };
        while let Some(history) = client.history()
            && let Ok(page) = history.page(&search).await
        {
            listed.extend(
                page.records
                    .iter()
                    .map(|it| (it.transfer.sequence, it.transfer)),
            );
            if !page.more {
                break;
            }
            search.cursor = Some(page.cursor);
        }
    };
    let (recent, _) = tokio::join!(recent, timeout(wait, list));

    let recent = recent.iter().flatten().map(|it| *it.transfer());
    listed.extend(recent.map(|it| (it.sequence, it)));
    listed.retain(|sequence, _| slots.contains(sequence));
    listed
}

/// What `transfer` adds to its lane's debits.
fn debit(transfer: &Transfer) -> u128 {
    transfer.base().unwrap_or(transfer.amount.into())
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
    let mut agrees = in_lane.map(debit).sum::<u128>() == debited;
    let unshown = draft.unshown.iter().cloned().flatten();
    let mut suspects = (draft.alike.range(..transfer.sequence).copied()).chain(unshown);
    while agrees && let Some(sequence) = suspects.next() {
        agrees = books.by_sequence(sequence)?.is_some_and(|row| {
            row.fate != Fate::Pending || pay_the_same(&row.signed.transfer, &transfer)
        });
    }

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
