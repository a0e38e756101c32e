//! Checkpoints: bounded disks without a global order.
//!
//! Validators take turns to propose a cut. A cut is only a hint: each signer works out a state from its
//! own ledger, by undoing what it lately settled beyond the cut, and signs what it computed. A lying
//! proposer can waste its turn, and nothing else: `turns` sees to that.
//!
//! A signer never undoes anything settled before the last cut that it signed for, or before it last joined. So each state
//! that it signs contains all that it signed before. Two quorums share an honest signer, so checkpoints
//! form a chain, and pruning below one can never fork the ledger.

use super::{
    Audience, Base, Effect, Event, Job, Record, Validator,
    build::{Builder, Built, Hint, Slice},
    ledger::SHARDS,
};
use lantern_protocol::{
    Checkpoint, Cut, Equivocation, Millis, Signed, State, StateClaim, ValidatorId, wire::Request,
};
use std::collections::{BTreeMap, BTreeSet};

/// How many shards a build may fall short of its pace before it stops yielding.
const HEAD_START: usize = 32;

/// This keeps a record of carried locks under 1.4 MB.
const LOCKS_PER_RECORD: usize = 4096;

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
    /// Computing the state at the cut that has this time, since `began`.
    Building {
        time: Millis,
        began: Millis,
        edge: Edge,
    },
    /// Writing the base.
    Adopting,
}

#[derive(Debug, Default)]
pub(super) struct Checkpointer {
    stage: Stage,
    /// Nothing settled at or before this is ever undone.
    pub floor: Millis,
    /// The state that we signed last, and when, until it is a checkpoint or its blobs are dropped.
    draft: Option<(StateClaim, Edge, Millis)>,
    /// The latest signature from each validator.
    endorsements: BTreeMap<ValidatorId, Signed<StateClaim>>,
    /// How much had been written to the log at the base's cut.
    written: u64,
    /// The time of day at which a fetched checkpoint last became the base. No cut was taken up during that fetch.
    pub fetched_at: Millis,
}

impl Checkpointer {
    pub fn drop_draft(&mut self) {
        self.draft = None;
    }
}

impl Validator {
    pub(super) fn cut_margin(&self) -> Millis {
        self.network.parameters().cut_margin()
    }

    pub(super) fn cut_lag(&self) -> Millis {
        self.network.parameters().cut_lag()
    }

    pub(super) fn turn_length(&self) -> Millis {
        self.network.parameters().checkpoint_turn_ms
    }

    /// How much the log has grown since the base's cut.
    pub(super) fn growth(&self) -> u64 {
        self.outbox.written() - self.checkpointer.written
    }

    pub(super) fn checkpoint(&mut self) {
        self.take_turn();
        if let Some((cut, arrived)) = self.turns.settling.take() {
            let is_adopting = matches!(self.checkpointer.stage, Stage::Adopting);
            let is_new = self.now.steady <= arrived + self.cut_margin();
            // The cut waits for those signatures, but is never lost to them: the draft may be of a liar's cut.
            let is_held_up = is_adopting || (is_new && self.awaits_late_signatures(arrived));
            if self.follow_to(cut.signer, cut.statement.position) && !is_held_up {
                self.begin_build(cut.statement, arrived);
            } else if self.now.steady <= arrived + self.cut_lag() {
                self.turns.settling = Some((cut, arrived));
            }
        }
        let ours = self.checkpointer.draft.map(|(claim, ..)| claim.state);
        let mut shown = self
            .follower
            .peers
            .iter()
            .filter_map(|peer| peer.checkpoint.as_ref());
        if let Some(checkpoint) = shown.find(|checkpoint| Some(checkpoint.claim.state) == ours) {
            self.adopt_draft(checkpoint.clone());
        }
    }

    /// Whether a build has had nearly a whole turn. No liar can cause that, and if such a build gave way to
    /// the next cut, a validator that slow would never finish one.
    pub(super) fn is_build_overrunning(&self) -> bool {
        let Stage::Building { began, .. } = self.checkpointer.stage else {
            return false;
        };
        self.is_nearly_a_turn(began, self.now.steady)
    }

    /// Whether a build has only just ended, and would else have been overrunning when a cut `arrived`. No other
    /// draft is waited for, or a liar could time its cut so as to shorten the next turn.
    fn awaits_late_signatures(&self, arrived: Millis) -> bool {
        // While there is a draft, the floor is when its build began.
        self.is_draft_new() && self.is_nearly_a_turn(self.checkpointer.floor, arrived)
    }

    fn is_nearly_a_turn(&self, from: Millis, until: Millis) -> bool {
        until >= from + self.turn_length() - self.cut_margin()
    }

    /// Whether there is a draft whose signatures may still be on their way.
    fn is_draft_new(&self) -> bool {
        self.checkpointer
            .draft
            .is_some_and(|(.., at)| self.now.steady < at + self.cut_margin())
    }

    /// The disk holds the base and one more state. A draft makes way for a fetch once its signatures have
    /// had time.
    pub(super) fn has_room_to_fetch(&self) -> bool {
        matches!(self.checkpointer.stage, Stage::Idle) && !self.is_draft_new()
    }

    /// Starts on the state at `cut`, in place of any draft or build.
    fn begin_build(&mut self, cut: Cut, arrived: Millis) {
        // Checked again now that the cut is settled: a peer that we fenced for since may not have seen it.
        if self.check_time(cut.time).is_err() || self.is_bound_to_install() {
            return;
        }
        let floor = self
            .checkpointer
            .floor
            .max(arrived.saturating_sub(self.cut_margin()));
        let undoable: Vec<_> = self
            .recent
            .steps()
            .filter(|step| step.at > floor)
            .cloned()
            .collect();
        let listed: BTreeSet<_> = cut.entries.iter().collect();
        let unfetched = self
            .outlines
            .unfetched()
            .filter(|it| listed.contains(&it.id))
            .cloned()
            .collect();
        let listed = self
            .recent
            .entries()
            .chain(self.parked.entries())
            .filter(|it| listed.contains(&it.id));
        let listed: BTreeMap<_, _> = listed
            .map(|learnt| (learnt.id, learnt.entry.clone()))
            .collect();
        (self.checkpointer.draft, self.installer) = (None, None);

        let edge = self.carry(
            undoable
                .iter()
                .map(|step| step.learnt.index)
                .fold(self.outbox.end(), u64::min),
        );
        self.checkpointer.stage = Stage::Building {
            time: cut.time,
            began: self.now.steady,
            edge,
        };
        self.recent.since_slice = Some(Vec::new());
        // At once, like the slices. Held for a sync, it would run after them and delete what they wrote.
        self.outbox
            .at_once(Effect::Job(Job::retain(self.state().manifest)));
        let hint = Hint {
            undoable,
            listed: listed.into_values().collect(),
            unfetched,
            parked: cut.parked,
        };
        let builder = Builder::new(self.network.clone(), self.hasher.clone(), hint);
        self.next_slice(cut.time, self.now.steady, Box::new(builder));
    }

    /// Writes again all that must outlive the records before `covered`: the standing, the cursors and
    /// whatever is parked. The locks wait for [`Self::carry_locks`].
    pub(super) fn carry(&mut self, covered: u64) -> Edge {
        let covered = covered.max(self.base.as_ref().map_or(0, |base| base.covered));
        self.outbox.append(Record::Standing(self.standing));
        self.outbox.append(self.follower.record());
        let parked = self
            .parked
            .entries()
            .filter(|learnt| learnt.index < covered)
            .map(|it| it.entry.clone());
        for entry in parked.collect::<Vec<_>>() {
            self.list(entry);
        }
        self.batches.release_records(covered);
        self.outlines.release_records(covered);
        let keep_from = self.feed.oldest_body(covered);
        Edge {
            covered,
            keep_from,
            written: self.outbox.written(),
        }
    }

    /// Writes every lock and proof of equivocation again, so that the records that made them can be pruned.
    ///
    /// These can last for ever, and a cut can fail in every turn. So this waits until the base is about to move, and what it
    /// writes does not count towards the next checkpoint, or enough locks would make one due for ever.
    pub(super) fn carry_locks(&mut self, edge: Edge) -> Edge {
        let before = self.outbox.written();

        let mut locks = self
            .locks
            .iter()
            .flat_map(|(_, locked)| locked.iter())
            .map(|lock| lock.into_owned())
            .peekable();
        while locks.peek().is_some() {
            self.outbox.append(Record::Locks(
                locks.by_ref().take(LOCKS_PER_RECORD).collect(),
            ));
        }
        drop(locks);

        let proofs: Vec<_> = self.contested.values().copied().collect();
        self.log_proofs(&proofs);

        Edge {
            written: edge.written + (self.outbox.written() - before),
            ..edge
        }
    }

    /// About how many bytes [`Self::carry_locks`] would write now. The disk must keep that much free.
    pub(super) fn lasting_bytes(&self) -> u64 {
        (self.locks.bytes() + self.contested.len() * size_of::<Equivocation>()) as u64
    }

    /// Copies about a chunk's worth of shards for the builder, with all that settled since the last copy.
    /// Votes wait only for the copy, and the ledger is never held still.
    fn next_slice(&mut self, time: Millis, began: Millis, builder: Box<Builder>) {
        // A build yields to votes only while it is on course to end in half a turn.
        let allowed =
            self.turn_length() / 2 * (builder.next_shard() + HEAD_START) as u64 / SHARDS as u64;
        let can_wait = self.now.steady < began + allowed;
        let (accounts, end) = self.ledger.copy(
            builder.next_shard(),
            self.network.parameters().chunk_accounts,
        );
        let steps = self
            .recent
            .since_slice
            .replace(Vec::new())
            .expect("a state is being computed");
        let slice = Slice {
            time,
            steps,
            accounts,
            end,
            can_wait,
        };
        self.outbox.at_once(Effect::Job(Job::build(builder, slice)));
    }

    pub(super) fn on_built(&mut self, cut_time: Millis, built: Built) {
        let (time, began, edge) = match self.checkpointer.stage {
            Stage::Building { time, began, edge } if time == cut_time => (time, began, edge),
            // It gave way to a better cut.
            _ => return,
        };
        let state = match built {
            Built::Partly(builder) => return self.next_slice(time, began, builder),
            Built::Wholly(state) => state,
        };
        (self.recent.since_slice, self.checkpointer.stage) = (None, Stage::Idle);
        let Some(state) = state else { return };
        self.checkpointer.floor = began;
        let claim = StateClaim { time, state };
        self.checkpointer.draft = Some((claim, edge, self.now.steady));
        let endorsement = self.sign(claim);
        self.outbox.count(Event::Endorsed);
        self.tell(Audience::All, Request::Endorse(endorsement.clone()));
        self.on_endorsement(endorsement);
    }

    pub(super) fn on_endorsement(&mut self, endorsement: Signed<StateClaim>) {
        let Checkpointer {
            endorsements,
            draft,
            ..
        } = &mut self.checkpointer;
        if endorsements
            .get(&endorsement.signer)
            .is_none_or(|kept| kept.statement.time < endorsement.statement.time)
        {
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
        let (_, edge, _) = self
            .checkpointer
            .draft
            .take()
            .expect("the checkpoint is our draft");
        self.outbox.count(Event::Checkpointed);
        let edge = self.carry_locks(edge);
        self.rebase(checkpoint, edge);
    }

    /// Moves the base, once the records that were carried for it are durable.
    pub(super) fn rebase(
        &mut self,
        checkpoint: Checkpoint,
        Edge {
            covered,
            keep_from,
            written,
        }: Edge,
    ) {
        self.checkpointer.written = written;
        let installed = self
            .base
            .as_ref()
            .map(|base| base.installed)
            .unwrap_or_default();
        self.checkpointer.stage = Stage::Adopting;
        self.start_job(Job::adopt(Base {
            checkpoint,
            covered,
            keep_from,
            installed,
        }));
    }

    pub(super) fn on_adopted(&mut self, base: Base) {
        self.checkpointer.stage = Stage::Idle;
        self.feed
            .cover(base.covered, base.checkpoint.claim.state.transfers);
        self.base = Some(base);
    }

    /// The state that the log is replayed on.
    pub(super) fn state(&self) -> State {
        self.base
            .as_ref()
            .map_or(self.network.genesis().state, |base| {
                base.checkpoint.claim.state
            })
    }

    pub(super) fn checkpoint_transfers(&self) -> u64 {
        self.state().transfers
    }
}
