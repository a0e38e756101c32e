//! What operators would do to seal retired keys.

use super::{Cluster, Party};
use lantern_protocol::{
    Digest, Position, Roster, Seal, Verify as _, encode,
    wire::{Report, ReportedLock},
};
use lantern_validator_rules::{Input, SealTrial};

impl Cluster {
    /// Tells one validator something about the trial.
    pub fn try_seal(&mut self, validator: Party, trial: SealTrial) {
        self.handle(validator, Input::SealTrial(trial));
    }

    /// Hands one validator a list.
    pub fn hand_list(&mut self, validator: Party, list: &[ReportedLock]) {
        let report = Report {
            position: Position::default(),
            held: list.to_vec(),
            more: false,
            yours: None,
        };
        let report = report.verified(&self.founding.network);
        self.try_seal(validator, SealTrial::List(report.expect("it is valid")));
    }

    /// A draft that seals with `list`, and with the snapshot of `validator` as its base.
    pub fn draft_of_seal(&self, validator: Party, list: &[ReportedLock]) -> Roster {
        let snapshot = self.validator(validator).snapshot();
        let seal = Seal {
            base: snapshot.map_or(0, |it| it.checkpoint.claim.state.transfers),
            list: Digest::of(&[&encode(&list)]),
        };
        let (network, mut draft) = (&self.founding.network, self.draft(validator, 1));
        let key = self.founding.key_in(network.committee().number(), 0);
        draft.descriptors[0].extend(network, &key, draft.previous, seal.to_text());
        draft
    }
}
