//! The replica's part in a trial of the seal, which `seal.rs` in `lantern-safety` explains.

use super::Replica;
use lantern_protocol::{Verified, wire::Report};

/// What only the simulator tells a validator.
#[derive(Debug)]
pub enum SealTrial {
    /// Keys changed a while ago.
    TakeStock,
    /// The operator hands over a list.
    List(Verified<Report>),
    /// Try the rival design.
    DemandSignatures,
}

impl Replica {
    pub fn on_seal_trial(&mut self, trial: SealTrial) {
        match trial {
            SealTrial::TakeStock => self.safety.take_stock(),
            SealTrial::List(list) => self.safety.offer_list(list.into_inner().held),
            SealTrial::DemandSignatures => self.safety.demand_signatures(),
        }
    }

    pub fn note_snapshot(&mut self) {
        if let Some(claim) = self.snapshot().map(|it| it.checkpoint.claim) {
            let (transfers, covered) = (claim.state.transfers, self.snapshot_index());
            (self.safety).note_snapshot(transfers, claim.lineup.committee, covered);
        }
    }
}
