//! An attacker: a sender that is its own gateway, holds the liars' keys, and can cut a validator's
//! power at the worst moment. `schemes` writes each attack as a list of steps, and this module runs
//! them.

use super::Scene;
use crate::{Cluster, Party};
use lantern_checker::{Event, Fault};
use lantern_protocol::{
    Certificate, Entry, Millis, Receipt, SignedBatch, SignedTransfer, Transfer, ValidatorId, Vote,
    encode,
    wire::{Reply, ReplyFrame, Request},
};
use std::collections::{BTreeMap, VecDeque};

/// How long to wait for a vote, and between tries.
const VOTE: Millis = 600;

#[derive(Clone, Debug)]
pub enum Step {
    Wait(Millis),
    /// Issues a batch of these transfers.
    Issue(Vec<SignedTransfer>),
    /// Hands transfers to an ordinary gateway.
    Submit(Vec<SignedTransfer>),
    /// Hands a transfer to ordinary gateways until a validator that keeps its disk has settled it.
    Pay(SignedTransfer),
    /// Sends the batch that was issued at this index.
    Show(usize, Vec<ValidatorId>),
    /// Waits a while for these validators' votes on the last batch.
    AwaitVotes(Vec<ValidatorId>),
    /// Issues the last batch anew until this validator has accepted all of it.
    Insist(ValidatorId),
    Crash(ValidatorId),
    Wipe(ValidatorId),
    AwaitJoin(ValidatorId),
    /// Begins or ends losing validators' requests to finish each other's locks.
    KeepApart(bool),
    /// Adds the liars' votes to each batch, and shows a merchant one receipt from it, good or not. With
    /// `spendable`, the recipient counts on the money.
    Cash {
        spendable: bool,
    },
    /// Has the recipients read their balances.
    Read,
    /// Delivers each receipt to a few validators of its own.
    Deliver,
}

pub struct Plot {
    pub party: Party,
    steps: VecDeque<Step>,
    /// When the present step began.
    since: Millis,
    flights: Vec<(SignedBatch, BTreeMap<ValidatorId, Vote>)>,
    pocket: Vec<Receipt>,
    deliveries: BTreeMap<u64, Transfer>,
}

impl Plot {
    pub fn new(party: Party, steps: Vec<Step>) -> Self {
        let (since, flights, pocket, deliveries) = Default::default();
        Self {
            party,
            steps: steps.into(),
            since,
            flights,
            pocket,
            deliveries,
        }
    }

    pub fn is_over(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn hear(
        &mut self,
        scene: &mut Scene,
        from: ValidatorId,
        ReplyFrame { id, reply }: ReplyFrame,
    ) {
        match reply {
            Reply::Vote { header, vote, .. } if scene.plan.honest.contains(&from) => {
                if let Some((_, votes)) = self
                    .flights
                    .iter_mut()
                    .find(|sent| sent.0.batch.header() == header)
                {
                    votes.insert(from, vote);
                }
            }
            Reply::Delivered(_) if scene.plan.keepers().contains(&from) => {
                scene.record(&Event::Delivered(self.deliveries[&id].to_bytes()));
                scene.owe(&self.deliveries[&id]);
            }
            _ => {}
        }
        self.advance(scene);
    }

    pub fn advance(&mut self, scene: &mut Scene) {
        while self
            .steps
            .front()
            .is_some_and(|step| self.is_ready(scene, step))
        {
            let step = self.steps.pop_front().expect("there is a step");
            self.since = scene.now();
            self.take(scene, step);
        }
    }

    fn is_ready(&self, scene: &Scene, step: &Step) -> bool {
        let waited = scene.now() - self.since;
        match step {
            Step::Wait(span) => waited >= *span || (*span > VOTE && !scene.is_stormy()),
            Step::AwaitVotes(voters) => {
                let (_, votes) = self.flights.last().expect("a batch was issued");
                waited >= VOTE || voters.iter().all(|voter| votes.contains_key(voter))
            }
            Step::AwaitJoin(validator) => scene.cluster.is_voting(*validator),
            _ => true,
        }
    }

    fn take(&mut self, scene: &mut Scene, step: Step) {
        match step {
            Step::Issue(transfers) => self
                .flights
                .push((scene.cluster.batch(&transfers), BTreeMap::new())),
            Step::Show(flight, to) => {
                scene.cluster.narrate(format_args!(
                    "party {} shows batch {flight} to {to:?}",
                    self.party
                ));
                scene.cluster.tell(
                    self.party,
                    to,
                    Request::Vote(self.flights[flight].0.clone()),
                );
            }
            Step::Submit(transfers) => scene.to_submit.push(transfers),
            Step::Pay(signed) => self.pay(scene, signed),
            Step::Insist(keeper) => self.insist(scene, keeper),
            Step::Crash(victim) if scene.is_stormy() => scene.take_down(victim, Fault::Crash, 0),
            Step::Wipe(victim) if scene.is_stormy() => {
                scene.take_down(victim, Fault::Amnesia, 0);
                scene.cluster.wipe(victim);
            }
            Step::Cash { spendable } => self.cash(scene, spendable),
            Step::Read => {
                let founding = &scene.cluster.founding;
                let is_paid = |&wallet: &usize| {
                    self.pocket
                        .iter()
                        .any(|receipt| receipt.transfer().recipient == founding.address(wallet))
                };
                scene
                    .to_read
                    .extend((0..scene.plan.wallets).filter(is_paid));
            }
            Step::KeepApart(is_so) => {
                scene.kept_apart = scene.kept_apart + usize::from(is_so) - usize::from(!is_so);
                scene.cluster.loses_finishing = scene.kept_apart > 0;
            }
            Step::Deliver => self.deliver(scene),
            Step::Wait(_)
            | Step::AwaitVotes(_)
            | Step::AwaitJoin(_)
            | Step::Crash(_)
            | Step::Wipe(_) => {}
        }
    }

    fn pay(&mut self, scene: &mut Scene, signed: SignedTransfer) {
        let (lane, sequence) = (signed.transfer.lane(), signed.transfer.sequence);
        let has_settled = |&keeper: &ValidatorId| {
            scene.cluster.is_running(keeper)
                && scene
                    .cluster
                    .validator(keeper)
                    .safety()
                    .ledger()
                    .next(&lane)
                    > sequence
        };
        if !scene.plan.keepers().iter().any(has_settled) {
            scene.to_submit.push(vec![signed]);
            self.steps.push_front(Step::Pay(signed));
            self.steps.push_front(Step::Wait(VOTE));
        }
    }

    fn insist(&mut self, scene: &Scene, keeper: ValidatorId) {
        let (batch, votes) = self.flights.last().expect("a batch was issued");
        let transfers: Vec<_> = (0..batch.signatures.len())
            .map(|leaf| batch.get(leaf))
            .collect();
        let last = transfers[transfers.len() - 1].transfer;
        let is_settled = scene.cluster.is_running(keeper)
            && scene
                .cluster
                .validator(keeper)
                .look(&last.sender)
                .account
                .is_some_and(|account| account.next > last.sequence);
        if !is_settled
            && votes
                .get(&keeper)
                .is_none_or(|vote| !vote.shortfalls.is_empty())
        {
            let again = [
                Step::Issue(transfers),
                Step::Show(self.flights.len(), vec![keeper]),
                Step::Wait(VOTE),
                Step::Insist(keeper),
            ];
            again
                .into_iter()
                .rev()
                .for_each(|step| self.steps.push_front(step));
        }
    }

    fn cash(&mut self, scene: &mut Scene, spendable: bool) {
        let founding = scene.cluster.founding.clone();
        for (batch, votes) in &self.flights {
            let missing = founding
                .network
                .quorum()
                .saturating_sub(votes.len() + scene.plan.faulty.len());
            if missing > 1 || votes.is_empty() {
                continue;
            }

            let header = batch.batch.header();
            let blind = scene
                .plan
                .faulty
                .keys()
                .map(|&liar| founding.blind_vote(liar, &header));
            let mut votes: Vec<_> = votes.values().cloned().chain(blind).collect();
            votes.extend((missing == 1 && scene.dice.percent(50)).then(|| votes[0].clone()));
            votes.sort_by_key(|vote| vote.voter);

            let leaf = scene.dice.below(batch.signatures.len());
            let receipt = Cluster::receipt(batch, leaf, &Certificate { header, votes });
            if scene.cluster.frame(self.party, &receipt).is_some() {
                scene.cluster.narrate(format_args!(
                    "party {} pockets leaf {leaf} of {header:?}",
                    self.party
                ));
                scene.cluster.reach("pocketed");
                scene.record(&Event::Receipt(encode(&receipt)));
                scene.shown.extend(spendable.then(|| receipt.clone()));
                scene.pocketed.push(*receipt.transfer());
                self.pocket.push(receipt);
            }
        }
    }

    fn deliver(&mut self, scene: &mut Scene) {
        for receipt in &self.pocket {
            let mut to = scene.dice.shuffled(scene.cluster.validators());
            to.truncate(scene.dice.pick(&[1, 1, 3]));
            scene
                .cluster
                .narrate(format_args!("party {} delivers to {to:?}", self.party));
            let id = scene.cluster.tell(
                self.party,
                to,
                Request::Deliver(Entry::from(receipt.clone())),
            );
            self.deliveries.insert(id, *receipt.transfer());
        }
    }
}
