//! A busy account's locks that are still with their gateways, which a read waits for batch by batch.
//!
//! Nearly all of them settle with their batch's first certificate. To list each, and look each up again, would cost about as much
//! as to settle it. So a pass notes only which leaves of each batch pay the account. Those that are not then known to have settled
//! are listed one by one. A lock is left out only because its slot has settled, so to list it late is as safe as to list it at once.

use crate::replica::Replica;
use lantern_protocol::{Address, Batch, Slot};
use std::sync::Arc;

/// The leaves of one batch that may pay an account, and whose locks that batch's vote took.
#[derive(Debug)]
pub(super) struct Unlisted {
    pub batch: Arc<Batch>,
    /// The last comes first.
    pub leaves: Vec<u16>,
}

impl Unlisted {
    /// Whether the last of them has yet to be seen to settle.
    pub fn is_open(&self, replica: &Replica) -> bool {
        (replica.open_leaves(&self.batch)).is_some_and(|open| open.contains(self.leaves[0].into()))
    }

    /// Whether that one is a lock that `account`'s read must wait for, and that its gateway should settle.
    pub fn is_with_its_gateway(&self, replica: &Replica, account: Address) -> bool {
        let transfer = &self.batch.transfers()[usize::from(self.leaves[0])];
        let lane = transfer.lane();
        transfer.recipient == account
            && replica.safety().locks().has(transfer.slot())
            && !replica.is_frozen(&lane)
            && replica.overdue().through(&lane).is_none()
            && replica.may_be_certified(&lane)
    }

    /// The slots of those that pay `account`, and that are not known to have settled. A run's last lock settles after its others, so
    /// it stands for them.
    pub fn slots(&self, replica: &Replica, account: Address) -> Vec<Slot> {
        let open = replica.open_leaves(&self.batch);
        let leaves = self.leaves.iter().map(|&leaf| usize::from(leaf));
        let unsettled = leaves.filter(|&leaf| open.is_none_or(|open| open.contains(leaf)));
        let transfers = unsettled.map(|leaf| &self.batch.transfers()[leaf]);
        let credits = transfers.filter(|transfer| transfer.recipient == account);
        let mut slots = Vec::from_iter(credits.map(|transfer| transfer.slot()));
        slots.dedup_by(|slot, last| slot.lane() == last.lane() && slot.sequence < last.sequence);
        slots.reverse();
        slots
    }
}
