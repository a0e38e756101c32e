//! Questions about the ledger and the locks that no rule of the safety core needs to ask.

use super::{Replica, locator::find_each, prefetch::prefetch_accounts};
use crate::weight::record_weight;
use lantern_protocol::{Entry, Equivocation, Lane, SignedTransfer, Slot, Transfer};
use lantern_safety::{Locked, LogIndex, Row};

/// Every locked transfer of an account, and every conflicting one.
pub(crate) fn candidates(locked: &Locked) -> impl Iterator<Item = SignedTransfer> {
    locked
        .iter()
        .flat_map(|lock| (0..).map_while(move |nth| lock.candidates().nth(nth).copied()))
}

impl Replica {
    /// An account's locks that could be certified as things stand. The rest are *dormant*: they come after a gap, after
    /// the settled balance runs out, or from a transfer that pays too little to open an account. A credit can change that, so
    /// it is worked out afresh each time.
    pub fn live_locks(&self, sender: &Lane) -> impl Iterator<Item = SignedTransfer> {
        let spendable = self.safety.spendable(sender);
        let mut available = spendable.amount;

        let locks = self.safety.locks().of(sender).into_iter();
        locks
            .flat_map(|locked| locked.iter())
            .zip(spendable.next_sequence..)
            .map_while(move |(lock, sequence)| {
                let transfer = &lock.signed.transfer;
                let is_live = transfer.sequence == sequence
                    && match transfer.slot().opens() {
                        true => self.safety.can_open(transfer),
                        false => {
                            (self.safety.spend(&mut available, transfer, Row::UNKNOWN)).is_ok()
                        }
                    };
                is_live.then_some(lock.signed)
            })
    }

    /// Whether the sender's first lock will settle or be found contested, and so is worth waiting for.
    ///
    /// If not, its locks are all dormant: they follow a gap, or are unfunded, or pay too little to open their recipient's
    /// account. To pass over those is safe, because a read or a lookup relies on us only for the certified transfers that we voted for, and
    /// none of those is dormant here:
    ///
    /// - When we voted, our balance paid for it and for the unsettled transfers before it in its run. Those are certified with
    ///   it, so no others can take their slots. Nothing else lowers that balance, and no account is ever closed.
    /// - If we have since lost our disk, we adopted the lock from another honest voter, and first followed that one's feed. So
    ///   we have settled all that it had, and the same holds.
    pub fn may_be_certified(&self, sender: &Lane) -> bool {
        let safety = &self.safety;
        let locked = safety.locks().of(sender);
        let first = locked.and_then(|locked| locked.get(safety.ledger().next(sender)));
        // An opening that may be certified counts as frozen, so it does not come here.
        first.is_some_and(|lock| {
            lock.equivocation().is_some() && !lock.signed.transfer.slot().opens()
        }) || self.live_locks(sender).next().is_some()
    }

    /// [`Safety::depth`](lantern_safety::Safety::depth), which is quicker if another thread has found the stake address.
    pub fn depth(&self, lane: &Lane) -> u16 {
        let located = self.indexes.caches.expected.as_ref();
        self.safety.depth_by(lane, |staker| {
            let found = located.and_then(|located| located.stake_of(staker));
            found.unwrap_or_else(|| staker.stake_address())
        })
    }

    pub fn has_slot_settled(&self, slot: Slot) -> bool {
        slot.sequence < self.safety.ledger().next(&slot.lane())
    }

    /// Whether all that a verified `entry` certifies has settled.
    pub fn has_settled(&self, entry: &Entry) -> bool {
        // Lookups are quicker in groups, but the first group usually gives the answer.
        const GROUP: usize = 64;

        let runs = entry.certified(&self.network).into_iter();
        let lasts: Vec<_> = runs.map(|run| &entry.transfers()[run.end - 1]).collect();
        lasts
            .chunks(GROUP)
            .all(|lasts| self.have_slots_settled(lasts))
    }

    fn have_slots_settled(&self, transfers: &[&Transfer]) -> bool {
        let ledger = self.safety.ledger();
        let senders = transfers.iter().map(|transfer| &transfer.sender);
        let rows = find_each(ledger.locator(), senders.clone());
        let wanted: Vec<_> = senders.zip(rows).collect();
        prefetch_accounts(ledger, &wanted);

        transfers.iter().zip(wanted).all(|(transfer, (_, row))| {
            let account = ledger.row(&transfer.lane(), row);
            account.is_some_and(|account| transfer.sequence < account.next)
        })
    }

    /// The record of the entry that settled `slot`, if that was recent enough to be remembered.
    pub fn record_that_settled(&self, slot: Slot) -> Option<LogIndex> {
        self.indexes.caches.history.record(slot)
    }

    /// If `slot` has settled: its place in the order of settling, or zero if that is forgotten.
    pub fn place_of(&self, slot: Slot) -> Option<u64> {
        self.has_slot_settled(slot)
            .then(|| self.indexes.caches.history.place(slot).unwrap_or(0))
    }

    /// The places that are remembered. The last is that of the latest transfer.
    pub fn remembered_places(&self) -> std::ops::RangeInclusive<u64> {
        self.indexes.caches.history.places()
    }

    /// The most that a transfer can be for, of those that recovery was told of and did not keep. Usually zero.
    pub fn largest_dropped_amount(&self) -> u64 {
        self.indexes.dropped.largest()
    }

    /// Roughly how many bytes of records have been replayed or appended since this process started, with long receipts counted whole.
    pub fn log_weight(&self) -> u64 {
        let untaken: u64 = self.safety.wal().untaken().map(record_weight).sum();
        self.indexes.log_weight + untaken
    }

    /// About how many bytes [`Self::relog_locks`] would write now. The disk must keep that much free.
    pub fn relog_bytes(&self) -> u64 {
        let proofs = self.contested_accounts() * size_of::<Equivocation>();
        (self.safety.locks().bytes() + proofs) as u64
    }
}
