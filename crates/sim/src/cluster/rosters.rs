//! Operators' drafts, what liars can do with ballots, and the watch on both.
//!
//! A fork needs no message: it is enough that liars *could* prove two drafts final. So that is what is reported.

use super::{Cluster, Party};
use lantern_protocol::{
    Ballot, BallotSignature, Descriptor, Digest, LineupId, Protocol, ProvedRoster, Roster, Rosters,
    Signed, Step, ValidatorId, Verify as _,
    wire::{Reply, ReplyFrame, Request, RosterPage},
};
use lantern_validator_rules::{Connection, Input};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Polling {
    /// What each validator's operator approves.
    approved: BTreeMap<ValidatorId, Roster>,
    drafts: BTreeMap<Digest, Roster>,
    /// The honest validators that have sent each ballot.
    signers: BTreeMap<Ballot, BTreeSet<ValidatorId>>,
    /// For each number, the first draft that could be proved final.
    decided: BTreeMap<u16, Digest>,
}

impl Cluster {
    /// The rosters of a validator that is running.
    pub fn rosters(&self, validator: Party) -> &Rosters {
        self.validator(validator).safety().rosters()
    }

    /// A draft of the roster that `validator` would open next. It moves validator 0 to `port`.
    pub fn draft(&self, validator: Party, port: u16) -> Roster {
        let (rosters, founding) = (self.rosters(validator), &self.founding);
        let endpoint = format!("simulated:{port}");
        let moved = Descriptor::new(
            &founding.network,
            &founding.key_in(founding.network.committee().number(), 0),
            rosters.id(),
            &endpoint,
        );
        Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: vec![moved.expect("the key is a validator's")],
        }
    }

    /// Has a validator's operator approve `draft`, or none. That holds for every machine with its key, from its next start on.
    pub fn approve(&mut self, validator: Party, draft: Option<&Roster>) {
        let id = self.host(validator).id;
        self.polling.approved.remove(&id);
        if let Some(draft) = draft {
            self.polling.drafts.insert(draft.id(), draft.clone());
            self.polling.approved.insert(id, draft.clone());
        }
        self.show_approval(validator);
    }

    /// Tells a validator that has just been loaded what its operator approves, if anything.
    pub(super) fn renew_approval(&mut self, validator: Party) {
        if (self.polling.approved).contains_key(&self.host(validator).id) {
            self.show_approval(validator);
        }
    }

    fn show_approval(&mut self, validator: Party) {
        let draft = self.polling.approved.get(&self.host(validator).id).cloned();
        let verified = draft.map(|draft| draft.verified(&self.founding.network));
        let verified = verified.transpose().expect("the draft is valid");
        self.handle(validator, Input::Approved(verified));
    }

    fn sign_ballot(&self, signer: ValidatorId, ballot: Ballot) -> Signed<Ballot> {
        let key = &self.founding.key_in(ballot.lineup.committee, signer);
        Signed::new(&self.founding.network, signer, key, ballot)
    }

    /// Has a `liar` send one validator its ballots for every step of `draft`, in that validator's present turn.
    pub fn sign_blindly(&mut self, liar: ValidatorId, to: ValidatorId, draft: &Roster) {
        let turn = self.time(to).wall / self.founding.network.parameters().checkpoint_turn_ms;
        for step in [Step::Back, Step::Commit, Step::Open] {
            let mut ballot = draft.ballot(turn, step);
            ballot.lineup = match step {
                Step::Open => LineupId::of_committee(self.lineup().committee()),
                _ => self.lineup().id(),
            };
            let ballot = self.sign_ballot(liar, ballot);
            self.tell(liar, [to], Request::Ballot(ballot));
        }
    }

    /// Every proof that the liars can make of the honest ballots so far, oldest first.
    pub fn provable_rosters(&self) -> Vec<Ballot> {
        let ballots = self.polling.signers.keys().copied();
        ballots.filter(|ballot| self.is_provable(ballot)).collect()
    }

    fn signers_with_liars(&self, ballot: &Ballot) -> impl Iterator<Item = ValidatorId> {
        let honest = &self.polling.signers[ballot];
        (self.validators()).filter(|id| honest.contains(id) || !self.is_watched(*id))
    }

    fn is_provable(&self, ballot: &Ballot) -> bool {
        self.signers_with_liars(ballot).count() >= self.founding.network.quorum()
    }

    /// Has a `liar` show one validator the proof for one of [`Self::provable_rosters`].
    pub fn show_roster(&mut self, liar: ValidatorId, to: Party, ballot: Ballot) {
        let sign = |signer| BallotSignature {
            signer,
            signature: self.sign_ballot(signer, ballot).signature,
        };
        let proved = ProvedRoster {
            roster: self.polling.drafts[&ballot.roster].clone(),
            turn: ballot.turn,
            step: ballot.step,
            signatures: self.signers_with_liars(&ballot).map(sign).collect(),
            lineup: ballot.lineup,
        };
        self.show_proof(liar, to, proved);
    }

    /// Has a `liar` show one validator any proof.
    pub fn show_proof(&mut self, liar: ValidatorId, to: Party, proved: ProvedRoster) {
        let reply = Reply::Rosters(Box::new(RosterPage {
            rank: proved.rank(),
            rosters: vec![proved],
            approved: None,
            newest: Protocol::NEWEST,
            is_voting: true,
        }));
        let life = Connection::from(self.party_state(to).life);
        let connection = life << Party::BITS | Connection::from(to);
        self.answer(liar, connection, &ReplyFrame { id: 0, reply });
    }

    /// A validator's ballot in its own tally may leave only inside the proof.
    pub(super) fn watch_own_ballot(&mut self, from: Party, proved: &ProvedRoster) {
        let signer = self.host(from).id;
        if let Some(own) = proved.signatures.iter().find(|it| it.signer == signer) {
            let statement = Ballot {
                lineup: proved.lineup,
                ..proved.roster.ballot(proved.turn, proved.step)
            };
            let signature = own.signature;
            let signed = Signed {
                signer,
                statement,
                signature,
            };
            self.watch_ballot(from, &signed);
        }
    }

    pub(super) fn watch_ballot(&mut self, from: Party, signed: &Signed<Ballot>) {
        let (signer, ballot) = (signed.signer, signed.statement);
        // The roster of a [switch](crate::Founding::switched_from) had opened before the run.
        let draft = self.polling.drafts.get(&ballot.roster);
        let Some(number) = draft.filter(|_| self.is_watched(from)).map(|it| it.number) else {
            return;
        };

        let is_rival = |(other, signers): (&Ballot, &BTreeSet<_>)| {
            (other.turn, other.step) == (ballot.turn, ballot.step)
                && other.roster != ballot.roster
                && self.polling.drafts[&other.roster].number == number
                && signers.contains(&signer)
        };
        if self.polling.signers.iter().any(is_rival) {
            let how = format!("Rosters: validator {signer} signed for two drafts in one turn");
            self.watch.violations.push(how);
        }
        self.polling
            .signers
            .entry(ballot)
            .or_default()
            .insert(signer);

        if ballot.step == Step::Commit
            && self.is_provable(&ballot)
            && *self.polling.decided.entry(number).or_insert(ballot.roster) != ballot.roster
        {
            let how = format!("Rosters: two drafts of roster {number} are final");
            self.watch.violations.push(how);
        }
    }
}
