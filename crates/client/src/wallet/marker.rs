//! Paying [a marker](lantern_wallet_rules::marker) before payments whose bytes another copy could sign for something else.
//! A deposit with no key is a new payment each time, so its marker is random. One marker serves a run of a list.

use super::{
    Fate, Payment, Sent, Wallet,
    marking_turn::keep,
    outbox::Transaction,
    paid::{lookup, unsigned},
    sign::is_next_slot_taken,
    sync::Synced,
};
use crate::Error;
use lantern_protocol::{MAX_RUN, SignedTransfer, Transfer, entropy};
use lantern_wallet_rules::{Asked, has_nonce, is_marker, marker, marker_of_run, order_of, reach};
use std::{collections::BTreeSet, slice};

impl Wallet {
    /// As [`Self::vet_and_sign`], and first pays a marker if `payments` need one.
    pub(super) async fn mark_and_sign<F: Future<Output = Result<Option<Synced>, Error>>>(
        &self,
        payments: &[Payment],
        vet: impl Fn() -> F,
    ) -> Result<(Vec<SignedTransfer>, usize), Error> {
        if self.marker_of(payments).is_none() {
            return self.vet_and_sign(payments, vet).await;
        }
        // No other task may take the slot after the marker. If another process does, this pays a new one.
        let _alone = self.signing.write().await;
        let turn = self.turn_to_mark(payments).await?;
        let mark = || Box::pin(self.mark(payments, &vet));
        tokio::select! {
            biased;
            signed = self.vet_and_sign_now(payments, mark) => signed,
            never = keep(turn) => match never {},
        }
    }

    /// The marker of the first of `payments` that needs one.
    fn marker_of(&self, payments: &[Payment]) -> Option<Transfer> {
        let random = || (self.is_deposit).then(|| marker(self.address(), entropy::fresh()));
        let mut fixed = (payments.iter()).filter(|it| !it.gets_nonce(self.is_in_order));
        fixed.find_map(|it| match it.key {
            Some(_) => self.asker().about(it).marker(),
            None => random(),
        })
    }

    /// Vets `payments`, and sees that the account's last slot is one that only they can follow.
    async fn mark<F: Future<Output = Result<Option<Synced>, Error>>>(
        &self,
        payments: &[Payment],
        vet: impl Fn() -> F,
    ) -> Result<Option<Synced>, Error> {
        loop {
            let (vetted, asked) = (vet().await?, payments.to_vec());
            let new = self.transact(move |books| unsigned(&books, &asked));
            let new = new.await?;
            let Some(marker) = self.marker_of(&new) else {
                return Ok(vetted);
            };
            let marker = marker_of_run(marker, new.len());
            let synced = match vetted.or(self.recent().await?) {
                Some(synced) => synced,
                None => self.sync_before_signing().await?,
            };
            let (next, asked) = (synced.tally.next, payments.to_vec());
            match (self.transact(move |books| last_slot(&books, next, marker, &asked))).await? {
                Last::Theirs => {
                    let only_slot = Some(next);
                    return Ok(Some(Synced {
                        only_slot,
                        ..synced
                    }));
                }
                // It may be another process's, which then has the time of a read to take the next slot.
                Last::PendingMarker(pending) => {
                    self.confirm_marker(pending).await?;
                    self.set_recent(None);
                }
                Last::Other => match self.pay_marker(marker, payments, synced).await? {
                    None => self.set_recent(None),
                    paid => return Ok(paid),
                },
            }
        }
    }

    /// Gives none if the outbox has learnt of a transfer that `synced` did not count.
    async fn pay_marker(
        &self,
        marker: Transfer,
        payments: &[Payment],
        synced: Synced,
    ) -> Result<Option<Synced>, Error> {
        self.check_signable(payments, Some(synced)).await?;
        let payment = Payment {
            reference: marker.reference,
            ..Payment::of(&marker, None)
        };
        let wallet = Self {
            till: None,
            is_in_order: false,
            ..self.clone()
        };
        let signing = wallet.sign_unless(
            1,
            slice::from_ref(&payment),
            Some(synced),
            is_next_slot_taken,
        );
        let Some(marker) = signing.await?.0.pop().map(|it| it.transfer) else {
            return Ok(None);
        };
        wallet.confirm_marker(marker).await?;
        Ok(Some(Synced {
            credited: synced.credited + u128::from(marker.amount),
            only_slot: Some(marker.sequence + 1),
            ..synced
        }))
    }

    /// However a marker ends, its payment is not signed, and another copy may be about to make it.
    async fn confirm_marker(&self, marker: Transfer) -> Result<(), Error> {
        match self.confirm(marker).await {
            Ok(_) => Ok(()),
            Err(Error::Pending(hint)) => Err(Error::Unanswered(hint)),
            Err(Error::Beaten(_) | Error::Void(_) | Error::ReceiptExpired) => Err(Error::Overtaken),
            Err(error) => Err(error),
        }
    }
}

/// What the account's last slot holds.
enum Last {
    /// The marker of the payments. Or one of them that is no order, after a marker that reaches the rest.
    Theirs,
    PendingMarker(Transfer),
    Other,
}

fn last_slot(
    books: &Transaction<'_>,
    next: u64,
    marker: Transfer,
    payments: &[Payment],
) -> Result<Last, Error> {
    let Some(sequence) = next.checked_sub(1) else {
        return Ok(Last::Other);
    };
    let Some(certified) = books.receipt(sequence)?.map(|it| *it.transfer()) else {
        let pending = (books.by_sequence(sequence)?).filter(|it| it.fate == Fate::Pending);
        let pending = pending.map(|it| it.signed.transfer).filter(is_marker);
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
