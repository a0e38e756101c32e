//! What the rest of the validator may read. Nothing here changes any state.

use crate::{Ledger, Locks, LogIndex, Parked, Safety, Wal, state::locator::Row};
use lantern_protocol::{Account, Address, Entry, SignedTransfer, Slot};

/// What an account may send next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spendable {
    /// Its first sequence number that has not settled.
    pub next_sequence: u64,
    /// Its settled balance, less the reserve.
    pub amount: u64,
}

impl Safety {
    /// The accounts.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The open locks.
    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    /// The certified transfers that cannot be applied yet.
    pub fn parked(&self) -> &Parked {
        &self.parked
    }

    /// The write-ahead log.
    pub fn wal(&self) -> &Wal {
        &self.wal
    }

    /// What `sender` may send next.
    pub fn spendable(&self, sender: &Address) -> Spendable {
        self.spendable_of(self.ledger.get(sender))
    }

    pub(crate) fn spendable_of(&self, account: Option<&Account>) -> Spendable {
        let reserve = self.network.parameters().reserve;
        account.map_or_else(Spendable::default, |account| Spendable {
            next_sequence: account.next,
            amount: account.balance.saturating_sub(reserve),
        })
    }

    /// The longest run of `sender`'s that a vote may cover, by the stake that has settled here.
    pub fn depth(&self, sender: &Address) -> u16 {
        self.depth_bought_by(&sender.stake_address())
    }

    pub(crate) fn depth_bought_by(&self, stake_address: &Address) -> u16 {
        let stake = self.ledger.get(stake_address);
        let stake = stake.map_or(0, |stake| stake.balance);
        self.network.parameters().depth(stake)
    }

    /// An account's locks that could be certified as things stand. The rest are *dormant*: they come after a gap, or
    /// after the settled balance runs out. A credit can change that, so it is worked out afresh each time.
    pub fn live_locks(&self, sender: &Address) -> impl Iterator<Item = SignedTransfer> {
        let spendable = self.spendable(sender);
        let mut available = spendable.amount;

        let locks = self.locks.of(sender).into_iter();
        locks
            .flat_map(|locked| locked.iter())
            .zip(spendable.next_sequence..)
            .map_while(move |(lock, sequence)| {
                let transfer = &lock.signed.transfer;
                let is_live = transfer.sequence == sequence
                    && self.spend(&mut available, transfer, Row::UNKNOWN).is_ok();
                is_live.then_some(lock.signed)
            })
    }

    /// Whether all that a verified `entry` certifies has settled.
    pub fn has_settled(&self, entry: &Entry) -> bool {
        // Lookups are quicker in groups, but the first group usually gives the answer.
        const GROUP: usize = 64;

        let runs = entry.certified(&self.network).into_iter();
        let lasts: Vec<_> = runs.map(|run| &entry.transfers()[run.end - 1]).collect();
        lasts
            .chunks(GROUP)
            .all(|lasts| self.ledger.has_passed(lasts))
    }

    /// The record of the entry that settled `slot`, if that was recent enough to be remembered.
    pub fn record_that_settled(&self, slot: Slot) -> Option<LogIndex> {
        self.history.record(slot)
    }

    /// The most that a transfer can be for, of those that recovery was told of and did not keep. Usually zero.
    pub fn largest_forgotten_amount(&self) -> u64 {
        self.forgotten.largest()
    }
}

#[cfg(test)]
mod tests;
