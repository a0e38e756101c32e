//! What an invoice's payers are owed. The dashboard offers that, and `refund_late` sends the late part of it.

use crate::{Exception, Invoice, Payout, records::Payment};

/// All that can make less of `payment` owed. More money coming in does not change it, nor a refund's being confirmed.
///
/// Here and below, `forgotten` is what `Books::forgotten_refunds` gives, and `dismissal` what `Books::dismissal_of` does.
pub fn refund_basis(
    payment: &Payment,
    invoice: Option<&Invoice>,
    forgotten: &[Payout],
    dismissal: u128,
) -> String {
    let sums = |it: &Invoice| [it.earnings(), it.refunded + it.refunding];
    let [earned, returned] = invoice.map(sums).unwrap_or_default();
    let is_overlooked = invoice.is_some_and(|it| it.exception == Some(Exception::Overlooked));
    let (left, made_at, found) = (payment.refundable(), payment.made_at, forgotten.len());
    let is_credited = payment.customer.is_some();
    format!(
        "{left}-{made_at}-{earned}-{returned}-{found}-{is_overlooked}-{dismissal}-{is_credited}"
    )
}

/// How much of `payment` has neither gone back nor been promised.
pub fn left_to_refund(payment: &Payment, forgotten: &[Payout]) -> u64 {
    let is_its_own = |it: &&Payout| it.payment.as_ref() == Some(&payment.id);
    let amounts = forgotten.iter().filter(is_its_own).map(|it| it.amount);
    amounts.fold(payment.refundable(), u64::saturating_sub)
}

/// What the shop holds of an invoice beyond what it has earned, and has not undertaken to return.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct OddMoney {
    /// The part that its payers are owed.
    pub owed: u128,
    /// The part that the shop has chosen to keep.
    pub kept: u128,
}
