//! The three honest validators, all that they have signed, and every step that can come next.

use super::{BATCHES, Flaw, Scenario, Start, Transfer, properties, store::Store};
use crate::{ENOUGH, HONEST, Set, Time, members};
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Voting,
    /// With the honest peers whose reports it has taken.
    Joining(Set),
    Recovering(Set),
    /// With the fence that it asks for, too.
    Doubting(Set, Time),
}

/// Where a validator is in round one of the read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Round {
    #[default]
    Unasked,
    /// Waiting for these locks.
    Finishing(Set),
    /// A mark is out for good, whatever becomes of its signer. Its position stands for what was `held`.
    Marked { held: Set, skipped: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub store: Store,
    /// What a crash would leave.
    disk: Store,
    pub phase: Phase,
    /// The transfers of each batch that it has voted for.
    pub votes: [Set; BATCHES],
    pub round: Round,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub nodes: [Node; HONEST],
    crashes: u8,
    /// How many disks have been lost, which is also the time.
    pub now: Time,
    /// What was certified when the read began.
    pub read: Option<Set>,
}

/// A step, with the validator that takes it first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// It votes on a batch.
    Vote(usize, usize),
    /// It gets the receipt for one offset of a batch.
    Deliver(usize, usize, usize),
    /// It follows a peer.
    Follow(usize, usize),
    Crash(usize),
    LoseDisk(usize),
    /// It takes a peer's report.
    Report(usize, usize),
    /// The liar reports this lock to it.
    Lie(usize, Transfer),
    Join(usize),
    BeginRead,
    Ask(usize),
    Mark(usize),
}

impl World {
    fn has_receipt(&self, batch: usize, transfer: Transfer, scenario: &Scenario) -> bool {
        let voters = self
            .nodes
            .iter()
            .filter(|node| node.votes[batch] & transfer.bit() != 0)
            .count();
        voters >= ENOUGH - usize::from(scenario.has(Flaw::ShortQuorum))
    }

    /// Each transfer that has a receipt, and those before it in its run.
    pub fn certified(&self, scenario: &Scenario) -> Set {
        let prefixes = scenario
            .batches
            .iter()
            .enumerate()
            .flat_map(|(batch, (_, run))| {
                &run[..run
                    .iter()
                    .rposition(|transfer| self.has_receipt(batch, *transfer, scenario))
                    .map_or(0, |at| at + 1)]
            });
        prefixes.fold(0, |set, transfer| set | transfer.bit())
    }

    /// Whatever a validator says, its disk holds first.
    fn speak(&mut self, validator: usize) -> Store {
        let node = &mut self.nodes[validator];
        node.disk = node.store;
        node.store
    }

    fn vote(&mut self, voter: usize, batch: usize, scenario: &Scenario) -> Option<()> {
        let (issued, run) = scenario.batches[batch];
        let node = &mut self.nodes[voter];
        let is_early = issued > self.now + 1 && !scenario.has(Flaw::NoLimitOnIssue);
        (node.phase == Phase::Voting && !is_early && issued > node.store.fence).then_some(())?;
        let accepted = node.store.accept(issued, run, scenario);
        node.votes[batch] |= accepted;
        if !scenario.has(Flaw::VoteBeforeSync) {
            self.speak(voter);
        }
        Some(())
    }

    fn restart(&mut self, validator: usize, disk: Store, phase: Phase) {
        let node = &mut self.nodes[validator];
        node.store = disk;
        node.disk = disk;
        node.phase = phase;
        node.store.votable = 0;
        if matches!(node.round, Round::Finishing(_)) {
            node.round = Round::Unasked;
        }
    }

    pub fn report(&mut self, asker: usize, peer: usize, scenario: &Scenario) -> Option<()> {
        let own_fence = self.nodes[asker].store.fence;
        let (recovering, through) = match (self.nodes[asker].phase, self.nodes[peer].phase) {
            (Phase::Recovering(_), Phase::Voting) => (true, own_fence),
            (Phase::Recovering(_), Phase::Doubting(..))
                if scenario.has(Flaw::RecoverWithDoubters) =>
            {
                (true, own_fence)
            }
            (Phase::Doubting(_, fence), Phase::Voting | Phase::Doubting(..)) => (true, fence),
            (Phase::Joining(_), Phase::Voting | Phase::Joining(_) | Phase::Doubting(..)) => {
                (false, own_fence)
            }
            _ => return None,
        };
        if recovering && !scenario.has(Flaw::NoFence) {
            self.nodes[peer].store.fence = self.nodes[peer].store.fence.max(through);
        }

        let theirs = self.speak(peer);
        let node = &mut self.nodes[asker];
        if !scenario.has(Flaw::RecoverWithoutFollowing) {
            node.store.follow(&theirs, scenario);
        }
        if recovering {
            node.store.adopt_report(&theirs, through, scenario);
        }
        if let Phase::Joining(heard) | Phase::Recovering(heard) | Phase::Doubting(heard, _) =
            &mut node.phase
        {
            *heard |= 1 << peer;
        }
        Some(())
    }

    fn join(&mut self, validator: usize, scenario: &Scenario) -> Option<()> {
        let signers = match self.nodes[validator].phase {
            Phase::Voting => return None,
            Phase::Joining(heard) => members(heard).count() + 1,
            Phase::Recovering(heard) => {
                members(heard).count() + usize::from(scenario.has(Flaw::RecoverWithSelf))
            }
            Phase::Doubting(heard, _) => {
                let looks_new = self.nodes[validator].store.settled == 0;
                let counts_itself = scenario.has(Flaw::DoubtWithSelf)
                    || (scenario.has(Flaw::NewWithSelf) && looks_new);
                members(heard).count() + usize::from(counts_itself)
            }
        };
        (signers >= ENOUGH).then(|| self.nodes[validator].phase = Phase::Voting)
    }

    fn ask(&mut self, validator: usize, scenario: &Scenario) -> Option<()> {
        let account = scenario.read?;
        let node = &mut self.nodes[validator];
        (self.read.is_some() && node.phase == Phase::Voting && node.round == Round::Unasked)
            .then_some(())?;
        let counts = |transfer: &Transfer| match scenario.flaw {
            Some(Flaw::MarkAtOnce) => false,
            Some(Flaw::MarkSendersOnly) => transfer.sender() == account,
            _ => transfer.touches(account),
        };
        let locks = Transfer::all_in(node.store.locked()).filter(counts);
        node.round = Round::Finishing(locks.fold(0, |set, transfer| set | transfer.bit()));
        Some(())
    }

    fn mark(&mut self, validator: usize, scenario: &Scenario) -> Option<()> {
        let Node {
            round: Round::Finishing(locks),
            store,
            ..
        } = self.nodes[validator]
        else {
            return None;
        };

        Transfer::all_in(locks)
            .all(|lock| !store.is_waited_for(lock, scenario))
            .then_some(())?;
        let is_contested = |lock| !store.is_taken(lock) && store.is_frozen(lock);
        let skipped = Transfer::all_in(locks).any(is_contested) || store.is_incomplete();
        let held = self.speak(validator).held;
        let skipped = skipped && !scenario.has(Flaw::SkipInSilence);
        self.nodes[validator].round = Round::Marked { held, skipped };
        Some(())
    }

    fn take(&mut self, step: Step, scenario: &Scenario) -> Option<()> {
        match step {
            Step::Vote(voter, batch) => self.vote(voter, batch, scenario)?,
            Step::Deliver(to, batch, offset) => {
                // A validator that is not yet voting refuses these, but may fetch them from the liar.
                self.has_receipt(batch, scenario.batches[batch].1[offset], scenario)
                    .then_some(())?;
                self.nodes[to].store.deliver(batch, offset, scenario);
            }
            Step::Follow(follower, peer) => {
                (!matches!(self.nodes[peer].phase, Phase::Recovering(_))).then_some(())?;
                let theirs = self.speak(peer);
                self.nodes[follower].store.follow(&theirs, scenario);
            }
            Step::Crash(validator) => {
                let Node { disk, phase, .. } = self.nodes[validator];
                let phase = match phase {
                    Phase::Recovering(_) => Phase::Recovering(0),
                    Phase::Doubting(_, fence) => Phase::Doubting(0, fence),
                    Phase::Voting | Phase::Joining(_) => Phase::Joining(0),
                };
                self.crashes += 1;
                self.restart(validator, disk, phase);
            }
            Step::LoseDisk(validator) => {
                let start = scenario.start(self.now.into());
                self.now += 1;
                let mut disk = match start {
                    Start::Rebooted => self.speak(validator),
                    Start::Wiped | Start::RolledBack => Store::default(),
                };
                disk.fence = self.now - u8::from(scenario.has(Flaw::FenceWithoutSkew));
                let phase = match start {
                    Start::Wiped => Phase::Recovering(0),
                    Start::Rebooted | Start::RolledBack => Phase::Doubting(0, disk.fence),
                };
                self.restart(validator, disk, phase);
            }
            Step::Report(asker, peer) => self.report(asker, peer, scenario)?,
            Step::Lie(to, transfer) => {
                let Node { phase, store, .. } = &mut self.nodes[to];
                matches!(phase, Phase::Recovering(_) | Phase::Doubting(..)).then_some(())?;
                store.adopt(transfer, scenario);
            }
            Step::Join(validator) => {
                self.join(validator, scenario)?;
                self.speak(validator);
            }
            Step::BeginRead => self.read = Some(self.certified(scenario)),
            Step::Ask(validator) => self.ask(validator, scenario)?,
            Step::Mark(validator) => self.mark(validator, scenario)?,
        }

        // With no crash to come, what is on the disks no longer tells states apart.
        if self.crashes == scenario.crashes {
            self.nodes
                .iter_mut()
                .for_each(|node| node.disk = Store::default());
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for me in 0..HONEST {
            for (batch, (_, run)) in self.batches.iter().enumerate() {
                steps.push(Step::Vote(me, batch));
                steps.extend((0..run.len()).map(|offset| Step::Deliver(me, batch, offset)));
            }
            let peers = (0..HONEST).filter(|peer| *peer != me);
            steps.extend(peers.flat_map(|peer| [Step::Follow(me, peer), Step::Report(me, peer)]));
            steps.extend(Transfer::all_in(self.signed()).map(|transfer| Step::Lie(me, transfer)));
            steps.extend([Step::Join(me), Step::Ask(me), Step::Mark(me)]);
            steps.extend((world.crashes < self.crashes).then_some(Step::Crash(me)));
        }

        // Two validators of four that recover at once would wait for each other for ever.
        if !world
            .nodes
            .iter()
            .any(|node| matches!(node.phase, Phase::Recovering(_)))
        {
            steps.extend(
                self.losses
                    .get(usize::from(world.now))
                    .map(|&victim| Step::LoseDisk(victim)),
            );
        }
        steps.extend((self.read.is_some() && world.read.is_none()).then_some(Step::BeginRead));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all()
    }
}
