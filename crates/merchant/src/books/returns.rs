//! Refunds that come back to a customer of this service, who had paid a shop through it.
//!
//! A refund's id is its transfer's reference, and names the payment that it returns: seven of its bytes are that payment's
//! sequence number, masked with a hash of the payer. So the payer's service finds its withdrawal, and credits that
//! customer. It does so only if the money comes from the account that the withdrawal paid. By chance, another reference
//! names one of a million withdrawals once in 2³⁶.

use super::{Write, payout_write::Change, sql};
use crate::{Error, Payout, PayoutKind, records::Payment};
use lantern_protocol::{Address, Digest, Reference, Slot, Transfer};
use std::{collections::BTreeMap, ops::Range};

/// Where in a refund's id the sequence number is. The prefix of all ids is before it, and a hash of the key after it.
const SEQUENCE: Range<usize> = 4..11;

/// Masks a sequence number of `payer`'s, or unmasks one.
fn mask(id: &mut Reference, payer: Address) {
    let Digest(hash) = Digest::of(&[b"lantern/returned", &payer.0]);
    for (byte, mask) in id.0[SEQUENCE].iter_mut().zip(hash) {
        *byte ^= mask;
    }
}

/// The id, and so the reference, of the refund with the idempotency `key` of the payment in `slot`.
pub fn refund_id(key: &str, slot: Slot) -> Reference {
    let mut id = Payout::id_of(PayoutKind::Refund, key);
    id.0[SEQUENCE].copy_from_slice(&slot.sequence.to_le_bytes()[..SEQUENCE.len()]);
    mask(&mut id, slot.sender);
    id
}

/// The sequence number of its recipient's payment that `transfer` returns, if it is a refund.
pub(super) fn returned_sequence(transfer: &Transfer) -> Option<u64> {
    unmasked(transfer.reference, transfer.recipient)
}

fn unmasked(reference: Reference, payer: Address) -> Option<u64> {
    let mut id = Some(reference).filter(|&id| Payout::is_id(id))?;
    mask(&mut id, payer);
    let mut sequence = [0; 8];
    sequence[..SEQUENCE.len()].copy_from_slice(&id.0[SEQUENCE]);
    Some(u64::from_le_bytes(sequence))
}

/// The customers of withdrawals, by their sequence numbers and recipients.
type Customers = BTreeMap<(u64, Address), String>;

fn whose(payout: &Payout) -> Option<((u64, Address), String)> {
    Some((
        (payout.sequence?, payout.recipient),
        payout.customer.clone()?,
    ))
}

/// The confirmed withdrawals of which only `changes` tell the books whose they were.
pub(super) fn newly_claimed(changes: &[Change]) -> Customers {
    let is_news = |it: &&Change| {
        it.latest.confirmed_at.is_some() && it.stored.as_ref().and_then(whose).is_none()
    };
    let news = changes.iter().filter(is_news);
    news.filter_map(|it| whose(&it.latest)).collect()
}

impl Write<'_> {
    /// Makes deposits of what came back of withdrawals before the books knew whom they `paid`.
    pub(super) async fn claim_returns(&mut self, paid: &Customers) -> Result<(), Error> {
        let shops = Vec::from_iter(paid.keys().map(|&(_, shop)| shop));
        let unmatched =
            "invoice IS NULL AND customer IS NULL AND deposit_status IS NULL AND sender";
        let found = sql::find::<Payment>(&mut self.db, unmatched, &shops).await?;
        let account = self.totals.id;
        let with_customer = |payment: Payment| {
            let customer = paid.get(&(unmasked(payment.reference, account)?, payment.sender))?;
            Some((payment, customer.clone()))
        };
        self.adopt_deposits(found.into_iter().filter_map(with_customer).collect())
            .await
    }

    /// The customer of each of `transfers` that returns a customer's withdrawal, by its id as a payment.
    pub(super) async fn returns_among(
        &mut self,
        transfers: impl Iterator<Item = &Transfer>,
    ) -> Result<BTreeMap<String, String>, Error> {
        let refunds =
            transfers.filter_map(|transfer| Some((transfer, returned_sequence(transfer)?)));
        let refunds = Vec::from_iter(refunds);
        let sequences = Vec::from_iter(refunds.iter().map(|&(_, sequence)| sequence));
        let found = sql::find_numbered::<Payout>(&mut self.db, "sequence", &sequences).await?;
        let paid = Customers::from_iter(found.iter().filter_map(whose));

        // A discovered payout is dated by its receipt. What came back of it was unmatched until its request was repeated.
        let discovered = found.iter().filter(|it| it.made_at == Some(it.created_at));
        let shops = Vec::from_iter(discovered.map(|it| it.recipient));
        let refunded = self.forgotten_refunds_to(&shops).await?;
        let customer_of = |(transfer, sequence): (&Transfer, u64)| {
            let customer = paid.get(&(sequence, transfer.sender))?;
            let slot = Some(transfer.slot()).filter(|it| refunded.sum(*it) == 0)?;
            Some((self.books.payment_ids.of(slot), customer.clone()))
        };
        Ok(refunds.into_iter().filter_map(customer_of).collect())
    }
}
