//! What is known to bear the account's signature, and what of that a row may yet pay.

use crate::{Row, Rules};
use lantern_protocol::Transfer;
use std::collections::BTreeMap;

/// The account's transfers that the network has shown, and the openings, refunds and call-offs that this wallet has
/// signed. The driver has checked every signature.
///
/// A queued payment that nobody shows is left out. So two devices know the same, and nothing is held for a payment that
/// never left.
#[derive(Clone, Debug, Default)]
pub struct Known(BTreeMap<u64, Vec<Transfer>>);

impl Known {
    /// Adds `transfer`, unless it is there.
    pub fn insert(&mut self, transfer: Transfer) {
        let rivals = self.0.entry(transfer.sequence).or_default();
        let order = |it: &Transfer| (it.weight(), it.to_bytes());
        if let Err(index) = rivals.binary_search_by_key(&order(&transfer), order) {
            rivals.insert(index, transfer);
        }
    }

    /// The transfers for one slot, lightest first. Their bytes break a tie.
    pub fn at(&self, sequence: u64) -> &[Transfer] {
        self.0.get(&sequence).map_or(&[], Vec::as_slice)
    }

    /// All of them, in order of slot and then of weight.
    pub fn iter(&self) -> impl Iterator<Item = &Transfer> {
        self.0.values().flatten()
    }
}

impl FromIterator<Transfer> for Known {
    fn from_iter<T: IntoIterator<Item = Transfer>>(transfers: T) -> Self {
        let mut known = Self::default();
        transfers.into_iter().for_each(|it| known.insert(it));
        known
    }
}

impl Rules {
    /// For each open slot of `row` in turn, the rivals that it can fund after the lightest of each earlier slot. It ends
    /// at the first slot with none.
    pub fn claims<'a>(&self, row: &Row, known: &'a Known) -> Vec<&'a [Transfer]> {
        let mut spare = self.spare(row);
        let funded = |sequence| {
            let rivals = known.at(sequence);
            let funded = &rivals[..rivals.partition_point(|it| u128::from(it.amount) <= spare)];
            spare -= u128::from(funded.first()?.amount);
            Some(funded)
        };
        (row.next..row.sequences().end).map_while(funded).collect()
    }

    /// The known openings that may yet cut `row`, each with its base, in order of lane and then of base. They are
    /// those that leave a reserve on each side, and pay their own unit.
    pub(crate) fn live_openings<'a>(
        &self,
        row: &Row,
        known: &'a Known,
    ) -> impl Iterator<Item = (&'a Transfer, u128)> {
        let least = row.debited.saturating_add(self.reserve.into()).max(1);
        let bases = least..=self.account(row).greatest_base(self.reserve);
        let above = known.0.range(row.sequences().end..).flat_map(|(_, it)| it);
        let openings = above
            .filter(|it| it.is_opening())
            .map(|it| (it, it.weight()));
        openings.filter(move |(_, base)| bases.contains(base))
    }
}
