//! Asking [the rules](Rules::turn) whether to sign, and signing. Both are one transaction, so no other task or process comes between.

use super::{
    Fate, Payment, Wallet,
    marker::{Last, last_slot},
    outbox::{Tally, Transaction},
    paid::{Asker, lookup, paid_as_link, unsigned},
    pending::held,
    sealer::Sealer,
    sign::{available, unfunded},
    slips::{check_first_row, check_renamed},
    till::AtTill,
};
use crate::{Error, Hint};
use lantern_protocol::{MAX_RUN, SignedTransfer, Transfer, entropy};
use lantern_wallet_rules::{Footing, Row, Rules, Turn, is_marker, nonce, order_of};
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// What payments are brought to the rules for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Aim {
    /// Only to hear whether they could settle.
    Check,
    /// To sign them, with nothing sent, and so with no marker.
    Sign,
    /// To pay them.
    Pay,
    /// To sign before a thief does, who takes each slot sooner than a look could end.
    Race,
}

/// Payments that have passed every check that needs the network.
#[derive(Clone)]
pub(super) struct Ready {
    pub aim: Aim,
    pub payments: Arc<[Payment]>,
    /// What the account has at least been credited.
    pub credited: u128,
    /// Its first slot that had not settled at the read.
    pub settled: u64,
    /// Whether a review has seen what took the slots before that.
    pub is_reviewed: bool,
    /// The next slot, unless another call has signed since the read.
    pub next: u64,
    /// The bytes of its marker, if that is random.
    pub random: [u8; 8],
    pub sealer: Option<Arc<Sealer>>,
}

/// What came of a turn.
pub(super) enum Taken {
    /// The transfer of each payment, and how many of those are new.
    Signed(Vec<SignedTransfer>, usize),
    /// Their marker is signed.
    Marked(Transfer),
    /// An earlier call's marker is pending in the last slot.
    Behind(Transfer),
    /// Nothing is signed for this slot before a look.
    Look(u64),
    /// The read or the review must be made again.
    Stale,
}

impl Wallet {
    /// Does what the rules say about the payments that are `ready`. `has_queued` if other calls may have paid markers since the read.
    pub(super) fn take_turn(
        &self,
        books: &Transaction<'_>,
        ready: &Ready,
        has_queued: bool,
    ) -> Result<Taken, Error> {
        let (network, rules) = (self.client.network(), self.client.rules(self.address()));
        let (payments, word_ends) = (&ready.payments[..], self.word_ends());
        let new = unsigned(books, payments)?;
        let tally = books.tally()?.unwrap_or_default();
        let next = tally.next;

        let free = check_slots(books, next..next + new.len() as u64);
        let unchecked = match ready.is_reviewed && !new.is_empty() {
            true => next.saturating_sub(ready.settled) - books.own(ready.settled..next)?,
            false => 0,
        };
        let mut unpaid = check_new(books, self.asker(), &new, word_ends);
        // A list in order is judged as a whole, since it may have begun.
        if !self.is_in_order {
            unpaid =
                unpaid.and_then(|()| check_renamed(books, self.address(), payments, word_ends));
        }
        // A read shows what a stake lacks, whoever has paid into it.
        let to_others = new.iter().filter(|it| it.recipient.is_point()).cloned();
        let hiding = hiding_place(&rules, &books.rows()?.closed, word_ends, || {
            Ok(to_others.collect())
        })?;
        let marker = self
            .marker_of(&new, ready.random)
            .filter(|_| ready.aim == Aim::Pay);
        let last = marker
            .map(|it| last_slot(books, next, it, payments))
            .transpose()?;

        let called_off = self.called_off(books, &new)?;

        let footing = Footing {
            is_made: new.is_empty(),
            is_taken: free.is_err(),
            is_whole: unchecked == 0,
            is_called_off: called_off.is_some(),
            is_doubted: unpaid.is_err(),
            may_hide: hiding.is_some(),
            // A word is for some slots only, which those have left out.
            has_word: false,
            needed: new.iter().map(|it| u128::from(it.amount)).sum(),
            spare: available(network, ready.credited, tally),
            // A sync ends only once it has seen to any contest.
            is_undecided: false,
            is_alone: next == 0 || ready.aim == Aim::Race || books.own(next - 1..next)? == 1,
            has_looked: self.looked_at.load(Relaxed) == next,
            lacks_marker: !matches!(last, None | Some(Last::Theirs)),
        };
        match Rules::turn(footing) {
            Turn::Finish => free.map(|()| Taken::Stale),
            // The read does not count what others learnt while this queued, or what their markers gave back.
            Turn::Recall | Turn::Unfunded if has_queued && next != ready.next => Ok(Taken::Stale),
            Turn::Recall => Err(Error::UnknownTransfers(unchecked)),
            Turn::CalledOff => called_off.map_or(Ok(Taken::Stale), Err),
            Turn::Doubt => unpaid.map(|()| Taken::Stale),
            Turn::MayBeHeld => Err(Error::MayBeHeld(hiding.unwrap_or(next))),
            Turn::Unfunded => Err(unfunded(network, footing.needed, footing.spare)),
            Turn::Made => unpaid.and_then(|()| self.sign_all(books, ready, tally)),
            _ if ready.aim == Aim::Check => Ok(Taken::Signed(Vec::new(), 0)),
            Turn::Look => Ok(Taken::Look(next)),
            Turn::Mark => match (last, marker) {
                (Some(Last::PendingMarker(pending)), _) => Ok(Taken::Behind(pending)),
                (_, marker) => {
                    let marker = Transfer {
                        sequence: next,
                        ..marker.expect("it lacks one")
                    };
                    begin_signing(books, ready, next)?;
                    self.sign_one(books, ready, None, marker)?;
                    books.set_tally(tally.after(&marker))?;
                    Ok(Taken::Marked(marker))
                }
            },
            Turn::Sign => {
                begin_signing(books, ready, next)?;
                self.sign_all(books, ready, tally)
            }
        }
    }

    /// Signs each payment that has no transfer, from the next slot of `tally` on.
    fn sign_all(
        &self,
        books: &Transaction<'_>,
        ready: &Ready,
        mut tally: Tally,
    ) -> Result<Taken, Error> {
        let first = tally.next;
        let payments = match ready.aim {
            Aim::Check => &[],
            _ => &ready.payments[..],
        };
        if self.is_in_order {
            (payments.chunks(MAX_RUN)).try_fold(first, |next, run| place(books, run, next))?;
        }
        let mut signed = Vec::with_capacity(payments.len());
        for payment in payments {
            if let Some(sent) = lookup(books, payment)? {
                signed.push(sent.signed);
                continue;
            }
            let mut transfer = payment.transfer(self.address(), tally.next);
            if payment.gets_nonce(self.is_in_order) && !is_marker(&transfer) {
                transfer.reference = nonce(entropy::fresh());
            }
            signed.push(self.sign_one(books, ready, payment.key.as_deref(), transfer)?);
            if let Some(till) = &self.till {
                till.store(books, self.client.network(), tally.next, self.call_ends())?;
            }
            tally = tally.after(&transfer);
        }
        let link = self.till.as_ref().and_then(AtTill::order_key);
        for key in (payments.iter().flat_map(|it| &it.key)).chain(&link) {
            order_of(key).map_or(Ok(()), |order| books.note_order(key, order))?;
        }
        if tally.next > first {
            books.set_tally(tally)?;
        }
        Ok(Taken::Signed(signed, (tally.next - first) as usize))
    }

    fn sign_one(
        &self,
        books: &Transaction<'_>,
        ready: &Ready,
        name: Option<&str>,
        transfer: Transfer,
    ) -> Result<SignedTransfer, Error> {
        let network = self.client.network();
        let signed = (self.key.as_ref().ok_or(Error::Locked)?).to_store(network, transfer);
        books.insert(name, &signed)?;
        if let Some(sealer) = &ready.sealer {
            books.set_seal(&transfer, &sealer.seal(network, &transfer))?;
        }
        Ok(signed)
    }
}

fn begin_signing(books: &Transaction<'_>, ready: &Ready, next: u64) -> Result<(), Error> {
    books.begin_signing(next, ready.settled)?;
    Ok(books.note_credited(ready.credited)?)
}

/// The next slot of one of the `closed` rows that [may hide](Rules::may_hide) one of the `new` payments. The caller's word
/// covers those that end by the slot `first`.
pub(super) fn hiding_place(
    rules: &Rules,
    closed: &[Row],
    first: u64,
    new: impl FnOnce() -> Result<Vec<Payment>, Error>,
) -> Result<Option<u64>, Error> {
    let closed = &closed[closed.partition_point(|row| row.sequences().end <= first)..];
    if rules.hiding_place(closed, 1).is_none() {
        return Ok(None);
    }
    let named = new()?.into_iter().filter(|it| it.key.is_some());
    Ok((named.map(|it| it.amount).min()).and_then(|least| rules.hiding_place(closed, least)))
}

/// Fails if the wallet is leaving the lane of these slots, or knows of a transfer in one of them.
fn check_slots(books: &Transaction<'_>, slots: Range<u64>) -> Result<(), Error> {
    if !slots.is_empty() && slots.start < books.gate()? {
        return Err(Error::Unanswered(Hint {
            gateway: Hint::WALLET.into(),
            code: None,
            detail: "the account is moving to a new lane".into(),
        }));
    }
    (books.first_known(slots)?).map_or(Ok(()), |known| Err(Error::SlotTaken(known.into())))
}

/// Notes whether the unsigned rows of `run` will be [at home](super::send) if they take the slots from `next` on.
/// Returns the slot after theirs. Fails if a row could lie before a home that another copy gives it.
fn place(books: &Transaction<'_>, run: &[Payment], next: u64) -> Result<u64, Error> {
    let rows = run.iter().map(|payment| lookup(books, payment));
    let rows = rows.collect::<Result<Vec<_>, _>>()?;
    let Some(known) = rows.iter().position(Option::is_none) else {
        return Ok(next);
    };
    let end = next + rows.iter().filter(|row| row.is_none()).count() as u64;

    // These two take a list that has grown since its beginning was signed.
    if let Some(beaten) = rows.iter().flatten().find(|row| row.fate == Fate::Beaten)
        && let Some(winner) = books.receipt(beaten.signed.transfer.sequence)?
    {
        return Err(Error::Beaten(Box::new(winner)));
    }
    let is_home = match &rows[0] {
        Some(lead) if lead.fate == Fate::Pending => {
            return Err(held(
                "finish the list's first payment before you add to it".into(),
            ));
        }
        // If a row was paid before the first, the copy that paid the first has the rest in earlier slots.
        Some(lead) => {
            let slots = (rows.iter().flatten()).map(|row| row.signed.transfer.sequence);
            lead.fate == Fate::Confirmed && slots.eq(lead.signed.transfer.sequence..next)
        }
        None => true,
    };
    // Each copy pays a row with no key anew, which moves the rows after it.
    let is_named = run.iter().all(|payment| payment.key.is_some());
    books.add_run(
        next..end,
        is_home && is_named && rows[known..].iter().all(Option::is_none),
    )?;
    Ok(end)
}

/// Fails if this folder may have made one of `new` under another key, as another process may have since any review.
/// So too if another folder may have paid the first with other terms.
pub(super) fn check_new(
    books: &Transaction<'_>,
    asker: Asker,
    new: &[Payment],
    word_ends: u64,
) -> Result<(), Error> {
    if let Some(asked) = new.first().map(|it| asker.about(it))
        && let Some(marker) = asked.marker_of_key()
    {
        let after = books.after_marker(&marker)?.into_iter();
        let mut live = after.filter(|it| !it.is_dead).map(|it| it.transfer);
        if let Some(next) =
            live.find(|it| it.sequence >= word_ends && asked.may_have_changed_from(it))
        {
            return Err(Error::MayHaveChanged(next.sequence));
        }
    }
    for payment in new {
        (payment.key.iter()).try_for_each(|key| check_first_row(books, key))?;
        let link = paid_as_link(books, asker.about(payment))?.map(|it| it.transfer.sequence);
        if let Some(first) = link.filter(|sequence| *sequence >= word_ends) {
            return Err(Error::LooksPaid {
                count: 1,
                first,
                last: first,
            });
        }
    }
    Ok(())
}
