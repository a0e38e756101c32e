//! A process with no anchor that may be a resumed snapshot of its memory. That looks like a long *pause*.
//!
//! Its original may have voted since. A *witness* is a peer that has followed that one's log further, and its answer exposes the
//! snapshot. So from a pause on, a process signs nothing, and answers as one that doubts. One rule ends that, at every stage, and
//! across restarts. A quorum must answer questions that were asked since, and
//!
//! - either enough of them have not forgotten, as [for a whole store](Safety::has_denials),
//! - or else every peer must answer that is not *dark*.
//!
//! A peer is dark once it has been silent for long while a quorum answered, or if it has never answered since the founding. Its next
//! answer ends that. The log holds who is dark, and nobody becomes so during a pause. So no restart, outage or second pause adds to them.
//! From a start on an operator's word until it votes, all count as dark, since that word rules out a snapshot.
//!
//! Snapshots can thus clear each other only if every witness was dark to one of them, and is silent again (bug Z7000). A peer that
//! dies and is not yet dark looks like a witness, and is waited for (bug Z7091).
//!
//! With an anchor, no clock is needed. It answers a survey as one that doubts, unless that has confirmed a round since the question came.

use crate::{Now, Pending, Record, Safety};
use lantern_protocol::{Position, ValidatorId, wire::LifeStage};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(super) struct Pauses {
    /// The end of the durable log, at the first pause of this process that has not ended.
    at: Option<Position>,
    dark: BTreeSet<ValidatorId>,
}

impl Safety {
    pub(super) fn begin_pause(&mut self, now: Now) {
        let end = self.synced_position();
        self.lives.pauses.at.get_or_insert(end);
        self.log_pause();
        self.part_from_original(now);
    }

    /// Whether this process has had a pause that has not ended, or restarts in the life of one that had.
    pub fn is_paused(&self) -> bool {
        let restarts = self.life_stage() == LifeStage::Restarting;
        self.paused_at().is_some() || (restarts && self.recovery.state.was_paused())
    }

    /// The peers that are not dark, and have not answered since the pause.
    pub fn awaited_peers(&self) -> Vec<ValidatorId> {
        let is_awaited = |&peer: &_| {
            peer != self.me && !self.has_answered(peer) && !self.lives.pauses.dark.contains(&peer)
        };
        match self.starts_on_a_word() {
            true => Vec::new(),
            false => self.network.validators().filter(is_awaited).collect(),
        }
    }

    /// The rule's second way.
    pub(super) fn have_all_but_the_dark_answered(&self) -> bool {
        self.is_paused() && self.has_quorum_answered() && self.awaited_peers().is_empty()
    }

    pub(super) fn end_pause(&mut self) {
        if self.is_paused() {
            self.lives.pauses.at = None;
            self.log_end_of_pause();
        }
    }

    /// Where its log ended at a pause, if it may be a snapshot from then.
    pub(crate) fn paused_at(&self) -> Option<Position> {
        self.lives.pauses.at
    }

    /// The stage that it gives in a survey or a report. One that may be a snapshot vouches for nothing.
    pub fn stage_for_peers(&self) -> LifeStage {
        match self.is_paused() {
            true => self.life_stage().min(LifeStage::Doubting),
            false => self.life_stage(),
        }
    }

    /// The same, for a survey that does not wait for the log. `asked` was held when its question came.
    pub fn stage_at_once(&self, asked: &Pending<()>) -> LifeStage {
        match self.wal.awaits_anchor(asked) {
            true => self.stage_for_peers().min(LifeStage::Doubting),
            false => self.stage_for_peers(),
        }
    }
}

/// Who is dark.
impl Safety {
    /// `peer` has been silent for long, while a quorum answered.
    pub fn note_dark(&mut self, peer: ValidatorId) {
        let may_add = !self.is_paused() && !self.wal.is_anchored();
        if may_add && self.lives.pauses.dark.insert(peer) {
            self.wal.append(Record::darkness(peer, true));
        }
    }

    /// `peer` has answered something.
    pub fn note_heard(&mut self, peer: ValidatorId) {
        if self.lives.pauses.dark.remove(&peer) {
            self.wal.append(Record::darkness(peer, false));
        }
    }

    /// At the founding, it has heard nobody.
    pub(super) fn note_all_dark(&mut self) {
        let me = self.me;
        let peers = self.network.validators().filter(|&peer| peer != me);
        peers.for_each(|peer| self.note_dark(peer));
    }

    pub(crate) fn replay_darkness(&mut self, (peer, is_dark): (ValidatorId, bool)) {
        match is_dark {
            true => self.lives.pauses.dark.insert(peer),
            false => self.lives.pauses.dark.remove(&peer),
        };
    }

    pub(super) fn relog_dark(&mut self) {
        for &peer in &self.lives.pauses.dark {
            self.wal.append(Record::darkness(peer, true));
        }
    }
}
