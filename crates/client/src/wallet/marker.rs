//! Paying [a marker](lantern_wallet_rules::marker) before payments whose bytes another copy could sign for something else.
//! A deposit with no key is a new payment each time, so its marker is random. One marker serves a run of a list.

use super::{
    Fate, Payment, Sent, Wallet,
    outbox::Transaction,
    paid::{lookup, unsigned},
    till::LOOK_AGAIN,
};
use crate::Error;
use lantern_protocol::{MAX_RUN, Transfer};
use lantern_wallet_rules::{Asked, has_nonce, is_marker, marker, marker_of_run, order_of, reach};
use std::collections::BTreeSet;
use tokio::time::sleep;

impl Wallet {
    /// The marker for a run of `new` payments, if one of them needs it. That of a deposit has these `random` bytes.
    pub(super) fn marker_of(&self, new: &[Payment], random: [u8; 8]) -> Option<Transfer> {
        let mut fixed = (new.iter()).filter(|it| !it.gets_nonce(self.is_in_order));
        let first = fixed.find_map(|it| match it.key {
            Some(_) => self.asker().about(it).marker(),
            None => (self.is_deposit).then(|| marker(self.address(), random)),
        });
        Some(marker_of_run(first?, new.len()))
    }

    /// Sends the marker that another call has left pending in the last slot, if one has.
    pub(super) async fn help_marker(&self) -> Result<(), Error> {
        let last = self.transact(|books| Ok(books.sent(1)?.pop())).await?;
        let Some(marker) = last.and_then(if_pending_marker) else {
            return Ok(());
        };
        match self.confirm_marker(marker).await {
            Err(Error::Overtaken) => Ok(()),
            confirmed => confirmed,
        }
    }

    /// However a marker ends, its payment is not signed, and another copy may be about to make it.
    pub(super) async fn confirm_marker(&self, marker: Transfer) -> Result<(), Error> {
        let wallet = Self {
            till: None,
            ..self.clone()
        };
        // A process that waits for its turn may have a better link.
        let is_decided = async {
            sleep(4 * LOOK_AGAIN).await;
            while !matches!(
                self.fate(marker.sequence).await?,
                Some(Fate::Confirmed | Fate::Beaten)
            ) {
                sleep(4 * LOOK_AGAIN).await;
            }
            Ok::<_, Error>(())
        };
        let confirmed = tokio::select! {
            biased;
            confirmed = wallet.confirm(marker) => Some(confirmed),
            decided = is_decided => decided.map(|()| None)?,
        };
        let confirmed = match confirmed {
            Some(confirmed) => confirmed,
            None => wallet.confirm(marker).await,
        };
        match confirmed {
            Ok(_) => Ok(()),
            Err(Error::Pending(hint)) => Err(Error::Unanswered(hint)),
            Err(Error::Beaten(_) | Error::Void(_) | Error::ReceiptExpired) => Err(Error::Overtaken),
            Err(error) => Err(error),
        }
    }
}

fn if_pending_marker(sent: Sent) -> Option<Transfer> {
    Some(sent.signed.transfer).filter(|it| sent.fate == Fate::Pending && is_marker(it))
}

/// What the account's last slot holds.
pub(super) enum Last {
    /// The marker of the payments. Or one of them that is no order, after a marker that reaches the rest.
    Theirs,
    PendingMarker(Transfer),
    Other,
}

pub(super) fn last_slot(
    books: &Transaction<'_>,
    next: u64,
    marker: Transfer,
    payments: &[Payment],
) -> Result<Last, Error> {
    let Some(sequence) = next.checked_sub(1) else {
        return Ok(Last::Other);
    };
    let Some(certified) = books.receipt(sequence)?.map(|it| *it.transfer()) else {
        let pending = books.by_sequence(sequence)?.and_then(if_pending_marker);
        return Ok(pending.map_or(Last::Other, Last::PendingMarker));
    };
    if certified == (Transfer { sequence, ..marker }) {
        return Ok(Last::Theirs);
    }
    let mut is_theirs = false;
    for payment in payments {
        is_theirs |= payment.key.as_deref().and_then(order_of).is_none()
            && lookup(books, payment)?.is_some_and(|it| it.signed.transfer == certified);
    }
    if !is_theirs {
        return Ok(Last::Other);
    }
    let last = sequence + unsigned(books, payments)?.len() as u64;
    let earlier = books.live_from(next.saturating_sub(MAX_RUN as u64))?;
    let is_reached = (earlier.iter()).any(|it| is_marker(it) && reach(it).contains(&last));
    Ok(if is_reached {
        Last::Theirs
    } else {
        Last::Other
    })
}

/// The rows that are settled, among those which another copy's markers reach. So it has all that [`doubt_the_shared`] doubts.
pub(super) fn shared(books: &Transaction<'_>) -> Result<Vec<Sent>, Error> {
    let winners = books.winners(0..i64::MAX as u64)?;
    let slots = BTreeSet::from_iter(winners.iter().filter(|it| is_marker(it)).flat_map(reach));
    let mut rows = Vec::new();
    for slot in slots {
        rows.extend(books.by_sequence(slot)?);
    }
    doubt_the_shared(books, &mut rows)?;
    rows.retain(|it| it.fate == Fate::Settled);
    Ok(rows)
}

/// Calls those of `rows` only [settled](Fate::Settled) whose transfers another copy may have signed too, for other payments.
/// Its marker has beaten an earlier row, and reaches them.
pub(super) fn doubt_the_shared(books: &Transaction<'_>, rows: &mut [Sent]) -> Result<(), Error> {
    let slots = rows.iter().map(|it| it.signed.transfer.sequence);
    let Some((first, last)) = slots.clone().min().zip(slots.max()) else {
        return Ok(());
    };
    let mut theirs = books.winners(first.saturating_sub(MAX_RUN as u64)..last)?;
    theirs.retain(is_marker);
    let Some(first) = theirs.iter().map(|it| it.sequence).min() else {
        return Ok(());
    };
    let mut ours = Vec::new();
    for marker in books.live_from(first)?.into_iter().filter(is_marker) {
        ours.extend(books.is_own(marker.sequence)?.then_some(marker.sequence));
    }

    for row in rows.iter_mut().filter(|it| it.fate == Fate::Confirmed) {
        let (transfer, key) = (row.signed.transfer, row.key.as_deref());
        let asked = Asked {
            transfer,
            key,
            is_rest: false,
        };
        let has_slot = |marker: &Transfer| {
            let between = marker.sequence..=transfer.sequence;
            reach(marker).contains(&transfer.sequence)
                && !ours.iter().any(|it| between.contains(it))
        };
        if theirs.iter().any(has_slot)
            && !(asked.is_told_by_its_bytes() || has_nonce(&transfer))
            && books.is_own(transfer.sequence)?
        {
            row.fate = Fate::Settled;
        }
    }
    Ok(())
}
