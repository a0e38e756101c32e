//! Brings the transfers that a payment could be to [the one rule](Asked::likeness) that says whether it is. All of this runs
//! under the outbox's lock.

use super::{Payment, Sent, outbox::Transaction};
use crate::Error;
use lantern_protocol::{Address, Reference, Transfer};
use lantern_wallet_rules::{Asked, Contents, Earlier, Likeness, contents, order_key, stamp};
use std::{
    collections::{HashMap, VecDeque},
    ops::RangeInclusive,
};

impl Payment {
    /// If this has a key and no reference, gives it a reference made from the key. Any copy of the wallet can then
    /// recognise its transfer in the account's history. So can anyone who guesses the key.
    pub fn stamped(mut self, sender: Address) -> Self {
        if let Some(key) = &self.key
            && self.reference == Reference::default()
        {
            self.reference = stamp(sender, key);
        }
        self
    }

    /// The payment that `transfer` makes. A nonce is no part of that.
    pub fn of(transfer: &Transfer, key: Option<String>) -> Self {
        let (recipient, amount, reference) = contents(transfer);
        Self {
            recipient,
            amount,
            reference,
            key,
        }
    }
}

/// Who asks about payments.
#[derive(Clone, Copy)]
pub(super) struct Asker {
    pub sender: Address,
    /// Whether they come from a link.
    pub has_link: bool,
}

impl Asker {
    pub fn about(self, payment: &Payment) -> Asked<'_> {
        Asked {
            transfer: payment.transfer(self.sender, 0),
            key: payment.key.as_deref(),
            is_rest: self.has_link,
        }
    }
}

/// The transfer that is this payment, if the outbox has one. It may have been beaten.
pub(super) fn lookup(books: &Transaction<'_>, payment: &Payment) -> Result<Option<Sent>, Error> {
    let Some(key) = &payment.key else {
        return Ok(None);
    };
    if key.trim().is_empty() {
        return Err(Error::BadKey(key.clone(), "is empty"));
    }
    let Some(sent) = books.by_key(key)? else {
        return Ok(None);
    };
    let transfer = sent.signed.transfer;
    let asker = Asker {
        sender: transfer.sender,
        has_link: false,
    };
    // A beaten row keeps its key, so it is judged as if it could still be paid.
    let earlier = Earlier {
        transfer,
        key: sent.key.clone(),
        is_own: true,
        is_dead: false,
    };
    match asker.about(payment).likeness(&earlier) {
        Likeness::Same => Ok(Some(sent)),
        _ => Err(Error::KeyReused(key.clone())),
    }
}

/// Those of `payments` that have no transfer.
pub(super) fn unsigned(
    books: &Transaction<'_>,
    payments: &[Payment],
) -> Result<Vec<Payment>, Error> {
    let mut new = Vec::new();
    for payment in payments {
        if lookup(books, payment)?.is_none() {
            new.push(payment.clone());
        }
    }
    Ok(new)
}

/// The payment of a link that this folder knows, if `asked` may be that order again.
pub(super) fn paid_as_link(
    books: &Transaction<'_>,
    asked: Asked<'_>,
) -> Result<Option<Earlier>, Error> {
    let Some(key) = order_key(asked.contents()) else {
        return Ok(None);
    };
    Ok((books.by_link(&key)?).filter(|it| asked.likeness(it) == Likeness::Alike))
}

/// Transfers that no id has claimed. Each can be taken for one payment only.
#[derive(Default)]
pub(super) struct Unnamed {
    all: Vec<Earlier>,
    by_reference: HashMap<Reference, usize>,
    /// Oldest first.
    by_contents: HashMap<Contents, VecDeque<usize>>,
}

impl Unnamed {
    /// A stamp counts in `all`, and contents only `among` these sequences.
    pub fn new(all: Vec<Earlier>, among: &RangeInclusive<u64>) -> Self {
        let mut unnamed = Self::default();
        for (index, Earlier { transfer, .. }) in all.iter().enumerate().filter(|it| !it.1.is_dead) {
            unnamed.by_reference.insert(transfer.reference, index);
            if among.contains(&transfer.sequence) {
                unnamed
                    .by_contents
                    .entry(contents(transfer))
                    .or_default()
                    .push_back(index);
            }
        }
        Self { all, ..unnamed }
    }

    /// The sequence of the transfer that is most like `asked`, and how like it is.
    pub fn closest(&self, asked: Asked<'_>) -> Option<(u64, Likeness)> {
        let stamped = asked.stamp().and_then(|it| self.by_reference.get(&it));
        let alike = self
            .by_contents
            .get(&asked.contents())
            .into_iter()
            .flatten();
        (stamped.into_iter().chain(alike)).find_map(|&index| self.judge(asked, index))
    }

    /// Takes the transfer that bears the stamp of `asked`.
    pub fn take_stamped(&mut self, asked: Asked<'_>) -> Option<u64> {
        let index = self.by_reference.remove(&asked.stamp()?)?;
        Some(self.judge(asked, index)?.0)
    }

    /// Takes the oldest transfer that may be `asked`, by its contents.
    pub fn take_alike(&mut self, asked: Asked<'_>) -> Option<u64> {
        loop {
            let index = self.by_contents.get_mut(&asked.contents())?.pop_front()?;
            if let Some((sequence, _)) = self.judge(asked, index) {
                return Some(sequence);
            }
        }
    }

    fn judge(&self, asked: Asked<'_>, index: usize) -> Option<(u64, Likeness)> {
        let earlier = &self.all[index];
        let likeness = asked.likeness(earlier);
        (likeness != Likeness::Other).then_some((earlier.transfer.sequence, likeness))
    }
}
