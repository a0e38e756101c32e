//! What a caller should know before it has a wallet sign named payments.
//!
//! A payment's key lives only in the outbox that signed it. So "one transfer for each key" says nothing about
//! transfers that the account signed in another folder: before a restore, or since a backup was taken. Every transfer
//! takes one slot, so the wallet can count those. It fetches them from an indexer, and one whose reference is the
//! [stamp](Payment::stamped) of a key gets that key back. What it cannot fetch, or cannot tell apart, it reports.

use super::{
    Payment, Wallet,
    outbox::Transaction,
    sign::{available, lookup},
};
use crate::Error;
use lantern_protocol::{Address, Digest, Reference, Transfer, history::Direction};
use std::{collections::HashMap, ops::Range, sync::Arc};

/// Where a list of payments stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Review {
    /// How many of them this wallet has yet to sign.
    pub unsigned: usize,
    /// How many transfers the account has signed elsewhere that the wallet could not fetch. Unless this is zero,
    /// signing the rest may pay someone twice.
    pub signed_elsewhere: u64,
    /// Unsigned payments, by their index, each with the sequence of a transfer from elsewhere that looks the same.
    /// Only the caller can know whether it is that payment, or one like it, such as last month's.
    pub alike: Vec<(usize, u64)>,
    /// What the account could still spend after paying the rest. It is zero if there is no rest.
    pub spare: u128,
}

impl Payment {
    /// If this has a key and no reference, gives it a reference made from the key. Any copy of the wallet can then
    /// recognise its transfer in the account's history. So can anyone who guesses the key.
    pub fn stamped(self, sender: Address) -> Self {
        match self.stamp(sender) {
            Some(reference) if self.reference == Reference::default() => Self { reference, ..self },
            _ => self,
        }
    }

    fn stamp(&self, sender: Address) -> Option<Reference> {
        let Digest(hash) =
            Digest::of(&[b"lantern/stamp", &sender.0, self.key.as_ref()?.as_bytes()]);
        hash.first_chunk().copied().map(Reference)
    }
}

impl Wallet {
    /// Reviews `payments`, and signs nothing. It asks the network only if some are unsigned.
    pub async fn review(&self, payments: &[Payment]) -> Result<Review, Error> {
        let payments: Arc<[Payment]> = payments.into();
        let shared = payments.clone();
        let first_suspect = self.transact(move |books| first_suspect(&books, &shared));
        let Some(first_suspect) = first_suspect.await? else {
            return Ok(Review::default());
        };

        let synced = self.sync_before_signing().await?;
        let suspects = first_suspect..synced.tally.next;
        if self.client.history().is_some() {
            let is_whole = async || Ok(self.unknown(suspects.clone()).await? == 0);
            self.recall(&[Direction::Out], self.client.timeout(), is_whole)
                .await?;
        }
        let signed_elsewhere = self.unknown(suspects.clone()).await?;

        let sender = self.address();
        let funds = available(self.client.network(), synced.credited, synced.tally);
        self.transact(move |books| {
            let mut unnamed = Unnamed::new(books.unnamed(suspects)?);
            let mut review = Review {
                signed_elsewhere,
                spare: funds,
                ..Review::default()
            };
            for (index, payment) in payments.iter().enumerate() {
                if lookup(&books, payment)?.is_none()
                    && let Some(key) = &payment.key
                    && let Some(transfer) = unnamed.take_stamped(payment, sender)
                {
                    books.name(transfer.sequence, key)?;
                }
                // This fails if the transfer that had the stamp was for another recipient or amount.
                if lookup(&books, payment)?.is_some() {
                    continue;
                }

                review.unsigned += 1;
                review.spare = review.spare.saturating_sub(payment.amount.into());
                let alike = unnamed.take_alike(payment, sender);
                review
                    .alike
                    .extend(alike.map(|transfer| (index, transfer.sequence)));
            }

            if review.unsigned == 0 {
                return Ok(Review::default());
            }
            Ok(review)
        })
        .await
    }

    /// Records that the transfers which `review` found alike are those `payments`, so that they count as signed.
    pub async fn take_as_paid(&self, payments: &[Payment], review: &Review) -> Result<(), Error> {
        let names: Vec<_> = (review.alike.iter())
            .filter_map(|&(index, sequence)| Some((sequence, payments.get(index)?.key.clone()?)))
            .collect();
        self.transact(move |books| {
            Ok(names
                .iter()
                .try_for_each(|(sequence, key)| books.name(*sequence, key))?)
        })
        .await
    }

    /// Fails as [`Self::pay_all`] would if any of `payments` could not settle, and signs nothing.
    pub async fn check_all(&self, payments: &[Payment]) -> Result<(), Error> {
        self.sign_first(0, payments).await.map(drop)
    }

    /// How many of these slots the outbox knows nothing of.
    async fn unknown(&self, slots: Range<u64>) -> Result<u64, Error> {
        let count = slots.end.saturating_sub(slots.start);
        self.transact(move |books| Ok(count - books.known(slots)?))
            .await
    }
}

/// The first slot that could hold one of the unsigned `payments`, if there are any. A list is signed in order, so
/// whatever follows its signed beginning lies in later slots.
fn first_suspect(books: &Transaction<'_>, payments: &[Payment]) -> Result<Option<u64>, Error> {
    let mut first = 0;
    for payment in payments {
        match lookup(books, payment)? {
            Some(signed) => first = first.max(signed.transfer.sequence + 1),
            None => return Ok(Some(first)),
        }
    }
    Ok(None)
}

/// Transfers that were signed elsewhere, and that no key has claimed. Each can be taken for one payment only.
struct Unnamed {
    by_reference: HashMap<Reference, Transfer>,
    by_contents: HashMap<(Address, u64, Reference), Vec<Transfer>>,
}

impl Unnamed {
    fn new(transfers: Vec<Transfer>) -> Self {
        let by_reference = transfers
            .iter()
            .map(|transfer| (transfer.reference, *transfer))
            .collect();
        let mut by_contents = HashMap::<_, Vec<_>>::new();
        for transfer in transfers {
            let contents = (transfer.recipient, transfer.amount, transfer.reference);
            by_contents.entry(contents).or_default().push(transfer);
        }
        Self {
            by_reference,
            by_contents,
        }
    }

    fn take_stamped(&mut self, payment: &Payment, sender: Address) -> Option<Transfer> {
        self.by_reference.remove(&payment.stamp(sender)?)
    }

    /// A program that does not stamp would have sent a stamped payment with no reference.
    fn take_alike(&mut self, payment: &Payment, sender: Address) -> Option<Transfer> {
        let is_stamped = payment.stamp(sender) == Some(payment.reference);
        let reference = if is_stamped {
            Reference::default()
        } else {
            payment.reference
        };
        self.by_contents
            .get_mut(&(payment.recipient, payment.amount, reference))?
            .pop()
    }
}
