//! Rejoining after a start: asking each peer for its report, and following its feed to the position that it names.
//!
//! The rules of recovery, and why they are safe, are in `recovery.rs` of `lantern-safety`. That counts the reports, and decides
//! when the validator may vote. This component carries the messages, and tries again. Safety rests on these things here:
//!
//! - A reply counts only for the request that it answers, since a report does not say whether its sender fenced.
//! - A page is adopted once we hold its peer's feed up to that page's position. If the peer reported as a voter, only pages
//!   that it signed count, and it signs none between a restart and joining. If we take its word while it doubts, unsigned
//!   pages count too, but only those that we ask for after its report. Earlier ones may be of another disk.
//! - We never name a spell again once we have voted. A peer's spell counts only for a roll call that began before we asked for it.
//! - Our own fence is taken from our own clock, and counts only once `f` honest peers have shown that the clock was not slow.
//! - We join only once enough peers have told the time that the rules' own cannot run ahead (`replica/clocks.rs`).
//! - We join only once our tenure is lodged with enough peers, and not even on an operator's word if we are barred.

mod lookout;
mod reporter;
mod roll_call;
mod telling;

pub(super) use lookout::Lookout;
pub(super) use reporter::{ReportRequest, Reporter};
pub(super) use roll_call::RollCall;
pub(super) use telling::Telling;

use crate::{
    event::Event,
    follow::Follower,
    interface::Audience,
    net::Net,
    replica::{PeerClocks, Replica},
    tuning::{
        ANSWER_TIMEOUT,
        rejoin::{
            CLOCK_INTERVAL, CLOCK_POLLS_KEPT, MAX_FENCE_LEAD, QUARANTINE_SKEWS, REPORT_INTERVAL,
            TRUSTED_DISK_WAIT,
        },
    },
};
use lantern_core::FIRST_RETRY;
use lantern_protocol::{
    Position, ValidatorId,
    wire::{ASK_SPELL, Phase, Report, Request, RequestError, Spell, Status},
};
use lantern_safety::{
    DoubtFence, Duration, Fence, ImpossibleLock, Instant, Moment, Now, Question, WallTime,
};
use std::collections::{BTreeMap, VecDeque};

/// How far we have got with one peer.
#[derive(Debug)]
enum Progress {
    Asking {
        question: Question,
        id: u64,
        ask_at: Instant,
    },
    Following {
        question: Question,
        report: Box<Report>,
        since: Instant,
        /// Whether the unsigned pages from before this report have been forgotten.
        is_afresh: bool,
    },
    Complete {
        /// The question, if it reported only as a doubter. Its report as a voter would be worth more.
        in_doubt: Option<Question>,
    },
    /// We vote, and it has followed our log from beyond the end. So it may hold a position that shows our disk to be old.
    Suspecting { id: u64, ask_at: Instant },
}

impl Progress {
    const DONE: Self = Self::Complete { in_doubt: None };

    fn asking(net: &mut Net, question: Question, ask_at: Instant) -> Self {
        let id = net.new_id();
        Self::Asking {
            question,
            id,
            ask_at,
        }
    }
}

/// One round of questions about the time. In a doubt it is also a roll call.
#[derive(Clone, Copy, Debug)]
struct Poll {
    id: u64,
    asked_at: Instant,
    roll_call: Option<Moment>,
}

/// What a validator knows and its disk does not, for the one that takes its place when a checkpoint is loaded.
#[derive(Clone, Debug)]
pub(super) struct Handover {
    /// Without them, a fast clock would go unchecked for a moment.
    peer_clocks: PeerClocks,
    was_voting: bool,
    fence_in_doubt: Option<DoubtFence>,
    spell: Spell,
}

impl Handover {
    pub fn of(replica: &Replica, rejoin: &Rejoin) -> Self {
        Self {
            peer_clocks: replica.peer_clocks().clone(),
            was_voting: replica.is_voting(),
            fence_in_doubt: replica.safety().doubt_fence(),
            spell: rejoin.spell,
        }
    }
}

/// Our own rejoining, for one fence. Once we vote, it asks only for the time, and for signs of an old disk.
#[derive(Debug)]
pub(super) struct Rejoin {
    peers: BTreeMap<ValidatorId, Progress>,
    /// Since when `f` peers have reported. Any quorum that we can follow has so many honest ones, besides us.
    some_reported_at: Option<Instant>,
    started_at: Instant,
    /// Our latest questions about the time.
    clock_polls: VecDeque<Poll>,
    /// It is drawn like an id, so no copy of a disk can bring it back.
    spell: Spell,
    is_fence_confirmed: bool,
    /// Whether the operator has been told that our doubt may last.
    has_warned: bool,
}

impl Rejoin {
    pub fn new(replica: &Replica, net: &mut Net) -> Self {
        let now = replica.now().steady;
        let ask = |peer| {
            (
                peer,
                Progress::asking(net, replica.safety().question(peer), now),
            )
        };
        Self {
            peers: replica.others().map(ask).collect(),
            some_reported_at: None,
            started_at: now,
            clock_polls: VecDeque::new(),
            spell: Spell(net.new_id()),
            is_fence_confirmed: false,
            has_warned: false,
        }
    }

    /// Asks everyone afresh, for another fence. We have not voted meanwhile, so what we have told peers still holds.
    fn begin_again(&mut self, replica: &Replica, net: &mut Net, spell: Spell) {
        *self = Self {
            spell,
            ..Self::new(replica, net)
        };
    }

    /// Our own spell, unless we vote.
    pub fn spell(&self, replica: &Replica) -> Option<Spell> {
        (!replica.is_voting()).then_some(self.spell)
    }

    pub fn resume(&mut self, replica: &mut Replica, net: &mut Net, handover: Handover) {
        replica.set_peer_clocks(handover.peer_clocks);
        if handover.was_voting {
            replica.resume();
        } else if let Some(fence) = handover.fence_in_doubt {
            replica.resume_doubt(fence);
            // If the fence was not kept, the store was damaged or another process has held the anchor.
            let is_kept = replica.safety().doubt_fence().is_some();
            let spell = if is_kept { handover.spell } else { self.spell };
            self.begin_again(replica, net, spell);
        }
    }

    pub fn on_report(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        report: Box<Report>,
    ) {
        let question = match self.peers.get(&peer) {
            Some(Progress::Asking {
                question,
                id: asked,
                ..
            }) if *asked == id => Some(*question),
            Some(Progress::Suspecting { id: asked, .. }) if *asked == id => None,
            _ => return,
        };

        let has_joined = replica.is_voting();
        if let Some(ours) = &report.yours
            && replica.check_for_old_disk(ours)
        {
            self.on_exposed(replica, net, has_joined);
        } else if let Some(question) = question.filter(|_| !has_joined) {
            replica.note_answer(question, None);
            let following = Progress::Following {
                question,
                report,
                since: replica.now().steady,
                is_afresh: false,
            };
            self.peers.insert(peer, following);
        } else {
            self.peers.insert(peer, Progress::DONE);
        }
    }

    /// A new recovery has begun, so the reports so far are of no use.
    fn on_exposed(&mut self, replica: &Replica, net: &mut Net, has_joined: bool) {
        *self = Self::new(replica, net);

        // Reads and checkpoints may be under way, on a state that we now know to be incomplete.
        if has_joined {
            net.reload(replica);
        }
    }

    /// A roll call or a rival may have begun a recovery. No earlier question may outlast that, even until the reload.
    pub fn drop_questions_if_stopped(&mut self, replica: &Replica, net: &mut Net) {
        if !replica.is_voting() {
            self.on_exposed(replica, net, false);
        }
    }

    pub fn on_refusal(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        reason: RequestError,
    ) {
        if let Some(Progress::Asking {
            question,
            id: asked,
            ..
        }) = self.peers.get(&peer)
            && *asked == id
        {
            replica.note_answer(*question, Some(reason));
            let knows_successor = reason == RequestError::Fenced && question.fence().is_none();
            let has_joined = replica.is_voting();
            if knows_successor && replica.note_successor(peer) {
                self.on_exposed(replica, net, has_joined);
            }
        }
    }

    /// Notes where `peer` follows our log from. A snapshot of memory is resumed with no start, so only this can give it away.
    /// The peer's word proves nothing, but its report will hold our own signature.
    pub fn on_followed(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        cursor: Position,
    ) {
        if cursor > replica.safety().synced_position()
            && replica.is_voting()
            && let Some(progress) = self.peers.get_mut(&peer)
            && !matches!(progress, Progress::Suspecting { .. })
        {
            // A report that is still on its way will do as well.
            let id = match progress {
                Progress::Asking { id, .. } => *id,
                _ => net.new_id(),
            };
            let ask_at = replica.now().steady;
            *progress = Progress::Suspecting { id, ask_at };
        }
    }

    pub fn on_status(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        status: &Status,
    ) {
        let Some(poll) = self.poll(id) else {
            return;
        };
        replica.on_peer_clock(peer, WallTime(status.clock), poll.asked_at);
        if poll.roll_call.is_some() && matches!(status.phase, Phase::Doubting | Phase::Recovering) {
            net.ask_at_once(replica, peer, id, Request::Blob(ASK_SPELL));
        }

        // Each peer is asked for the best report that it says it can give.
        let better = match (self.peers.get(&peer), status.phase) {
            (Some(Progress::Asking { question, .. }), Phase::Doubting)
                if !is_in_doubt(question) =>
            {
                replica.safety().question_for_doubter(peer)
            }
            (Some(Progress::Complete { in_doubt: Some(_) }), Phase::Voting | Phase::Full) => {
                (!replica.is_voting()).then(|| replica.safety().question(peer))
            }
            _ => None,
        };
        self.ask_again(replica, net, peer, better);
    }

    pub fn on_spell(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        peer: ValidatorId,
        id: u64,
        spell: Spell,
    ) {
        let Some(called) = self.poll(id).and_then(|poll| poll.roll_call) else {
            return;
        };
        replica.note_spell(peer, spell, called);

        // No roll call can confirm the answer to a question from before this spell.
        let asked = match self.peers.get(&peer) {
            Some(Progress::Asking { question, .. }) => Some(*question),
            Some(Progress::Complete { in_doubt }) => *in_doubt,
            _ => None,
        };
        let stale = asked.filter(|asked| asked.spell() != Some(spell) && !replica.is_voting());
        let fresh = stale.and_then(|stale| match is_in_doubt(&stale) {
            true => replica.safety().question_for_doubter(peer),
            false => Some(replica.safety().question(peer)),
        });
        self.ask_again(replica, net, peer, fresh);
    }

    fn ask_again(
        &mut self,
        replica: &Replica,
        net: &mut Net,
        peer: ValidatorId,
        question: Option<Question>,
    ) {
        if let Some(question) = question {
            let ask_at = replica.now().steady + REPORT_INTERVAL;
            (self.peers).insert(peer, Progress::asking(net, question, ask_at));
        }
    }

    fn poll(&self, id: u64) -> Option<Poll> {
        self.clock_polls.iter().find(|poll| poll.id == id).copied()
    }

    /// Whether a recovery's fence was taken from a clock that our peers confirm. Once they have, it stays so.
    fn confirm_fence(&mut self, replica: &Replica) -> bool {
        self.is_fence_confirmed |= replica.safety().phase() != Phase::Recovering
            || replica.is_confirmed(Now {
                wall: replica.safety().fence() - skew(replica),
                steady: self.started_at,
            });
        self.is_fence_confirmed
    }

    /// Whether our fence came from a clock that was far ahead. It may fall only after the quarantine, which the driver may have
    /// had no reason to wait for.
    fn is_fence_far(&self, replica: &Replica) -> bool {
        let latest = replica.own_clock() + skew(replica) + MAX_FENCE_LEAD;
        replica.now().steady >= self.started_at + skew(replica) * QUARANTINE_SKEWS
            && replica.safety().fence_to_request() > Some(latest)
    }

    pub fn poll_clocks(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        let is_urgent = !replica.is_voting()
            || !replica.is_clock_limited()
            || replica.now().wall < replica.own_clock();
        let interval = if is_urgent {
            FIRST_RETRY
        } else {
            CLOCK_INTERVAL
        };
        if (self.clock_polls.front()).is_some_and(|poll| now < poll.asked_at + interval) {
            return;
        }
        let id = net.new_id();
        self.clock_polls.truncate(CLOCK_POLLS_KEPT);
        self.clock_polls.push_front(Poll {
            id,
            asked_at: now,
            roll_call: replica.safety().roll_call(),
        });
        for peer in replica.others() {
            net.ask_at_once(replica, peer, id, Request::Status);
        }
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &mut Follower) {
        self.poll_clocks(replica, net);
        if replica.is_voting() {
            return self.ask_suspecting(replica, net);
        }

        for (&peer, progress) in &mut self.peers {
            progress.advance(replica, net, follower, peer);
        }
        let is_fence_confirmed = self.confirm_fence(replica);
        let wants_fence = !is_fence_confirmed
            || self.is_fence_far(replica)
            || replica.safety().is_fence_stale(replica.now().wall)
            || replica.safety().may_fence_in_doubt();
        if wants_fence && let Some(time) = time_to_fence_by(replica) {
            replica.take_fence(time);
            // It could be stale by the next tick.
            replica.own_tenure();
            self.begin_again(replica, net, self.spell);
            return;
        }

        if is_fence_confirmed && replica.is_clock_limited() {
            let has_fenced = replica.safety().fence_to_request().is_some();
            if replica.safety().is_tenure_lodged() {
                replica.try_join();
            }
            if has_fenced && replica.is_voting() {
                // We may have forgotten the fences of our peers' successors. The positions that those have signed make up for that.
                replica.log_cursors(follower.cursors());
            }
            if has_asked_for(replica, TRUSTED_DISK_WAIT) && replica.safety().may_count_itself() {
                replica.count_itself();
            }
        }
        self.watch_for_stall(replica);
        if self.is_stalled(replica) && replica.give_up_on_consent() {
            self.on_exposed(replica, net, false);
        }
    }

    /// A report that is still on its way may yet show that our disk is old.
    fn ask_suspecting(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        for (&peer, progress) in &mut self.peers {
            match progress {
                Progress::Following { .. } => *progress = Progress::DONE,
                Progress::Suspecting { id, ask_at } if now >= *ask_at => {
                    *ask_at = now + FIRST_RETRY;
                    net.ask_at_once(
                        replica,
                        peer,
                        *id,
                        replica.safety().question(peer).for_proof().request(),
                    );
                }
                _ => {}
            }
        }
    }

    fn watch_for_stall(&mut self, replica: &mut Replica) {
        if replica.safety().peers_reported() >= replica.network().faults() {
            self.some_reported_at.get_or_insert(replica.now().steady);
        }
        let asks_a_doubter = |progress: &Progress| matches!(progress, Progress::Following { question, .. } if is_in_doubt(question));
        if !self.has_warned
            && replica.safety().is_doubting()
            && (self.is_stalled(replica) || self.peers.values().any(asks_a_doubter))
        {
            self.has_warned = true;
            replica.count(Event::DoubtLasts);
        }
    }

    /// Whether we have caught up with some peers, and have since waited in vain for the rest.
    pub fn is_stalled(&self, replica: &Replica) -> bool {
        !replica.is_voting()
            && self
                .some_reported_at
                .is_some_and(|since| is_long_ago(replica, since))
    }
}

impl Progress {
    fn advance(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &mut Follower,
        peer: ValidatorId,
    ) {
        let now = replica.now().steady;
        match self {
            Self::Asking {
                question,
                id,
                ask_at,
            } => {
                let is_time = question.fence().is_none()
                    || (has_asked_for(replica, Duration::ZERO)
                        && replica.safety().may_ask_to_fence(peer));
                if now >= *ask_at && is_time && !net.is_unread(peer, *id) {
                    *ask_at = now + FIRST_RETRY;
                    replica.log_own_fence();
                    net.ask(replica, Audience::One(peer), *id, question.request());
                }
            }
            Self::Following {
                question,
                report,
                since,
                is_afresh,
            } => {
                let was_in_doubt = is_in_doubt(question);
                if was_in_doubt && !std::mem::replace(is_afresh, true) {
                    follower.forget_unsigned(peer);
                }
                let has_followed = match question.fence() {
                    Some(Fence::OfVoters(_)) => follower.follow_to(replica, peer, report.position),
                    _ => follower.follow_loosely_to(replica, peer, report.position),
                };
                let afresh = question.first_page();
                if has_followed {
                    *self = match replica.adopt_report(*question, report, follower.cursor(peer)) {
                        Ok(None) => Self::Complete {
                            in_doubt: was_in_doubt.then_some(*question),
                        },
                        Ok(Some(next)) => Self::asking(net, next, now + REPORT_INTERVAL),
                        Err(ImpossibleLock) => Self::asking(net, afresh, now + FIRST_RETRY),
                    };
                } else if follower.is_exhausted_since(peer, *since + ANSWER_TIMEOUT)
                    || follower.cursor(peer).incarnation > report.position.incarnation
                {
                    // Its feed ends short of that position. It lied, or has lost its disk since, and may do better now.
                    *self = Self::asking(net, afresh, now);
                }
            }
            Self::Complete { .. } | Self::Suspecting { .. } => {}
        }
    }
}

/// Whether peers that were asked at that time, and can answer, would have done so.
fn is_long_ago(replica: &Replica, time: Instant) -> bool {
    replica.now().steady >= time + Duration(replica.network().parameters().cut_lag())
}

/// Whether a peer that doubts its disk may answer.
fn is_in_doubt(question: &Question) -> bool {
    matches!(question.fence(), Some(Fence::InDoubt(_)))
}

/// Whether peers have been able to take our fence for a `span`. They refuse it until the batches before it have had time to arrive.
fn has_asked_for(replica: &Replica, span: Duration) -> bool {
    let delay = Duration(replica.network().parameters().fence_age());
    let fence = replica.safety().fence_to_request();
    fence.is_some_and(|fence| replica.now().wall >= fence + delay + span)
}

/// Δ, from the genesis.
fn skew(replica: &Replica) -> Duration {
    Duration(replica.network().parameters().skew_ms)
}

/// Our own time, if our peers show that it is neither slow nor far ahead. A question's delay makes a peer seem further ahead
/// than it is. So a time that is later by so much will do too, since a higher fence is no less safe.
fn time_to_fence_by(replica: &Replica) -> Option<WallTime> {
    let (now, own) = (replica.now(), replica.own_clock());
    let lead = Duration(replica.network().parameters().delay_ms).min(skew(replica));
    [own, own + lead].into_iter().find(|&wall| {
        replica.is_clock_limited()
            && replica.is_confirmed(Now { wall, ..now })
            && wall <= now.wall + MAX_FENCE_LEAD
    })
}
