//! Which rows of the outbox may be sent now.
//!
//! A transfer is valid whatever takes the slots before it, and another copy of the key may pay a named row in one of
//! those. So a named row leaves the folder only once the wallet has seen what took them all.
//!
//! The exception is a list that every copy pays [in the same order](Wallet::in_order). The first row of each run of it
//! goes alone, and its slot gives each later row a *home*: the next slot for the next row. Every copy sees that. Rows
//! go together only in their homes, where two copies sign the same bytes. Elsewhere they go one at a time, and never
//! before their homes, where another copy's may still be on its way. A run has no homes if one of its rows was paid
//! before its first.

use super::{
    Fate, Sent, Wallet,
    outbox::{Run, Transaction},
    paid::Unnamed,
    pending::held,
    slips::{changed_payouts, payout_of},
};
use crate::Error;
use lantern_protocol::SignedTransfer;
use lantern_wallet_rules::{Asked, Likeness, contents};
use std::collections::HashSet;

impl Wallet {
    /// The pending rows that may be sent now, given that every slot before `first` is decided.
    pub(super) async fn sendable(&self, first: u64) -> Result<Vec<SignedTransfer>, Error> {
        let rows = self.transact(move |books| {
            let alone = match books.run_of(first)? {
                Some(run) if is_at_home(&books, &run)? => run.end,
                _ => first + 1,
            };
            Ok(books.pending_before(books.next_named(alone)?.unwrap_or(u64::MAX))?)
        });
        let mut pending = rows.await?;
        if pending
            .first()
            .is_none_or(|sent| sent.signed.transfer.sequence != first)
        {
            return Ok(Vec::new());
        }

        match self.first_doubt(first, &pending).await? {
            // Once its own slot is settled, sending it can pay nobody again.
            Some((0, doubt)) => {
                let settled = self.next_in_lane_of(first).await.unwrap_or(0);
                if settled <= first {
                    return Err(held(doubt));
                }
                pending = self
                    .transact(move |books| Ok(books.pending_before(settled)?))
                    .await?;
            }
            Some((index, _)) => pending.truncate(index),
            None => {}
        }
        Ok(pending.into_iter().map(|sent| sent.signed).collect())
    }

    /// The first of `pending` that may have been paid in a slot before `end` that was undecided when it was signed, and why.
    async fn first_doubt(
        &self,
        end: u64,
        pending: &[Sent],
    ) -> Result<Option<(usize, String)>, Error> {
        let (undecided, unchecked) = self.transact(|books| Ok(books.doubts()?)).await?;
        if undecided >= end {
            return Ok(None);
        }

        let unproved = move |books: Transaction<'_>| Ok(books.last_unproved(unchecked..end)?);
        if self.transact(unproved).await?.is_some() {
            self.fetch_unknown(unchecked..end).await?;
        }
        let pending = pending.to_vec();
        self.transact(move |books| {
            let transfers = Unnamed::new(books.unnamed(undecided..end)?, &(0..=u64::MAX));
            let taken = Taken {
                changed: changed_payouts(&books.beaten_from(undecided)?, &transfers),
                transfers,
                vouched: unchecked,
                restart: restart(&books, end)?,
                unproved: books.last_unproved(unchecked..end)?,
            };
            for (index, sent) in pending.iter().enumerate() {
                let sequence = sent.signed.transfer.sequence;
                // What another copy has signed is on its way already.
                if let Some(doubt) = taken.doubt(sent)
                    && (sent.key.is_some() || books.own(sequence..sequence + 1)? > 0)
                {
                    return Ok(Some((index, doubt)));
                }
            }
            Ok(None)
        })
        .await
    }
}

/// The transfers from elsewhere that took slots after pending rows were reviewed.
struct Taken {
    transfers: Unnamed,
    /// The ids of the payouts that they have paid from another file than this folder's.
    changed: HashSet<String>,
    /// The slot of the row that the user has checked. That word is for no other row.
    vouched: u64,
    /// A slot in which another copy began this run anew, so that its rows here lie before their homes.
    restart: Option<u64>,
    /// A slot that the user has not checked, and whose receipt nobody shows.
    unproved: Option<u64>,
}

impl Taken {
    /// Why sending `sent` could pay it twice, if it could.
    fn doubt(&self, sent: &Sent) -> Option<String> {
        let (transfer, key) = (sent.signed.transfer, sent.key.as_deref());
        let sequence = transfer.sequence;
        let closest = self.transfers.closest(Asked {
            transfer,
            key,
            is_rest: false,
        });
        if let Some((_, Likeness::Same | Likeness::Reused)) = closest {
            return Some(format!(
                "another copy of this key has made the payment that this folder signed with sequence {sequence}, so \
                 sending that would pay it twice. Use the other copy, or a restored one: this folder works again \
                 once that has made a payment"
            ));
        }

        if let Some(restart) = key.and(self.restart) {
            return Some(format!(
                "another copy of this key has begun this list with sequence {restart}, and may have sent the payment \
                 that this folder signed with sequence {sequence}. Finish the list from the other copy, or a restored \
                 one: this folder works again once that has used its slots"
            ));
        }

        let alike = closest.filter(|_| sequence != self.vouched).map(|(alike, _)| {
            format!("the transfer with sequence {alike} was signed in another copy of this key, and looks the same")
        });
        let unproved = self.unproved.map(|last| {
            format!(
                "nobody shows the receipts of some earlier slots, up to sequence {last}, which could have paid any \
                 payment that is pending here"
            )
        });
        let changed = (key.and_then(payout_of))
            .filter(|id| sequence != self.vouched && self.changed.contains(*id))
            .map(|id| {
                format!("another copy of this key has paid the payout {id:?} with its rows changed")
            });
        let why = alike
            .into_iter()
            .chain(changed)
            .chain(unproved)
            .reduce(|one, other| format!("{one}, and {other}"))?;
        Some(format!(
            "the payment with sequence {sequence} is held back, since {why}. If you have checked that nothing would \
             be paid twice, run `lantern finish --not-paid-before`. Otherwise make the next payment from the other \
             copy, or a restored one"
        ))
    }
}

/// Where another copy has paid the first row of the run that holds the slot `sequence`, if it did so within that run.
fn restart(books: &Transaction<'_>, sequence: u64) -> Result<Option<u64>, Error> {
    let leads = books.lost_leads(sequence)?;
    let Some(oldest) = leads.first().map(|lead| lead.signed.transfer.sequence) else {
        return Ok(None);
    };
    let leads: HashSet<_> = (leads.iter().map(|lead| contents(&lead.signed.transfer))).collect();
    let mut winners = books.winners(oldest..sequence)?.into_iter();
    Ok((winners.find(|it| leads.contains(&contents(it)))).map(|it| it.sequence))
}

/// Whether the rows of `run` may go together.
fn is_at_home(books: &Transaction<'_>, run: &Run) -> Result<bool, Error> {
    if !run.is_home || run.lead.fate != Fate::Confirmed {
        return Ok(false);
    }
    // Another copy may have paid one of its rows in a slot that was undecided when it was signed.
    let (undecided, _) = books.doubts()?;
    let before = undecided..run.lead.signed.transfer.sequence;
    Ok(books.own(before.clone())? == before.end.saturating_sub(before.start))
}
