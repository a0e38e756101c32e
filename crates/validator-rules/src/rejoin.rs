//! Rejoining after a start: asking each peer for its report, and following its feed to the position that it names.
//!
//! The rules of recovery, and why they are safe, are in `recovery.rs` of `lantern-safety`. That decides when the
//! validator may vote. This component carries the messages, and tries again. Safety rests on these things here:
//!
//! - A reply counts only for the request that it answers, since a report does not say whether its sender fenced.
//! - A peer's pages are adopted in order, each once we hold its feed up to that page's position. If it reported as a voter,
//!   only pages that it signed count, and it signs none between a restart and joining. If we take its word while it
//!   doubts, unsigned pages count too, but only those that we ask for after its report. Earlier ones may be of another disk.
//! - No report is asked for until our clock has passed our fence. Otherwise we could join, report to a peer, lose our disk
//!   again, and take a lower fence than the one that the peer relied on.
//! - When a new recovery begins, every peer is asked afresh.
//! - Our own fence is taken from our own clock, and counts only once an honest peer has shown that the clock was not slow.
//! - We join only once enough peers have told the time that the rules' own cannot run ahead (`replica/clocks.rs`).
//! - Only a start that doubts its disk asks for the report of another that does, and only once it has waited for voters.
//!   It then waits as long again for every peer that it has heard from, and not only for a quorum. If it needs a checkpoint
//!   to follow one of them, it fetches that first. If it needs room, it waits for that.

use super::{
    caller::Return,
    disk::DiskPressure,
    event::Event,
    follow::Follower,
    interface::Audience,
    net::Net,
    replica::{Fence, Replica},
    tuning::rejoin::{
        CLOCK_INTERVAL, CLOCK_POLLS_KEPT, DOUBT_TIMEOUT, FOLLOW_TIMEOUT, MAX_FENCE_LEAD,
        QUARANTINE_SKEWS, REPORT_INTERVAL, REPORT_TIMEOUT,
    },
};
use lantern_protocol::{
    Position, Slot, ValidatorId,
    wire::{Phase, Reply, Report, Request, RequestError, Status},
};
use lantern_safety::{Duration, ImpossibleLock, Instant, Now, WallTime};
use std::collections::{BTreeSet, VecDeque};

/// How far we have got with one peer.
#[derive(Debug)]
enum Progress {
    Asking {
        id: u64,
        /// The last slot of the page before.
        after: Option<Slot>,
        ask_at: Instant,
    },
    Following {
        report: Box<Report>,
        since: Instant,
        /// Whether the unsigned pages from before this report have been forgotten.
        is_afresh: bool,
    },
    Complete,
    /// We vote, and it has followed our log from beyond the end. So it may hold a position that shows our disk to be old.
    Suspecting {
        id: u64,
        ask_at: Instant,
    },
}

impl Progress {
    fn asking(net: &mut Net, after: Option<Slot>, ask_at: Instant) -> Self {
        let id = net.new_id();
        Self::Asking { id, after, ask_at }
    }
}

/// Our own rejoining. Once we vote, it asks only for the time, and for signs of an old disk.
#[derive(Debug)]
pub(super) struct Rejoin {
    /// When recovering, the fence that we ask for. Otherwise it is when we started, and peers ignore it.
    through: WallTime,
    peers: Vec<Progress>,
    /// Since when `f` peers have reported. Any quorum that we can follow has so many honest ones, besides us.
    some_reported_at: Option<Instant>,
    started_at: Instant,
    /// The ids of our latest questions about the time, and when each was asked.
    clock_polls: VecDeque<(u64, Instant)>,
    is_fence_confirmed: bool,
    /// The peers that have told us the time, and so were in reach.
    heard: BTreeSet<ValidatorId>,
    /// The peers that have said that they doubt their disks.
    doubters: BTreeSet<ValidatorId>,
    /// Since when we count their reports. We do if we doubt our own, and have waited in vain for a quorum of voters.
    counts_doubters_since: Option<Instant>,
    /// Until when we count only voters' reports, if we have fenced in doubt.
    awaits_voters_until: Instant,
    ticked_at: Instant,
}

impl Rejoin {
    pub fn new(replica: &Replica, net: &mut Net) -> Self {
        let now = replica.now();
        let validators = replica.network().validators();
        Self {
            through: replica.safety().fence_to_request().unwrap_or(now.wall),
            peers: validators
                .map(|_| Progress::asking(net, None, now.steady))
                .collect(),
            some_reported_at: None,
            started_at: now.steady,
            clock_polls: VecDeque::new(),
            is_fence_confirmed: false,
            heard: BTreeSet::new(),
            doubters: BTreeSet::new(),
            counts_doubters_since: None,
            awaits_voters_until: now.steady + skew(replica) + wait_for_voters(replica),
            ticked_at: now.steady,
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
        let progress = &mut self.peers[usize::from(peer)];
        match progress {
            Progress::Asking { id: asked, .. } | Progress::Suspecting { id: asked, .. }
                if *asked == id => {}
            _ => return,
        }

        let has_joined = replica.is_voting();
        if let Some(ours) = &report.yours
            && replica.check_for_old_disk(ours)
        {
            // A new recovery has begun, so the reports so far are of no use.
            *self = Self::new(replica, net);

            // Reads and checkpoints may be under way, on a state that we now know to be incomplete.
            if has_joined {
                net.reload(replica);
            }
        } else if has_joined {
            *progress = Progress::Complete;
        } else {
            let since = replica.now().steady;
            *progress = Progress::Following {
                report,
                since,
                is_afresh: false,
            };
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
        let progress = &mut self.peers[usize::from(peer)];
        if cursor > replica.safety().synced_position()
            && replica.is_voting()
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
        peer: ValidatorId,
        id: u64,
        status: &Status,
    ) {
        if let Some(&(_, asked_at)) = self.clock_polls.iter().find(|(asked, _)| *asked == id) {
            replica.on_peer_clock(peer, WallTime(status.clock), asked_at);
            self.heard.insert(peer);
            if status.phase == Phase::Doubting {
                self.doubters.insert(peer);
            }
        }
    }

    /// Whether a recovery's fence was taken from a clock that our peers confirm. Once they have, it stays so.
    fn confirm_fence(&mut self, replica: &Replica) -> bool {
        self.is_fence_confirmed |= replica.safety().phase() != Phase::Recovering
            || replica.is_confirmed(Now {
                wall: self.through - skew(replica),
                steady: self.started_at,
            });
        self.is_fence_confirmed
    }

    fn poll_clocks(&mut self, replica: &Replica, net: &mut Net) {
        let now = replica.now().steady;
        let is_urgent = !replica.is_voting()
            || !replica.is_clock_limited()
            || replica.now().wall < replica.own_clock();
        let interval = if is_urgent {
            REPORT_TIMEOUT
        } else {
            CLOCK_INTERVAL
        };
        if (self.clock_polls.front()).is_some_and(|(_, asked_at)| now < *asked_at + interval) {
            return;
        }
        let id = net.new_id();
        self.clock_polls.truncate(CLOCK_POLLS_KEPT);
        self.clock_polls.push_front((id, now));
        for peer in replica.others() {
            net.ask_at_once(replica, peer, id, Request::Status);
        }
    }

    pub fn tick(&mut self, replica: &mut Replica, net: &mut Net, follower: &mut Follower) {
        self.allow_for_pause(replica.now().steady);
        self.allow_for_fast_clock(replica);
        self.allow_for_full_disk(replica);
        self.poll_clocks(replica, net);
        if replica.is_voting() {
            // A report that is still on its way may yet show that our disk is old.
            let now = replica.now().steady;
            for (peer, progress) in (0..).zip(&mut self.peers) {
                match progress {
                    Progress::Following { .. } => *progress = Progress::Complete,
                    Progress::Suspecting { id, ask_at } if now >= *ask_at => {
                        *ask_at = now + REPORT_TIMEOUT;
                        let request = Request::Report {
                            through: self.through.0,
                            fence: false,
                            after: None,
                        };
                        net.ask_at_once(replica, peer, *id, request);
                    }
                    _ => {}
                }
            }
            return;
        }

        let is_fence_confirmed = self.confirm_fence(replica);
        // A fence may fall only after the quarantine, which the driver may have had no reason to wait for.
        let is_fence_far = replica.safety().phase() == Phase::Recovering
            && replica.now().steady >= self.started_at + skew(replica) * QUARANTINE_SKEWS
            && self.through > replica.own_clock() + skew(replica) + MAX_FENCE_LEAD;
        if (!is_fence_confirmed || is_fence_far) && is_clock_fit_to_fence(replica) {
            replica.fence_again();
            *self = Self::new(replica, net);
            return;
        }

        for peer in replica.others() {
            self.advance(replica, net, follower, peer);
        }
        if replica.safety().peers_reported() >= replica.network().faults() {
            self.some_reported_at.get_or_insert(replica.now().steady);
        }
        if !is_fence_confirmed || !replica.is_clock_limited() || self.awaits_a_peer(replica) {
            return;
        }

        replica.try_join();
        if replica.safety().may_fence_in_doubt() && is_clock_fit_to_fence(replica) {
            replica.fence_in_doubt();
            *self = Self::new(replica, net);
        } else if self.has_waited_in_doubt(replica) {
            if replica.safety().may_count_itself() {
                replica.count_itself();
            } else if self.counts_doubters_since.is_none() {
                self.counts_doubters_since = Some(replica.now().steady);
                replica.count(Event::DoubtLasts);
                for progress in &mut self.peers {
                    if let Progress::Asking { ask_at, .. } = progress {
                        *ask_at = replica.now().steady + REPORT_INTERVAL;
                    }
                }
            }
        }
    }

    /// Whether we doubt our disk, and voters have had time to report. Our fence may be ahead of the rules' time, or the clock
    /// may have jumped, so both clocks must say so.
    fn has_waited_in_doubt(&self, replica: &Replica) -> bool {
        let now = replica.now();
        replica.safety().has_fenced_in_doubt()
            && now.wall >= self.through + wait_for_voters(replica)
            && now.steady >= self.awaits_voters_until
    }

    /// Whether we have only just begun to count peers in doubt, and one that was in reach has yet to report. The quickest quorum may hold
    /// a second old disk, and leave out the one peer that has the lock.
    fn awaits_a_peer(&self, replica: &Replica) -> bool {
        let is_early = |since| replica.now().steady < since + DOUBT_TIMEOUT;
        let is_missing =
            |&peer: &ValidatorId| !matches!(self.peers[usize::from(peer)], Progress::Complete);
        self.counts_doubters_since.is_some_and(is_early) && self.heard.iter().any(is_missing)
    }

    /// A checkpoint is sure to come. If a peer's report waits for one, that peer's time begins only once it has.
    pub fn allow_for_download(&mut self, replica: &Replica, follower: &Follower) {
        if let Some(since) = &mut self.counts_doubters_since
            && (replica.others()).any(|peer| follower.needs_checkpoint_of(peer))
        {
            *since = replica.now().steady;
        }
    }

    /// A fence from a fast clock makes us ask for reports late. So does a clock that is set back. Peers' time begins only once we do.
    fn allow_for_fast_clock(&mut self, replica: &Replica) {
        let now = replica.now();
        let delay = Duration(replica.network().parameters().fence_age());
        if (replica.safety().fence_to_request()).is_some_and(|fence| now.wall < fence + delay) {
            self.awaits_voters_until = self.awaits_voters_until.max(now.steady + DOUBT_TIMEOUT);
            self.counts_doubters_since = self.counts_doubters_since.and(Some(now.steady));
        }
    }

    /// A full disk takes in no entry. If a peer's report waits for its feed, that peer's time begins only once there is room.
    fn allow_for_full_disk(&mut self, replica: &Replica) {
        let has_reported = |progress: &Progress| matches!(progress, Progress::Following { .. });
        if let Some(since) = &mut self.counts_doubters_since
            && replica.disk_pressure() == DiskPressure::Full
            && self.peers.iter().any(has_reported)
        {
            *since = replica.now().steady;
        }
    }

    /// While we are paused, nobody is asked and no answer is read. So a pause uses up little of the time that peers have to report.
    fn allow_for_pause(&mut self, now: Instant) {
        let due_at = std::mem::replace(&mut self.ticked_at, now) + REPORT_TIMEOUT;
        if now <= due_at {
            return;
        }
        let pause = now - due_at;
        if let Some(since) = &mut self.counts_doubters_since {
            *since = now.min(*since + pause);
        } else {
            // Nobody is asked before the last part of this wait, so only that is made up for.
            let until = self.awaits_voters_until;
            self.awaits_voters_until = until.max((until + pause).min(now + DOUBT_TIMEOUT));
        }
    }

    /// Whether we have caught up with some peers, and have since waited in vain for the rest of a quorum. Peers in doubt are
    /// no reason to do without another's feed, since that one may have the lock.
    pub fn is_stalled(&self, replica: &Replica) -> bool {
        let timeout = Duration(replica.network().parameters().cut_lag());
        let has_waited = |since| replica.now().steady >= since + timeout;
        let counts_doubters = self.counts_doubters_since.is_some();
        !replica.is_voting() && (counts_doubters || self.some_reported_at.is_some_and(has_waited))
    }

    fn advance(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &mut Follower,
        peer: ValidatorId,
    ) {
        let now = replica.now().steady;
        let fence = replica.safety().fence_to_request();
        let takes_a_doubter = self.counts_doubters_since.is_some() && self.doubters.contains(&peer);
        let progress = &mut self.peers[usize::from(peer)];

        match progress {
            Progress::Asking { id, after, ask_at } => {
                // A peer refuses a fence until the batches before it have had time to arrive. Safety needs this wait too: see above.
                let delay = Duration(replica.network().parameters().fence_age());
                let is_too_soon = fence.is_some_and(|fence| replica.now().wall < fence + delay);
                if now >= *ask_at && !is_too_soon && !net.is_unread(peer, *id) {
                    *ask_at = now + REPORT_TIMEOUT;
                    let (through, after) = (self.through.0, *after);
                    let request = match takes_a_doubter {
                        true => Request::ReportInDoubt { through, after },
                        false => Request::Report {
                            through,
                            fence: fence.is_some(),
                            after,
                        },
                    };
                    net.ask(replica, Audience::One(peer), *id, request);
                }
            }
            Progress::Following {
                report,
                since,
                is_afresh,
            } => {
                if takes_a_doubter && !std::mem::replace(is_afresh, true) {
                    follower.forget_unsigned(peer);
                }
                let has_followed = match fence.is_some() && !takes_a_doubter {
                    true => follower.follow_to(replica, peer, report.position),
                    false => follower.follow_loosely_to(replica, peer, report.position),
                };
                if has_followed {
                    *progress = match replica.adopt_report(peer, report, follower.cursor(peer)) {
                        Ok(None) => Progress::Complete,
                        Ok(Some(after)) => {
                            Progress::asking(net, Some(after), now + REPORT_INTERVAL)
                        }
                        Err(ImpossibleLock) => Progress::asking(net, None, now + REPORT_TIMEOUT),
                    };
                } else if follower.is_exhausted_since(peer, *since + FOLLOW_TIMEOUT)
                    || follower.cursor(peer).incarnation > report.position.incarnation
                {
                    // Its feed ends short of that position. It lied, or has lost its disk since, and may do better now.
                    *progress = Progress::asking(net, None, now);
                }
            }
            Progress::Complete | Progress::Suspecting { .. } => {}
        }
    }
}

/// Δ, from the genesis.
fn skew(replica: &Replica) -> Duration {
    Duration(replica.network().parameters().skew_ms)
}

/// How long after its fence a validator in doubt counts only voters' reports.
fn wait_for_voters(replica: &Replica) -> Duration {
    Duration(replica.network().parameters().fence_age()) + DOUBT_TIMEOUT
}

/// Whether our peers show that our own clock is neither slow nor far ahead.
fn is_clock_fit_to_fence(replica: &Replica) -> bool {
    let (now, wall) = (replica.now(), replica.own_clock());
    replica.is_clock_limited()
        && replica.is_confirmed(Now { wall, ..now })
        && wall <= now.wall + MAX_FENCE_LEAD
}

/// A peer's request for our report.
pub(super) struct ReportRequest {
    pub to: Return,
    pub asker: ValidatorId,
    pub fence: Option<Fence>,
    pub after: Option<Slot>,
}

/// Our part in others' rejoining.
#[derive(Debug)]
pub(super) struct Reporter {
    /// When each peer may next ask: on its own link, and through a relay. These are apart because any relay can repeat
    /// a relayed message, and could otherwise use up all of that peer's chances.
    may_ask_at: Vec<[Instant; 2]>,
}

impl Reporter {
    pub fn new(validators: usize) -> Self {
        Self {
            may_ask_at: vec![[Instant::ZERO; 2]; validators],
        }
    }

    /// Answers a request. `awaited_cut` is the time of a cut that we have taken up, and not yet begun on.
    pub fn on_request(
        &mut self,
        replica: &mut Replica,
        net: &mut Net,
        follower: &Follower,
        request: ReportRequest,
        awaited_cut: Option<WallTime>,
    ) -> Result<(), RequestError> {
        let ReportRequest {
            to,
            asker,
            fence,
            after,
        } = request;
        let now = replica.now().steady;

        let may_ask_at =
            &mut self.may_ask_at[usize::from(asker)][usize::from(to.relayed.is_some())];
        if now < *may_ask_at {
            return Err(RequestError::Busy);
        }
        *may_ask_at = now + REPORT_INTERVAL;

        // A new fence must not forbid that cut, or any Byzantine validator could end every cut that takes us longer than
        // a batch may. A cut is soon begun on or given up, so a peer that is really recovering waits only seconds.
        if let Some((fence, cut)) = fence.map(Fence::time).zip(awaited_cut)
            && fence > replica.safety().fence()
            && fence >= cut
        {
            return Err(RequestError::Early);
        }

        let report = replica.report_locks(fence, after, follower.signed_end(asker))?;
        net.reply_pending(
            replica,
            to,
            report.map(|report| Reply::Report(Box::new(report))),
        );
        Ok(())
    }
}
