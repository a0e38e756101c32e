//! Tenures: what peers pass on about each key, so that no lost disk forgets a successor or an enrolment (invariant 10, P10).
//!
//! A [`Tenure`] is a process's signed word that it has the key from some fence on, with an anchor or without. Only its own
//! validator can sign one, so it can be taken from anybody. Each validator logs the greatest that it has seen of every key.
//!
//! 1. A process signs one for each fence, and at its first start with an anchor. While it has a fence, it signs again whenever it
//!    is shown a greater one in its name.
//! 2. It *tells* its peers. Each logs the tenure, and answers with all that it holds. An answer stops counting when its sender is
//!    found to have begun another tenure, since that may be on an empty disk.
//! 3. It joins on a fence only with as many answers as it needs reports: `2f + 1` voters, or nearly all in a doubt. If its key
//!    has ever had an anchor, it joins at all only with answers from `n - f - 1` that do not recover.
//! 4. If the greatest tenure in its name has an anchor and it has none, it is *barred*: it signs none, and does not join. Only its
//!    operator's word that the key has since left lifts that. The next tenure passes that word on, and joining uses it up.
//! 5. With an anchor, no older build is among those `n - f - 1`, and no doubter unless nearly all have answered. The enrolment is
//!    then *established*, which is logged. Later starts on that log may count both, until it recovers or another process signs.
//! 6. An older build does not bar itself. So a peer that holds an enrolment reports for no fence that was taken after that was signed.
//!
//! # Why that is safe
//!
//! Let a process have joined with a tenure, and let one of the `n - f - 1` peers that answered lose its disk, at any time after
//! answering. That peer then hears from `2f + 1` others. If the process is one, it learns the tenure. If not, `f + 1` are among
//! those that answered, and one is honest. Had that one answered the process later, it would have shown the peer's new tenure, and
//! the peer would have been told again. So it had the tenure already, by induction on the order in which recoveries end.
//!
//! So every honest one of the `n - f - 1` knows of it whenever its disk is relied on. They share `f + 1` with any later recovery, which
//! bars a key file from before enrolment. With a fence there are `2f + 1`, who share as many with a roll call (`takeover.rs`).
//!
//! An older build keeps nothing, and a doubter's disk may have forgotten the peer's new tenure: hence rule 5. If only `m` are missing
//! (`roll.rs`), `f + 1 - m` honest ones answer both the peer and the process, and all would have to forget.

use crate::{LogIndex, Record, Safety, WallTime, recovery::most_missing};
use lantern_protocol::{
    Signed, ValidatorId,
    wire::{Phase, RequestError, Tenure, Tenures},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Default)]
pub(crate) struct Tenancy {
    /// The greatest tenure of each peer, and the last that this log signed.
    known: BTreeMap<ValidatorId, Signed<Tenure>>,
    /// Where this process logged each of those.
    logged_at: BTreeMap<ValidatorId, LogIndex>,
    /// The greatest that peers have shown in our name.
    shown: Option<Tenure>,
    /// The fence for which this process signed its own.
    signed_for: Option<WallTime>,
    /// Whether it signed that before peers had told the time, and so must sign again.
    is_undated: bool,
    /// The peers that hold ours, each with the phase in which it said so.
    told: BTreeMap<ValidatorId, Phase>,
    /// Those of them that only refused the question, as an older build does.
    excused: BTreeSet<ValidatorId>,
    /// Whether its own committee kept its tenure, before a handover turned back to the one before.
    was_kept: bool,
    /// Whether this log has joined by rule 5.
    pub is_established: bool,
    /// When an operator freed the key from its anchor, unless this log has joined since.
    pub left_at: Option<WallTime>,
}

impl Tenancy {
    /// `seat` has gone to a new key. No older build can be a peer from then on.
    pub fn forget_key(&mut self, seat: ValidatorId) {
        self.known.remove(&seat);
        self.told.retain(|peer, _| !self.excused.contains(peer));
    }

    /// Has `peer` asked again.
    pub fn forget_answer(&mut self, peer: ValidatorId) {
        self.told.remove(&peer);
    }
}

/// Its own tenure.
impl Safety {
    /// The greatest that it has logged for `validator`.
    pub fn tenure_of(&self, validator: ValidatorId) -> Option<Tenure> {
        (self.tenancy.known.get(&validator)).map(|signed| signed.statement)
    }

    /// One that another process signed with our key, and that outranks this log's.
    pub(crate) fn rival_tenure(&self) -> Option<Tenure> {
        (self.tenancy.shown).filter(|&shown| Some(shown) > self.tenure_of(self.me))
    }

    fn greatest_tenure(&self) -> Tenure {
        (self.tenancy.shown.max(self.tenure_of(self.me))).unwrap_or_default()
    }

    /// Whether its key is enrolled in an anchor that it runs without.
    pub fn is_barred(&self) -> bool {
        let has_left = self.tenancy.left_at >= Some(WallTime(self.greatest_tenure().attested));
        !self.wal.is_anchored() && self.greatest_tenure().is_anchored && !has_left
    }

    /// Whether its last tenure no longer describes it.
    fn needs_tenure(&self) -> bool {
        match self.fence_to_request() {
            None => {
                self.wal.is_anchored() && !self.tenure_of(self.me).is_some_and(|it| it.is_anchored)
            }
            fence => self.tenancy.signed_for != fence || self.rival_tenure().is_some(),
        }
    }

    /// The tenure to tell peers of, once the log is durable. It is signed now, if need be. There is a time `now` once peers' clocks limit ours.
    pub fn own_tenure(&mut self, now: Option<WallTime>) -> Option<Signed<Tenure>> {
        if self.needs_tenure() || (self.tenancy.is_undated && now.is_some()) {
            let (fence, last) = (self.fence_to_request(), self.greatest_tenure());
            let is_anchored = self.wal.is_anchored();
            // A liar could keep one from a fast clock, and pass it off as a successor's later. A standby that reaches too few
            // peers to tell signs one with no date and no fence, which any later process's outranks.
            let may_sign = match now {
                Some(now) => fence <= Some(now + self.max_skew()),
                None => is_anchored && fence.is_some() && last.attested > 0,
            };
            if self.is_barred() || !may_sign {
                return None;
            }
            if self.phase() == Phase::Recovering || self.rival_tenure().is_some() {
                // The key may have left its anchor since this log was written.
                self.log_established(false);
            }
            self.tenancy.is_undated = now.is_none();
            let known_at = match is_anchored {
                true => Some(now.unwrap_or_default()),
                false => self.tenancy.left_at.min(now),
            };
            let tenure = Tenure {
                attested: match known_at {
                    Some(time) => time.0.max(last.attested.saturating_add(1)),
                    None => last.attested,
                },
                since: match fence {
                    Some(_) if now.is_none() => last.since.saturating_add(1),
                    Some(fence) => fence.0.max(last.since.saturating_add(1)),
                    None => self.takeovers.asked.get(&self.me)?.0,
                },
                is_anchored,
            };
            self.tenancy.signed_for = fence;
            self.tenancy.told.clear();
            self.tenancy.was_kept = false;
            self.log_tenure(self.sign(tenure));
        }
        self.tenancy.known.get(&self.me).cloned()
    }

    /// Whether `peer` holds its present tenure, or runs a build that knows of none.
    pub fn has_told(&self, peer: ValidatorId) -> bool {
        !self.needs_tenure() && self.tenancy.told.contains_key(&peer)
    }

    /// Whether `peer` may be asked for its fence. One that could stop an anchored process with that must be able to prove it.
    pub fn may_ask_to_fence(&self, peer: ValidatorId) -> bool {
        self.has_told(peer) || self.greatest_tenure().attested == 0 || self.has_retired(peer)
    }

    /// Whether it lacks an answer from `peer`, or could use a better one.
    pub fn wants_tenures_of(&self, peer: ValidatorId) -> bool {
        let phase = self.has_told(peer).then(|| self.tenancy.told[&peer]);
        match self.fence_to_request() {
            Some(_) if self.has_reported_as_voter(peer) => phase != Some(Phase::Voting),
            Some(_) => !phase.is_some_and(|phase| self.may_rely_on(phase)),
            None => {
                self.wal.is_anchored()
                    && !self.is_doubting()
                    && !phase.is_some_and(|phase| self.is_keeper(phase))
            }
        }
    }

    fn may_rely_on(&self, peer: Phase) -> bool {
        peer == Phase::Voting || (peer == Phase::Doubting && self.is_doubting())
    }

    /// Rule 3. The caller must not [join](Self::try_join) without it.
    pub fn is_tenure_lodged(&self) -> bool {
        let told = &self.tenancy.told;
        let reliable = told.values().filter(|&&phase| self.may_rely_on(phase));
        let voters = told.values().filter(|&&phase| phase == Phase::Voting);
        let missing = self.network.size() - 1 - told.keys().filter(|&&it| it != self.me).count();
        let has_heard = voters.count() > 2 * self.network.faults()
            || (reliable.count() > 2 * self.network.faults()
                && missing <= most_missing(&self.network));
        // A key that has never joined has no earlier process, and its predecessor keeps no tenure but its own for the seat.
        let has_heard = has_heard || self.has_inherited();
        let is_kept = self.is_tenure_kept();
        !self.needs_tenure()
            && !self.tenancy.is_undated
            && match self.fence_to_request() {
                Some(_) => has_heard && (is_kept || self.greatest_tenure().attested == 0),
                None => is_kept || !self.wal.is_anchored(),
            }
    }

    /// The caller must not [count itself](Self::count_itself) without this. A word about the disk tells no peer of an anchor.
    pub fn may_count_itself(&self) -> bool {
        !self.is_barred() && (!self.wal.is_anchored() || self.is_tenure_kept())
    }

    fn is_enrolling(&self) -> bool {
        self.wal.is_anchored() && !self.tenancy.is_established
    }

    /// One that recovers or doubts would keep ours, but may have forgotten that another has lost it.
    fn is_keeper(&self, peer: Phase) -> bool {
        peer != Phase::Recovering && !(peer == Phase::Doubting && self.is_enrolling())
    }

    fn is_tenure_kept(&self) -> bool {
        let answers = (self.tenancy.told.iter())
            .filter(|(peer, _)| !(self.is_enrolling() && self.tenancy.excused.contains(peer)))
            .filter(|&(&peer, _)| !self.has_retired(peer))
            .map(|(_, &phase)| phase);
        // Doubters may be waiting for us, as after a reboot of all.
        let is_nearly_all =
            answers.clone().count() + 1 + most_missing(&self.network) >= self.network.size();
        let keepers = answers
            .filter(|&phase| self.is_keeper(phase) || (phase == Phase::Doubting && is_nearly_all));
        let was_kept = self.tenancy.was_kept && self.peers().number() < self.committee().number();
        !self.needs_tenure() && (was_kept || keepers.count() + 1 >= self.network.quorum())
    }

    /// It is about to turn to another committee. A handover may need the reports of one, and the keepers of the other.
    pub(crate) fn note_keepers(&mut self) {
        self.tenancy.was_kept =
            self.has_inherited() && self.is_me(self.me) && self.is_tenure_kept();
    }

    /// It is about to join.
    pub(crate) fn settle_tenure(&mut self) {
        self.tenancy.left_at = None;
        self.inheritance.cleared_in = self.committee().number();
        if self.is_enrolling() && self.is_tenure_kept() {
            self.log_established(true);
        }
    }

    fn log_established(&mut self, is_established: bool) {
        if self.tenancy.is_established != is_established {
            self.tenancy.is_established = is_established;
            self.wal.append(Record::Established(is_established));
        }
    }

    /// Takes the answer of `peer`, whose own tenure was `asked_under` when we asked. Returns whether that holds ours.
    /// Nearly all of it is known already, so signatures are verified here, and only those of news.
    pub fn take_tenures(
        &mut self,
        peer: ValidatorId,
        asked_under: Option<Tenure>,
        answer: Tenures,
    ) -> bool {
        let (mut ours, mut theirs) = (None, None);
        let in_our_name = answer.held.iter().find(|it| it.signer == self.me).cloned();
        for signed in answer.held {
            let (signer, tenure) = (signed.signer, Some(signed.statement));
            if tenure > self.tenure_of(signer) && !self.is_of_a_known_key(&signed) {
                // The peer may mean another key by that seat.
                match self.committee().number() {
                    0 => return false,
                    _ => continue,
                }
            }
            if signer == self.me {
                (ours, self.tenancy.shown) = (tenure, self.tenancy.shown.max(tenure));
            } else {
                theirs = theirs.max(tenure.filter(|_| signer == peer));
                self.learn_tenure(signed);
            }
        }
        self.inherit(peer, answer.phase, in_our_name);
        let holds_ours = !self.needs_tenure() && ours >= self.tenure_of(self.me);
        if holds_ours && asked_under.max(theirs) == self.tenure_of(peer) {
            self.tenancy.told.insert(peer, answer.phase);
            self.tenancy.excused.remove(&peer);
        }
        holds_ours
    }

    /// `peer` runs a build from before tenures. Outside rule 5 it counts as a liar would, so that payments flow through an upgrade.
    pub fn excuse_from_tenures(&mut self, peer: ValidatorId) {
        // After a change of keys, it merely takes us for a stranger.
        if self.committee().number() > 0 {
            return;
        }
        self.tenancy.told.insert(peer, Phase::Voting);
        self.tenancy.excused.insert(peer);
    }
}

/// Its peers' tenures.
impl Safety {
    /// Logs a peer's verified tenure, unless a greater one is known.
    pub fn learn_tenure(&mut self, signed: Signed<Tenure>) {
        if signed.signer != self.me && Some(signed.statement) > self.tenure_of(signed.signer) {
            self.tenancy.forget_answer(signed.signer);
            self.log_tenure(signed);
        }
    }

    /// Rule 6. A process with an anchor tells us of a tenure that is dated no earlier than its fence was taken.
    pub fn check_tenure_covers(
        &self,
        asker: ValidatorId,
        fence: WallTime,
    ) -> Result<(), RequestError> {
        match self.tenure_of(asker) {
            Some(held) if held.is_anchored && fence - self.max_skew() > WallTime(held.attested) => {
                Err(RequestError::NotReady)
            }
            _ => Ok(()),
        }
    }

    fn is_of_a_known_key(&self, signed: &Signed<Tenure>) -> bool {
        let own = (signed.signer == self.me).then(|| self.key.address());
        let key = own.or(self.committee().key(signed.signer).copied());
        key.is_some_and(|key| signed.is_by(&self.network, &key))
    }

    fn log_tenure(&mut self, signed: Signed<Tenure>) {
        // One that knows of no anchor may be about to find itself barred. It must not pass for a successor.
        if signed.statement.attested > 0 {
            self.log_asked(signed.signer, WallTime(signed.statement.since));
        }
        (self.tenancy.logged_at).insert(signed.signer, self.wal.end());
        self.wal.append(Record::Tenures(vec![signed.clone()]));
        self.keep_tenure(signed);
    }

    pub(crate) fn keep_tenure(&mut self, signed: Signed<Tenure>) {
        if signed.signer == self.me {
            self.inheritance.signed.insert(signed.statement);
        }
        self.tenancy.known.insert(signed.signer, signed);
    }

    pub(crate) fn is_tenure_durable(&self, peer: ValidatorId) -> bool {
        self.tenancy.logged_at.get(&peer) < Some(&self.wal.synced())
    }

    /// Its answer to a peer, which must wait until the log is durable.
    pub fn tenures(&self) -> Tenures {
        Tenures {
            phase: match self.is_doubting() {
                true => Phase::Doubting,
                false if self.has_inherited() => Phase::Joining,
                false => self.phase(),
            },
            held: self.tenancy.known.values().cloned().collect(),
        }
    }

    /// Logs them again, before their records are pruned.
    pub(crate) fn relog_tenures(&mut self) {
        if !self.tenancy.known.is_empty() {
            self.wal.append(Record::Tenures(self.tenures().held));
        }
        if self.tenancy.is_established {
            self.wal.append(Record::Established(true));
        }
        if let Some(time) = self.tenancy.left_at
            && !self.wal.is_anchored()
        {
            self.wal.append(Record::Unanchored(time));
        }
    }
}
