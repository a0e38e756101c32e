//! Checkpoints: bounded disks without a global order.
//!
//! Validators take turns to propose a cut. A cut is only a hint: each signer works out a state from its
//! own ledger, by undoing what it lately settled beyond the cut, and signs what it computed. A lying
//! proposer can waste its turn, and nothing else.
//!
//! A signer never undoes anything settled before its last cut, or before it last joined. So each state
//! that it signs contains all that it signed before. Two quorums share an honest signer, so checkpoints
//! form a chain, and pruning below one can never fork the ledger.

use super::{
    Audience, Base, Effect, Event, Job, Record, Validator,
    build::{Builder, Built},
    ledger::SHARDS,
};
use lantern_protocol::{
    Checkpoint, Cut, Entry, Millis, Signed, Slot, State, StateClaim, ValidatorId, wire::Request,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The most entries, or parked accounts, that fit in a cut.
const MAX_LISTED: usize = 65_536;

/// What the base will be, if the state being computed becomes a checkpoint.
#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    pub covered: u64,
    pub keep_from: u64,
    /// How much had been written to the log by then.
    pub written: u64,
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Idle,
    /// Following the proposer to a cut that arrived at this time.
    Settling(Signed<Cut>, Millis),
    Building(Millis, Edge),
    /// Writing the base.
    Adopting,
}

#[derive(Debug, Default)]
pub(super) struct Checkpointer {
    stage: Stage,
    /// The first understudy's cut that came before its moment, by our clock.
    early: Option<Signed<Cut>>,
    /// The last turn in which a cut was taken up. One a turn bounds what proposers can make us do.
    turn: u64,
    /// Nothing settled at or before this is ever undone.
    pub floor: Millis,
    /// The state that we signed last, and when, until it is a checkpoint or its blobs are dropped.
    draft: Option<(StateClaim, Edge, Millis)>,
    /// When a signature on the draft last came.
    matched_at: Millis,
    /// The latest signature from each validator.
    endorsements: BTreeMap<ValidatorId, Signed<StateClaim>>,
    /// How much had been written to the log at the base's cut.
    written: u64,
}

impl Checkpointer {
    pub fn drop_draft(&mut self) {
        self.draft = None;
    }
}

impl Validator {
    /// How far apart two validators' ledgers may be, in time, and still agree on a cut.
    pub(super) fn cut_margin(&self) -> Millis {
        self.network.parameters().cut_margin()
    }

    /// How much the log has grown since the base's cut.
    pub(super) fn growth(&self) -> u64 {
        self.outbox.written() - self.checkpointer.written
    }

    pub(super) fn checkpoint(&mut self) {
        if let Some(cut) = self.checkpointer.early.take() {
            self.on_cut(cut);
        }
        self.propose();
        if let Stage::Settling(cut, arrived) = &self.checkpointer.stage {
            let (proposer, position, is_late) =
                (cut.signer, cut.statement.position, arrived + self.cut_margin());
            if self.follow_to(proposer, position) {
                self.begin_build();
            } else if self.now.steady > is_late {
                self.checkpointer.stage = Stage::Idle;
            }
        }
        let ours = self.checkpointer.draft.map(|(claim, ..)| claim.state);
        let mut shown = self.follower.peers.iter().filter_map(|peer| peer.checkpoint.as_ref());
        if let Some(checkpoint) = shown.find(|checkpoint| Some(checkpoint.claim.state) == ours) {
            self.adopt_draft(checkpoint.clone());
        }
    }

    /// Whether the others could agree on a cut of ours, and are not still computing the last.
    fn is_fit_to_propose(&self) -> bool {
        let (now, length) = (self.now.steady, self.network.parameters().checkpoint_turn_ms);
        let Checkpointer { floor, draft, matched_at, .. } = self.checkpointer;
        let is_gathering = draft.is_some_and(|(claim, ..)| {
            now < matched_at + length / 3 && self.now.wall < claim.time + length + length / 2
        });
        let ahead = self
            .follower
            .peers
            .iter()
            .filter(|peer| peer.is_ahead_since(now.saturating_sub(self.cut_margin() / 3)));
        !is_gathering && now >= floor + 2 * self.cut_margin() && ahead.count() <= self.network.faults()
    }

    fn propose(&mut self) {
        let parameters = self.network.parameters();
        let turn = self.now.wall / parameters.checkpoint_turn_ms;
        let is_due = self.growth() >= parameters.checkpoint_bytes && self.can_take_cut(turn);
        if !is_due
            || self.network.proposer(self.now.wall).is_none_or(|it| it.0 != self.me)
            || !self.is_fit_to_propose()
        {
            return;
        }
        let since = self.now.steady.saturating_sub(2 * self.cut_margin());
        let steps = self.recent.steps().filter(|step| step.at >= since && step.settled().next().is_some());
        let entries: BTreeSet<_> = steps.map(|step| step.learnt.id).collect();
        let next = |&sender| Slot { sender, sequence: self.ledger.next(&sender) };
        let parked: Vec<_> = self.parked.senders().take(MAX_LISTED + 1).map(next).collect();
        if entries.len().max(parked.len()) > MAX_LISTED {
            // It is far behind, and the others could not undo that much.
            self.checkpointer.turn = turn;
            return;
        }
        let entries = entries.into_iter().collect();
        let cut = self.sign(Cut { time: self.now.wall, position: self.position(), entries, parked });
        self.outbox.count(Event::Proposed);
        self.tell(Audience::All, Request::Propose(cut.clone()));
        self.on_cut(cut);
    }

    fn can_take_cut(&self, turn: u64) -> bool {
        turn > self.checkpointer.turn && self.has_room_for_a_state() && !self.is_bound_to_install()
    }

    /// The disk holds the base and one more state. A draft makes way once its signatures have had time.
    pub(super) fn has_room_for_a_state(&self) -> bool {
        let Checkpointer { stage, draft, .. } = &self.checkpointer;
        matches!(stage, Stage::Idle) && draft.is_none_or(|(.., at)| self.now.steady >= at + self.cut_margin())
    }

    pub(super) fn on_cut(&mut self, cut: Signed<Cut>) {
        let (parameters, time) = (self.network.parameters(), cut.statement.time);
        let turn = time / parameters.checkpoint_turn_ms;
        let is_timely =
            self.check_time(time).is_ok() && self.now.wall < time + self.cut_margin() + parameters.skew_ms;
        let is_wanted = self.growth() >= parameters.checkpoint_bytes / 4;
        if !is_timely || !is_wanted || !self.can_take_cut(turn) {
            return;
        }
        let Some((_, from)) = self.network.proposer(time).filter(|it| it.0 == cut.signer) else { return };
        // An understudy waits by our own clock, or it could speak first. But its clock may just be ahead.
        if from.is_multiple_of(parameters.checkpoint_turn_ms) || self.now.wall >= from {
            self.checkpointer.turn = turn;
            self.checkpointer.stage = Stage::Settling(cut, self.now.steady);
        } else if self.checkpointer.early.as_ref().is_none_or(|kept| time < kept.statement.time) {
            self.checkpointer.early = Some(cut);
        }
    }

    fn begin_build(&mut self) {
        let Stage::Settling(cut, arrived) = std::mem::take(&mut self.checkpointer.stage) else { return };
        // Checked again now that the cut is settled: a peer that we fenced for since may not have seen it.
        if self.check_time(cut.statement.time).is_err() || self.is_bound_to_install() {
            return;
        }
        let floor = self.checkpointer.floor.max(arrived.saturating_sub(self.cut_margin()));
        let undoable: Vec<_> = self.recent.steps().filter(|step| step.at > floor).cloned().collect();
        let listed: BTreeSet<_> = cut.statement.entries.iter().collect();
        let listed = self
            .recent
            .steps()
            .map(|step| &step.learnt)
            .chain(self.parked.entries())
            .filter(|it| listed.contains(&it.id));
        let listed: BTreeMap<_, _> = listed.map(|learnt| (learnt.id, learnt.entry.clone())).collect();
        self.checkpointer.floor = self.now.steady;
        (self.checkpointer.draft, self.installer) = (None, None);

        let settled_from = undoable.iter().filter(|step| step.settled().next().is_some());
        let edge = self.carry(settled_from.map(|step| step.learnt.index).fold(self.outbox.end(), u64::min));
        self.checkpointer.stage = Stage::Building(cut.statement.time, edge);
        self.recent.since_slice = Some(Vec::new());
        // At once, like the slices. Held for a sync, it would run after them and delete what they wrote.
        self.outbox.at_once(Effect::Job(Job::retain(self.state().manifest)));
        let listed = listed.into_values().collect();
        let builder =
            Builder::new(self.network.clone(), self.hasher.clone(), undoable, listed, cut.statement.parked);
        self.next_slice(Box::new(builder));
    }

    /// Writes again all that must outlive the records before `covered`: the standing, the cursors, the
    /// locks, the proofs and whatever is parked.
    pub(super) fn carry(&mut self, covered: u64) -> Edge {
        let covered = covered.max(self.base.as_ref().map_or(0, |base| base.covered));
        self.outbox.append(Record::Standing(self.standing));
        self.outbox.append(self.follower.record());
        let mut locks = self.locks.iter().map(|(sender, locked)| (*sender, locked.clone())).peekable();
        while locks.peek().is_some() {
            self.outbox.append(Record::Locks(locks.by_ref().take(1024).collect()));
        }
        drop(locks);
        for spares in self.locks.spares.iter().copied().collect::<Vec<_>>().chunks(1024) {
            self.outbox.append(Record::Spares(spares.to_vec()));
        }
        let parked = self.parked.entries().filter(|learnt| learnt.index < covered).map(|it| it.entry.clone());
        let proofs = self.contested.values().map(|proof| Arc::new(Entry::Equivocation(Box::new(*proof))));
        for entry in parked.chain(proofs).collect::<Vec<_>>() {
            self.list(entry);
        }
        self.batches.release_records(covered);
        let keep_from = self.feed.oldest_body(covered);
        Edge { covered, keep_from, written: self.outbox.written() }
    }

    /// Copies about a chunk's worth of shards for the builder, with all that settled since the last copy. Votes wait only
    /// for the copy, and the ledger is never held still.
    fn next_slice(&mut self, builder: Box<Builder>) {
        let (mut accounts, mut end) = (Vec::new(), builder.next_shard());
        while end < SHARDS && accounts.len() < self.network.parameters().chunk_accounts as usize {
            self.ledger.shard(end).for_each(|page| accounts.extend_from_slice(page));
            end += 1;
        }
        let steps = self.recent.since_slice.replace(Vec::new()).expect("a state is being computed");
        self.outbox.at_once(Effect::Job(Job::build(builder, steps, accounts, end)));
    }

    pub(super) fn on_built(&mut self, built: Built) {
        let state = match built {
            Built::Partly(builder) => return self.next_slice(builder),
            Built::Wholly(state) => state,
        };
        self.recent.since_slice = None;
        let Stage::Building(time, edge) = std::mem::take(&mut self.checkpointer.stage) else {
            unreachable!("only a build ends in a state");
        };
        let Some(state) = state else { return };
        let claim = StateClaim { time, state };
        self.checkpointer.draft = Some((claim, edge, self.now.steady));
        let endorsement = self.sign(claim);
        self.outbox.count(Event::Endorsed);
        self.tell(Audience::All, Request::Endorse(endorsement.clone()));
        self.on_endorsement(endorsement);
    }

    pub(super) fn on_endorsement(&mut self, endorsement: Signed<StateClaim>) {
        let Checkpointer { endorsements, draft, matched_at, .. } = &mut self.checkpointer;
        if endorsements
            .get(&endorsement.signer)
            .is_none_or(|kept| kept.statement.time < endorsement.statement.time)
        {
            if draft.is_some_and(|(claim, ..)| claim == endorsement.statement) {
                *matched_at = self.now.steady;
            }
            endorsements.insert(endorsement.signer, endorsement);
        }
        let Some((claim, ..)) = *draft else { return };
        let matching = endorsements.values().filter(|it| it.statement == claim);
        let signatures: Vec<_> = matching.map(|it| (it.signer, it.signature)).collect();
        if signatures.len() >= self.network.quorum() {
            self.adopt_draft(Checkpoint { claim, signatures });
        }
    }

    fn adopt_draft(&mut self, checkpoint: Checkpoint) {
        let (_, edge, _) = self.checkpointer.draft.take().expect("the checkpoint is our draft");
        self.outbox.count(Event::Checkpointed);
        self.rebase(checkpoint, edge);
    }

    /// Moves the base, once the records that were carried for it are durable.
    pub(super) fn rebase(&mut self, checkpoint: Checkpoint, Edge { covered, keep_from, written }: Edge) {
        self.checkpointer.written = written;
        let installed = self.base.as_ref().map(|base| base.installed).unwrap_or_default();
        self.checkpointer.stage = Stage::Adopting;
        self.start_job(Job::adopt(Base { checkpoint, covered, keep_from, installed }));
    }

    pub(super) fn on_adopted(&mut self, base: Base) {
        self.checkpointer.stage = Stage::Idle;
        // One more stretch stays listed, for peers that missed this checkpoint but are not far behind.
        if let Some(old) = self.base.replace(base) {
            self.feed.start_at(old.covered);
        }
    }

    pub(super) fn on_pruned(&mut self, first: u64) {
        if self.feed.needs_before(first) {
            self.feed.start_at(self.base.as_ref().map_or(0, |base| base.covered));
        }
    }

    /// The state that the log is replayed on.
    pub(super) fn state(&self) -> State {
        self.base.as_ref().map_or(self.network.genesis().state, |base| base.checkpoint.claim.state)
    }

    pub(super) fn checkpoint_transfers(&self) -> u64 {
        self.state().transfers
    }
}
