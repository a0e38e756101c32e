//! A process's own life: whether a start may keep it, and how a new one is picked.
//!
//! **One life has one history.** So a start keeps its life only if the admission is logged, the store is whole, and no higher
//! claim is known. Any other start is *lost* if its store is empty or known to be old, and otherwise *doubts*. Being lost is logged
//! first, and lasts until admission.
//!
//! A store's next life is a small *step* above its last. But one that is lost, is a copy, or has met another store's claim *jumps*
//! far above all that it was shown. So a standby's life outranks every step of the store that it replaced, and that store can pass
//! it only by jumping in turn. An operator's word that the disk has not gone back counts only if there has been no such jump.
//! After one it takes the stronger word, that no other process has voted.
//!
//! Two stores that jump at once can land near each other. If both are admitted, an honest peer reported to the lower one first. So a
//! report shows the floor that the asker's claim replaced, and a jump that has landed near that is made again. A peer forgets that
//! floor if it loses its store meanwhile (bug KN2).

use crate::{
    Instant, LifeState, LogIndex, Now, Record, Safety, WallTime, Word,
    record::{Descent, Keeper, Loss},
};
use lantern_protocol::{
    Digest, Life, Position, Signed, Verify as _,
    wire::{LifeStage, Phase},
};
use std::ops::Range;

/// Both are drawn at random. Two clones pick one life once in 2²⁸, and two racing jumps land within a step of each other
/// about once in 2¹⁶. A key has room for about 2,700 jumps.
const STEP: Range<u64> = 1..1 << 28;
const JUMP: Range<u64> = 1 << 44..1 << 45;
/// This is thousands of steps. A store takes each after it has heard a quorum, so it learns of a rival long before.
const NEAR: u64 = 1 << 40;

/// Version 1 of the rules named feeds by times, and its voters took names below this as they left it. Every new life is above those.
pub(super) const FIRST_LIFE: u64 = 1 << 42;

/// Whether `life` is such a name. Its process went on voting, and signs its positions in an incarnation of version 1.
pub fn is_name(life: Life) -> bool {
    life.generation() == 0 && life.number() < FIRST_LIFE
}

#[derive(Debug, Default)]
pub(super) struct Own {
    pub state: LifeState,
    /// The claim that this process has made and that still stands.
    claim: Option<Signed<Life>>,
    /// The records before this hold its latest claim.
    pub claimed_by: LogIndex,
    /// This is never logged, since a copy of the log would say it too.
    word: Word,
    /// Whether records may have been lost since this process last ran on the store.
    is_cut: bool,
    /// Whether the store's files are copies, as after a restore.
    pub is_copy: bool,
    /// A hash of where it finds its anchor.
    pub anchors_address: u64,
    pub entropy: Digest,
}

impl Own {
    /// A random number in `span`.
    pub fn draw(&mut self, span: Range<u64>) -> u64 {
        self.entropy = Digest::of(&[&self.entropy.0]);
        let bytes = self.entropy.0.first_chunk();
        let random = u64::from_le_bytes(*bytes.expect("a hash has eight bytes"));
        span.start + random % (span.end - span.start)
    }
}

/// What a process knows of its life, and its log does not. It outlives the loading of a checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct KeptLife {
    claim: Option<Life>,
    word: Word,
    is_copy: bool,
}

/// What a position that its key has signed shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Nothing new.
    None,
    /// Its store is old, so it is now lost.
    OldDisk,
    /// Another process has been admitted while this one ran.
    Successor,
}

/// Where it stands.
impl Safety {
    /// Its stage, as peers are told it.
    pub fn life_stage(&self) -> LifeStage {
        let own = &self.lives.own;
        match self.phase() {
            Phase::Recovering => LifeStage::Lost,
            Phase::Voting => LifeStage::Voting,
            _ if !self.is_doubting() => LifeStage::Restarting,
            _ if own.word == Word::Alone => LifeStage::Vouched,
            _ if own.word == Word::Disk && own.state.descent == Descent::Direct => {
                LifeStage::Vouched
            }
            _ => LifeStage::Doubting,
        }
    }

    /// The life that it runs in. One that needs a new life has none until it has claimed that.
    pub fn life(&self) -> Option<Life> {
        match self.is_admitted() {
            true => Some(self.admitted_life()),
            false => self.lives.own.claim.as_ref().map(|claim| claim.statement),
        }
    }

    /// The claim to that life, once no crash can make the store forget it.
    pub fn claim(&self) -> Option<&Signed<Life>> {
        let own = &self.lives.own;
        let claim = match self.is_admitted() {
            true => &own.state.admitted,
            false => &own.claim,
        };
        (claim.as_ref()).filter(|_| own.claimed_by <= self.wal.synced())
    }

    /// Whether another process has claimed a life above any of this store's.
    pub fn is_superseded(&self) -> bool {
        self.floor(self.me) > self.latest_life()
    }

    pub(crate) fn is_admitted(&self) -> bool {
        self.life_stage() >= LifeStage::Restarting
    }

    /// Whether it has its operator's word, and has yet to vote.
    pub(super) fn starts_on_a_word(&self) -> bool {
        self.lives.own.word != Word::None && self.phase() != Phase::Voting
    }

    fn admitted_life(&self) -> Life {
        (self.lives.own.state.admitted.as_ref()).map_or(Life::ZERO, |claim| claim.statement)
    }

    fn latest_life(&self) -> Life {
        let claimed = self.lives.own.state.claimed.last().copied();
        let lowest = Life::lowest(self.generation).expect("its key has had a seat");
        claimed.unwrap_or(self.admitted_life()).max(lowest)
    }

    pub(super) fn log_life(&mut self) -> LogIndex {
        self.wal
            .append(Record::Life(Box::new(self.lives.own.state.clone())))
    }

    pub(crate) fn replay_life(&mut self, state: LifeState) {
        self.lives.own.state = state;
    }
}

/// Starting.
impl Safety {
    /// Starts on a log that has, or may have, forgotten votes.
    pub(crate) fn start_lost(&mut self, loss: Loss) {
        self.lives.own.is_cut = true;
        self.become_lost(loss);
    }

    /// Ends a start, after any [doubt](Self::doubt_disk). One that lacks [its keeper](crate::Replay::has_its_keeper) must have doubted.
    pub fn judge_life(&mut self, is_copy: bool, word: Word) {
        (self.lives.own.word, self.lives.own.is_copy) = (word, is_copy);
        let is_new = self.lives.own.state.keeper == Keeper::None;
        if is_copy || self.life_stage() == LifeStage::Lost {
            // Even if its log has jumped: the original may have been admitted in that life since, and step from there too.
            self.must_jump();
        }
        if self.may_share_life_0() {
            self.break_descent();
        }
        if self.admitted_life().generation() != self.generation || self.is_retired() {
            self.break_descent();
        }
        if word == Word::Alone {
            self.undo_possible_loss();
        }

        let state = &self.lives.own.state;
        if !state.claimed.is_empty() || state.descent != Descent::Direct {
            self.doubt_disk();
        }
        if is_new && self.is_admitted() {
            self.lives.own.state.keeper = self.present_keeper();
            self.log_life();
            self.note_all_dark();
        }
    }

    /// What [`Self::resume_life`] needs.
    pub fn kept_life(&self) -> KeptLife {
        let Own { claim, word, .. } = &self.lives.own;
        KeptLife {
            claim: claim.as_ref().map(|claim| claim.statement),
            word: *word,
            is_copy: self.lives.own.is_copy,
        }
    }

    /// Goes on with what this process `kept` before it loaded its store again, unless that was damaged meanwhile.
    pub fn resume_life(&mut self, kept: KeptLife) {
        self.lives.own.is_copy |= kept.is_copy;
        if self.lives.own.is_cut || self.is_admitted() {
            return;
        }
        self.lives.own.word = self.lives.own.word.max(kept.word);
        if kept.claim == Some(self.latest_life()) && !self.is_superseded() {
            self.lives.own.claim = Some(self.sign(self.latest_life()));
        }
    }
}

/// Losing a life, and taking one.
impl Safety {
    /// A peer holds a claim to this `life` of our seat. Returns whether that supersedes us.
    pub(super) fn meet_claim(&mut self, life: Life) -> bool {
        if life <= self.admitted_life() || self.lives.own.state.claimed.contains(&life) {
            return false;
        }
        let above = |it: &Signed<Life>| u64::from(it.statement).checked_sub(life.into());
        let is_near = (self.lives.own.claim.as_ref().and_then(above)).is_some_and(|it| it < NEAR);
        if is_near && self.lives.own.state.descent != Descent::Direct {
            self.must_jump();
            self.drop_claim();
        }
        self.break_descent();
        let is_higher = life > self.latest_life();
        if is_higher && self.lives.own.claim.is_some() {
            // Its survey showed no such claim, so another process may be running.
            self.lives.own.word = Word::None;
        }
        if is_higher {
            self.drop_claim();
            self.doubt_life();
        }
        is_higher
    }

    /// Takes a position that a peer has `shown` in our name, unchecked. Until it has heard its peers once, it `is_starting`.
    pub fn meet_position(&mut self, shown: &Signed<Position>, is_starting: bool) -> Sign {
        let is_later_life = shown.statement.incarnation > self.position().incarnation;
        let is_lost = self.life_stage() == LifeStage::Lost;
        let is_news = is_later_life || !(is_lost || self.may_have_signed(shown.statement));
        let is_ours = shown.signer == self.me && shown.statement.generation() == self.generation;
        if !is_news || !is_ours || shown.verify(&self.network).is_err() {
            return Sign::None;
        }
        if is_later_life && !is_starting {
            self.doubt_life();
            return Sign::Successor;
        }

        (self.recovery.state).follow(WallTime(shown.statement.incarnation));
        self.become_lost(Loss::Certain);
        self.lives.own.state.descent = Descent::MustJump;
        self.log_life();
        self.drop_claim();
        if is_lost { Sign::None } else { Sign::OldDisk }
    }

    pub(super) fn break_descent(&mut self) {
        if self.lives.own.state.descent == Descent::Direct {
            self.must_jump();
        }
    }

    fn must_jump(&mut self) {
        if self.lives.own.state.descent != Descent::MustJump {
            self.lives.own.state.descent = Descent::MustJump;
            self.log_life();
        }
    }

    pub(super) fn drop_claim(&mut self) {
        self.lives.own.claim = None;
        self.lives.admission.forget_reports();
        self.forget_cast_ballots();
    }

    /// It may be a snapshot, whose original has since been admitted. No report would list what that one went on to lock. So it
    /// keeps no claim, and does not draw the lives that the original drew.
    pub(super) fn part_from_original(&mut self, now: Now) {
        let own = &mut self.lives.own;
        let clocks = [now.steady.0, now.wall.0].map(u64::to_le_bytes);
        own.entropy = Digest::of(&[&own.entropy.0, clocks.as_flattened()]);
        if own.claim.is_some() {
            self.drop_claim();
        }
    }

    fn highest_life(&self) -> Life {
        let signed_in = self.position().incarnation.max(FIRST_LIFE);
        let signed_in = Life::try_from(signed_in).unwrap_or_default();
        self.latest_life().max(self.floor(self.me)).max(signed_in)
    }

    /// Whether its key has room for another jump.
    pub fn has_lives_left(&self) -> bool {
        Life::new(self.generation, self.highest_life().number() + JUMP.end).is_some()
    }

    /// How many lives this store has claimed since it was last admitted.
    pub fn claims_in_vain(&self) -> usize {
        self.lives.own.state.claimed.len()
    }

    /// Whether it votes with a key that a roster brought in, on the first store that this has had. Each loss of one takes a jump.
    pub fn is_newcomer(&self) -> bool {
        self.is_admitted() && self.generation > 0 && self.admitted_life().number() < 2 * JUMP.start
    }

    /// Logs a claim to a life above all that it knows of its seat. It makes none if the key has no life left, or no seat.
    pub fn claim_life(&mut self) {
        assert!(self.life().is_none());
        let highest = self.highest_life();
        let jumps = self.lives.own.state.descent != Descent::Direct;

        let own = &mut self.lives.own;
        let number = highest.number() + own.draw(if jumps { JUMP } else { STEP });
        let life = Life::new(highest.generation(), number);
        let Some(life) = life.filter(|it| it.generation() == self.generation) else {
            return;
        };

        own.state.claimed.push(life);
        if own.state.descent == Descent::MustJump {
            own.state.descent = Descent::Jumped;
        }
        self.log_life();
        self.rename_feed(life);
        self.lives.own.claim = Some(self.sign(life));
        self.lives.own.claimed_by = self.wal.end();
    }

    /// Its claim is admitted. Earlier lives may have signed ballots up to `closed_turn`.
    pub(super) fn admit_life(&mut self, now: Instant, closed_turn: u64) {
        let keeper = self.present_keeper();
        let own = &mut self.lives.own;
        let claim = own.claim.take().expect("it has claimed a life");
        own.word = Word::None;
        let mut left_rows = std::mem::take(&mut own.state.left_rows);
        if let Keeper::Row(row) = own.state.keeper {
            left_rows.push(row);
        }
        left_rows.retain(|&row| Keeper::Row(row) != keeper);
        own.state = LifeState {
            admitted: Some(claim),
            keeper,
            left_rows,
            closed_turn,
            ..LifeState::default()
        };
        self.log_life();
        self.forget_signed_positions();
        self.begin_voting(now);
    }
}
