//! Slips that would give an old payment a new key: an id that is retyped, and a payout's row that has moved.
//!
//! A payout's keys are its id and each row's number. If every row that was signed is still in its place, the file holds all
//! that was paid, and nobody is paid more than it says. A review checks the places that the file has. This checks the rest.

use super::{
    Fate, Payment, Sent, Wallet,
    outbox::Transaction,
    paid::{Unnamed, lookup, unsigned},
    spelling::{Search, folded, is_blank, search},
};
use crate::{
    Error, UnpaidRows,
    former::{self, Chooser},
};
use lantern_protocol::{Address, Reference};
use lantern_wallet_rules::{
    Asked, Earlier, Likeness, calls_off, contents, names_nothing, order_of, stamp,
};
use std::collections::{HashMap, HashSet};

const PAYOUT: &str = "payout/";

/// The [key](Payment::key) of a payout's `row`, counted from 1.
pub fn payout_key(id: &str, row: usize) -> String {
    format!("{PAYOUT}{id}/{row}")
}

/// The id of the payout that has a row with this `key`.
pub(super) fn payout_of(key: &str) -> Option<&str> {
    Some(key.strip_prefix(PAYOUT)?.rsplit_once('/')?.0)
}

/// The id of the payout whose first row has this `key`.
pub(crate) fn begun_payout(key: &str) -> Option<&str> {
    key.strip_prefix(PAYOUT)?.strip_suffix("/1")
}

/// The ids of the payouts for which one of `transfers` has the stamp of a `beaten` row, and pays something else.
pub(super) fn changed_payouts(beaten: &[Sent], transfers: &Unnamed) -> HashSet<String> {
    let changed = |sent: &Sent| {
        let id = payout_of(sent.key.as_deref()?)?;
        let (_, likeness) = transfers.closest(Asked {
            transfer: sent.signed.transfer,
            key: sent.key.as_deref(),
            is_rest: false,
        })?;
        (likeness == Likeness::Reused).then(|| id.into())
    };
    beaten.iter().filter_map(changed).collect()
}

impl Wallet {
    /// Refuses a new payout's `id` if this folder has one that differs only in case or white space.
    pub async fn check_payout_id(&self, id: &str) -> Result<(), Error> {
        let first = payout_key(id, 1);
        self.transact(move |books| check_first_row(&books, &first))
            .await
    }

    /// Refuses `rows`, which have the [keys](payout_key) of `id`, if the account has paid one under another row's number or
    /// another spelling. Call it after a [review](Self::review), which fetches what other folders have signed.
    pub async fn check_payout(&self, id: &str, rows: &[Payment]) -> Result<(), Error> {
        let (id, rows) = (id.to_owned(), rows.to_vec());
        let (sender, has_word) = (self.address(), self.not_paid_before);
        self.transact(move |books| {
            let new = unsigned(&books, &rows)?;
            let last = books.last_numbered(&format!("{PAYOUT}{id}/"))?;
            if let Some(last) = last.filter(|last| *last > rows.len() && !new.is_empty()) {
                return Err(Error::RowsMoved(last));
            }
            let is_new = new.len() == rows.len();
            if is_new && (id.is_empty() || id.trim_matches(is_blank) != id) {
                return Err(Error::BadKey(id, "is empty, or has white space at an end"));
            }
            let (index, references) = paid_elsewhere(&books, &new)?;
            if references.is_empty() {
                return Ok(());
            }

            let is_paid = |id: &str, row| references.contains(&stamp(sender, &payout_key(id, row)));
            let mut beyond = (rows.len() + 1..).take(books.count()?);
            if let Some(row) = beyond.find(|row| is_paid(&id, *row)) {
                return Err(Error::RowsMoved(row));
            }
            let Some(index) = index else {
                return Ok(());
            };
            // The first rows may have been called off, and even deleted.
            let mut likely = HashSet::from([1, index + 1, index + 2]);
            likely.extend(rows_after_call_offs(&books)?);
            let is_used = |id: &str| likely.iter().any(|row| is_paid(id, *row));
            match is_new.then(|| search(&id, is_used)) {
                Some(Search::Found(used)) => Err(Error::PayoutRetyped(used)),
                Some(Search::TooMany) if !has_word => Err(Error::MayBeRetyped(None)),
                _ => Ok(()),
            }
        })
        .await
    }

    /// Fails if one of a payout's `rows` is unsigned, and its recipient has been paid its amount some other way since the
    /// payout began: as when it was cancelled or beaten, and was paid under a new id. Call it after a [review](Self::review).
    pub async fn check_paid_apart(&self, rows: &[Payment]) -> Result<(), Error> {
        self.check_paid_apart_from(0, rows).await
    }

    /// The same, for the slots from `first` on.
    pub(super) async fn check_paid_apart_from(
        &self,
        first: u64,
        rows: &[Payment],
    ) -> Result<(), Error> {
        let (sender, rows) = (self.address(), rows.to_vec());
        self.transact(move |books| {
            let (mut slots, mut unpaid) = (HashSet::new(), HashMap::<_, UnpaidRows>::new());
            let freed = books.freed()?;
            for (payment, row) in rows.iter().zip(1..) {
                match (lookup(&books, payment)?, &payment.key) {
                    (Some(sent), _) => {
                        let sequence = sent.signed.transfer.sequence;
                        slots.insert(sequence);
                        // The folder that signed this row left its like above unpaid, so this may stand in for that.
                        if let Some(above) = unpaid.get_mut(&(payment.recipient, payment.amount))
                            && sequence >= first.max(1)
                            && sent.fate == Fate::Confirmed
                            && !books.is_own(sequence)?
                        {
                            above.sequences.push(sequence);
                        }
                    }
                    (None, Some(key)) => {
                        slots.extend(freed.get(key));
                        unpaid
                            .entry((payment.recipient, payment.amount))
                            .or_default()
                            .rows
                            .push(row);
                    }
                    (None, None) => {}
                }
            }
            if unpaid.is_empty() {
                return Ok(());
            }
            let Some(&began) = slots.iter().min() else {
                return check_renamed(&books, sender, &rows, first);
            };
            for it in books.live_from(began)? {
                if it.sequence >= first
                    && !slots.contains(&it.sequence)
                    && let Some(rows) = unpaid.get_mut(&(it.recipient, it.amount))
                {
                    rows.sequences.push(it.sequence);
                }
            }
            if unpaid.values().all(|it| it.sequences.is_empty()) {
                return Ok(());
            }
            let mut unpaid = Vec::from_iter(unpaid.into_values());
            unpaid.sort_by_key(|it| it.rows[0]);
            Err(Error::PaidApart(unpaid))
        })
        .await
    }

    /// For a key that a person typed: needs the caller's word if the same was paid under another spelling of it. Call it
    /// after a [review](Self::review).
    pub async fn check_spelling(&self, payment: &Payment) -> Result<(), Error> {
        let Some(key) = payment.key.clone().filter(|_| !self.not_paid_before) else {
            return Ok(());
        };
        let asked = payment.clone();
        if (self.transact(move |books| lookup(&books, &asked)).await?).is_some() {
            return Ok(());
        }
        let (folder, network) = (&self.folder, self.client.network());
        let asked = [self.asker().about(payment)];
        former::check_unpaid_apart(folder, network, asked, Chooser::Person).await?;

        let (payment, sender) = (payment.clone(), self.address());
        self.transact(move |books| {
            // Another process may have signed it since.
            if lookup(&books, &payment)?.is_some() {
                return Ok(());
            }
            let (keys, wanted) = (
                books.keys_paying(payment.recipient, payment.amount)?,
                folded(&key),
            );
            if let Some(used) = keys.into_iter().find(|used| folded(used) == wanted) {
                return Err(Error::MayBeRetyped(Some(used)));
            }
            let payments = [payment];
            if (books.elsewhere_like(0..i64::MAX as u64, false, sender, &payments)?).is_empty() {
                return Ok(());
            }
            let (Some(_), references) = paid_elsewhere(&books, &payments)? else {
                return Ok(());
            };
            match search(&key, |key| references.contains(&stamp(sender, key))) {
                Search::Found(used) => Err(Error::MayBeRetyped(Some(used))),
                Search::Absent | Search::TooMany => Ok(()),
            }
        })
        .await
    }
}

/// Fails if another folder may have paid one of `payments` that is unsigned under another id, from the slot `first` on.
///
/// Its own id may have been beaten or cancelled there, which leaves nothing in the history but a used slot. So even a
/// transfer whose id is known may have stood in for it.
pub(super) fn check_renamed(
    books: &Transaction<'_>,
    sender: Address,
    payments: &[Payment],
    first: u64,
) -> Result<(), Error> {
    let (mut stamped, mut others) = (HashSet::new(), HashSet::new());
    for it in unsigned(books, payments)? {
        match it.key.filter(|key| order_of(key).is_none()) {
            Some(id) if it.reference == stamp(sender, &id) => {
                stamped.insert((it.recipient, it.amount))
            }
            Some(_) => others.insert((it.recipient, it.amount, it.reference)),
            None => continue,
        };
    }
    let slots = first.max(1)..i64::MAX as u64;
    if (stamped.is_empty() && others.is_empty()) || slots.is_empty() {
        return Ok(());
    }

    let listed: HashSet<_> = payments.iter().flat_map(|it| &it.key).collect();
    let beaten = books.own_beaten()?.into_iter();
    let beaten: HashSet<_> = beaten.map(|it| it.signed.transfer.reference).collect();
    // This folder had signed that very id, so the payment is its own, whichever copy got it through.
    let is_ours =
        |it: &Earlier| (it.key.as_ref()).is_some_and(|id| beaten.contains(&stamp(sender, id)));
    let may_stand_in = |Earlier {
                            transfer: it, key, ..
                        }: &Earlier| {
        // With no stamp to go by, a review has matched the list with its own transfers, and with those that have no id.
        let has_another_id =
            (key.as_ref()).is_some_and(|key| order_of(key).is_none() && !listed.contains(key));
        (!names_nothing(it.reference) && stamped.contains(&(it.recipient, it.amount)))
            || (has_another_id && others.contains(&contents(it)))
    };
    (books.elsewhere_like(slots, true, sender, payments)?.iter())
        .rfind(|it| !it.is_dead && may_stand_in(it) && !is_ours(it))
        .map_or(Ok(()), |it| Err(Error::MayBeRenamed(it.transfer.sequence)))
}

/// Fails if `key` would begin a payout that this folder has under another spelling.
pub(super) fn check_first_row(books: &Transaction<'_>, key: &str) -> Result<(), Error> {
    let Some(id) = begun_payout(key) else {
        return Ok(());
    };
    let stems = books.key_stems(PAYOUT)?;
    let mut ids = (stems.iter()).filter_map(|stem| stem.strip_prefix(PAYOUT)?.strip_suffix('/'));
    match ids.clone().find(|used| folded(used) == folded(id)) {
        Some(used) if !ids.any(|used| used == id) => Err(Error::PayoutRetyped(used.into())),
        _ => Ok(()),
    }
}

/// The numbers that a row may have if it follows a stretch of call-offs from elsewhere. The first few of a stretch may be
/// of other payments. Each number costs a whole search.
fn rows_after_call_offs(books: &Transaction<'_>) -> Result<Vec<usize>, Error> {
    let unnamed = books.unnamed(0..i64::MAX as u64)?;
    let stretches = unnamed.split(|it| !calls_off(&it.transfer));
    Ok((stretches.flat_map(|it| (1..=it.len() + 1).rev().take(4))).collect())
}

/// The first of `payments` whose recipient and amount a transfer with no id has, and the references of all with no id.
fn paid_elsewhere(
    books: &Transaction<'_>,
    payments: &[Payment],
) -> Result<(Option<usize>, HashSet<Reference>), Error> {
    let unnamed = books.unnamed(0..i64::MAX as u64)?;
    let live = unnamed
        .iter()
        .filter(|it| !it.is_dead && !names_nothing(it.transfer.reference));
    let live = live.map(|it| it.transfer);
    let paid: HashSet<_> = live.clone().map(|it| (it.recipient, it.amount)).collect();
    let index = (payments.iter()).position(|it| paid.contains(&(it.recipient, it.amount)));
    Ok((index, live.map(|it| it.reference).collect()))
}
