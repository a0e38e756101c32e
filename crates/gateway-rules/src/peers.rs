//! What the gateway knows of each validator: whether its link is up, how quickly it answers, and its latest status.
//!
//! Much of that is the validator's own word, and a Byzantine one may lie. So it only ever decides whom to ask first, how
//! long a batch may take, and what the status page shows.

use super::{
    ids::RequestId,
    tuning::{JITTER, flow::CALM_INTERVAL, peers as tuning, round::are_few},
};
use lantern_core::{MAX_BATCH_AGE, PROMPT, ROUND_LIFETIME, RelayLimit, SILENT_AFTER};
use lantern_protocol::{
    Network, Position, ValidatorId, Vote,
    api::ValidatorView,
    wire::{Phase, Reply, RequestError, Status},
};
use lantern_safety::{Duration, Instant, WallTime};
use std::{collections::VecDeque, ops::Range};

#[derive(Clone, Default)]
struct Peer {
    down: bool,
    /// When its link last opened.
    connected: Instant,
    /// When it last broke.
    disconnected: Instant,
    heard: Option<Instant>,
    /// When it last gave a status or a vote. One whose anchor or disk hangs gives neither, but answers other questions.
    served: Instant,
    /// The newest request that it has replied to.
    answered: RequestId,
    round_trip: Option<Duration>,
    /// When the latest poll that it answered was sent.
    polled: Instant,
    /// A moving average of the time from a batch's issue to its vote.
    vote_time: Option<Duration>,
    /// How long its latest vote took, until its next status says how much of that was its queue.
    last_vote_time: Option<Duration>,
    /// When that vote came, and how much longer than its delay it took.
    waited: Option<(Instant, Duration)>,
    /// Whether that vote covered nearly all of its batch.
    was_useful: bool,
    /// How long its votes took apart from its queue, at each of the latest polls.
    delays: VecDeque<Duration>,
    /// The quickest that it has answered a poll. No vote takes less.
    least_round_trip: Option<Duration>,
    /// The time of issue of the newest batch that it was sent twice.
    resent: WallTime,
    status: Option<Status>,
    /// When the latest poll was sent that found it voting, with no lock.
    unlocked: Option<Instant>,
    /// How far its clock was ahead of ours.
    clock_offset: i64,
    /// When it last turned a batch down, for its time of issue or for lack of room, unless it has voted since.
    refused: Option<Instant>,
    /// When it was sent the first and the last of the batches since its latest vote, on this link.
    unvoted: Option<(Instant, Instant)>,
    /// When it last left a stalled transfer without its vote, although an honest validator had voted for that. And when
    /// a receipt last held its vote.
    obstructed: Option<Instant>,
    helped: Option<Instant>,
    /// As in [`Helper`].
    waited_for_us: u64,
    /// When it was last offered a relay.
    relayed: Option<Instant>,
    relay_limit: RelayLimit,
}

/// A validator whose votes have lately made receipts, and refused little.
#[derive(Clone, Copy)]
pub struct Helper {
    pub id: ValidatorId,
    /// The least that has been seen.
    pub round_trip: Duration,
    /// How much longer than that a transfer has lately waited for its vote, on average.
    pub waited_for_us: u64,
}

pub struct Peers {
    peers: Vec<Peer>,
    quorum: usize,
    /// How far a validator's clock may be ahead of ours, if it is to take our batches.
    clock_offsets: Range<i64>,
    /// Since when fewer than a quorum of links have been up.
    no_quorum_since: Option<Instant>,
    /// When the last such time ended.
    regained_quorum: Instant,
    /// The latest status polls, and when each was sent.
    polls: VecDeque<(RequestId, Instant)>,
    next_poll: Instant,
    /// The latest batches, and when each was sent. Only a "busy" in reply to one of those says that a validator does not vote: any
    /// client can draw one with too many questions.
    batches: VecDeque<(RequestId, Instant)>,
}

impl Peers {
    pub fn new(network: &Network) -> Self {
        let peers = vec![Peer::default(); network.size()];
        let parameters = network.parameters();
        let oldest = MAX_BATCH_AGE.0.max(parameters.delay_ms);
        Self {
            peers,
            clock_offsets: 1 - parameters.skew_ms as i64..oldest as i64,
            quorum: network.quorum(),
            no_quorum_since: None,
            regained_quorum: Instant::ZERO,
            polls: VecDeque::new(),
            next_poll: Instant::ZERO,
            batches: VecDeque::new(),
        }
    }

    pub fn set_link(&mut self, now: Instant, validator: ValidatorId, up: bool) {
        let Some(peer) = self
            .peers
            .get_mut(usize::from(validator))
            .filter(|peer| peer.down == up)
        else {
            return;
        };

        peer.down = !up;
        peer.unvoted = None;
        if up {
            peer.connected = now;
            self.next_poll = self.next_poll.min(now + JITTER);
        } else {
            peer.disconnected = now;
        }

        if self.no_quorum_since.is_some() {
            self.regained_quorum = now;
        }
        self.no_quorum_since =
            (self.up().count() < self.quorum).then(|| self.no_quorum_since.unwrap_or(now));
    }

    /// The seat has a new key, of which nothing is known yet.
    pub fn forget(&mut self, validator: ValidatorId) {
        let peer = &mut self.peers[usize::from(validator)];
        *peer = Peer {
            down: peer.down,
            ..Peer::default()
        };
    }

    pub fn is_up(&self, validator: ValidatorId) -> bool {
        self.peers
            .get(usize::from(validator))
            .is_some_and(|peer| !peer.down)
    }

    pub fn up(&self) -> impl Iterator<Item = ValidatorId> {
        (0..)
            .zip(&self.peers)
            .filter(|(_, peer)| !peer.down)
            .map(|(validator, _)| validator)
    }

    /// The last time at which it can have been sent a batch, unless any such batch is too old for its vote.
    pub fn reached_until(&self, validator: ValidatorId, now: Instant) -> Option<Instant> {
        let peer = self.peer(validator);
        let last = if peer.down { peer.disconnected } else { now };
        (now < last + Duration(self.clock_offsets.end as u64)).then_some(last)
    }

    /// Whether it has been silent for longer than a round lasts. A validator that was heard since may only be
    /// stalled, or briefly cut off.
    pub fn is_gone(&self, validator: ValidatorId, now: Instant) -> bool {
        let peer = self.peer(validator);
        peer.heard
            .map_or(peer.down, |heard| now >= heard + ROUND_LIFETIME)
    }

    pub fn is_heard(&self, validator: ValidatorId, now: Instant) -> bool {
        self.peer(validator).is_reachable(now)
    }

    /// The quickest that it has answered a poll.
    pub fn distance(&self, validator: ValidatorId) -> Duration {
        self.peer(validator).least_round_trip.unwrap_or_default()
    }

    /// How long it takes to vote, less the time that it says was spent in its queue.
    pub fn delay(&self, validator: ValidatorId) -> Duration {
        self.peer(validator).delay()
    }

    /// Whether a vote of its that `took` so long had only its way to go, and its own work to wait for.
    pub fn met_no_queue(&self, validator: ValidatorId, took: Duration) -> bool {
        (self.peer(validator).least_round_trip).is_some_and(|it| took <= it + CALM_INTERVAL)
    }

    /// How much of the time that something `took` until now there were links to a quorum. An outage is no queue.
    pub fn since_outage(&self, now: Instant, took: Duration) -> Duration {
        took.min(now - self.regained_quorum)
    }

    /// The least wait in validators' queues that a quorum stayed within, by their latest votes `since` that time.
    ///
    /// Useful votes alone count, if there are enough. Otherwise liars could hide an honest queue by refusing at once.
    pub fn quorums_wait(&self, since: Instant) -> Duration {
        let among = |counts: fn(&&Peer) -> bool| {
            let votes = (self.peers.iter().filter(counts)).filter_map(|peer| peer.waited);
            let mut waits: Vec<_> =
                (votes.filter_map(|(at, wait)| (at >= since).then_some(wait))).collect();
            waits.sort_unstable();
            waits.get(self.quorum - 1).copied()
        };
        let wait = among(|peer| peer.was_useful).or_else(|| among(|_| true));
        wait.unwrap_or_default()
    }

    /// The same by what they say in their statuses, which our own slowness does not lengthen.
    pub fn quorums_queue(&self, now: Instant) -> Option<Duration> {
        let voters = self.peers.iter().filter(|peer| self.can_vote(peer, now));
        let mut queues = Vec::from_iter(voters.filter_map(|it| Some(it.status.as_ref()?.queue_ms)));
        queues.sort_unstable();
        queues.get(self.quorum - 1).copied().map(Duration)
    }

    /// Notes that its latest vote had leave to wait for a vouch, which `took` so long. That wait was no queue.
    pub fn excuse(&mut self, validator: ValidatorId, took: Duration) {
        if let Some((_, wait)) = &mut self.peers[usize::from(validator)].waited {
            *wait = *wait - took;
        }
    }

    /// Whether its votes have lately made receipts, and refused little.
    pub fn helps(&self, validator: ValidatorId, now: Instant) -> bool {
        let peer = self.peer(validator);
        !peer.down && peer.was_useful && peer.helped.is_some_and(|at| now < at + PROMPT)
    }

    pub fn helpers(&self, now: Instant) -> Vec<Helper> {
        ((0..).zip(&self.peers))
            .filter(|&(id, _)| self.helps(id, now))
            .filter_map(|(id, peer)| {
                let round_trip = peer.least_round_trip?;
                Some(Helper {
                    id,
                    round_trip,
                    waited_for_us: peer.waited_for_us,
                })
            })
            .collect()
    }

    /// Notes that it is being sent the batch that was `issued` then once more. As in Karn's algorithm, its vote
    /// on that batch then says nothing of the network's delay.
    pub fn resent(&mut self, validator: ValidatorId, issued: WallTime) {
        let peer = &mut self.peers[usize::from(validator)];
        peer.resent = peer.resent.max(issued);
    }

    /// Whether a request that it was `sent`, and has not answered, was probably lost: its link has been dialled
    /// again since, or it has answered a poll that was sent well after. A vote also waits for the disk.
    pub fn has_lost(&self, validator: ValidatorId, sent: Instant) -> bool {
        let peer = self.peer(validator);
        peer.connected > sent || peer.polled >= sent + PROMPT
    }

    /// The newest request that it has replied to.
    pub fn answered(&self, validator: ValidatorId) -> RequestId {
        self.peer(validator).answered
    }

    /// When its link last opened.
    pub fn connected(&self, validator: ValidatorId) -> Instant {
        self.peer(validator).connected
    }

    /// Whether its link has been opened anew since then.
    pub fn has_reconnected(&self, validator: ValidatorId, since: Instant) -> bool {
        self.peer(validator).connected > since
    }

    /// Whether a quorum of links is up.
    pub fn has_quorum(&self) -> bool {
        self.no_quorum_since.is_none()
    }

    /// Whether a quorum can vote on our batches. Those that only shed load count, or each backlog would pass for an outage.
    pub fn has_voters(&self, now: Instant) -> bool {
        let able = self.peers.iter().filter(|peer| self.can_vote(peer, now));
        able.count() >= self.quorum
    }

    /// Those that cannot vote for us.
    pub fn unable(&self, now: Instant) -> Vec<ValidatorId> {
        let all = (0..).zip(&self.peers);
        Vec::from_iter(all.filter_map(|(id, peer)| (!self.can_vote(peer, now)).then_some(id)))
    }

    /// Whether a gateway that these validators are `unable` to vote for has a quorum, without those that withhold votes from us.
    pub fn leaves_a_quorum(&self, now: Instant, unable: &[ValidatorId]) -> bool {
        let all = (0..).zip(&self.peers);
        let left = all.filter(|(id, peer)| !unable.contains(id) && !peer.withholds_votes(now));
        left.count() >= self.quorum
    }

    fn can_vote(&self, peer: &Peer, now: Instant) -> bool {
        peer.is_fit(now, &self.clock_offsets) && !peer.withholds_votes(now)
    }

    /// Those that say that they hold locks, and hear too few peers to finish them. Any that cannot vote may be among those.
    pub fn stranded(&self, now: Instant) -> Vec<ValidatorId> {
        let heard = || self.peers.iter().filter(|peer| peer.is_reachable(now));
        let unable = heard().filter(|peer| !self.can_vote(peer, now)).count();
        let enough = heard().count().clamp(self.quorum, self.quorum + unable);
        let is_stranded = |it: &Status| it.locked > 0 && usize::from(it.peers) + 1 < enough;
        let mut voting = self.voting(now);
        voting.retain(|&id| self.peer(id).status.as_ref().is_some_and(is_stranded));
        voting
    }

    /// Those that say that they must hear from their peers, before they vote or answer.
    pub fn rejoining(&self, now: Instant) -> impl Iterator<Item = ValidatorId> {
        self.up().filter(move |&id| {
            let peer = self.peer(id);
            let waits = |it: &Status| !matches!(it.phase, Phase::Voting | Phase::Full);
            peer.is_reachable(now) && peer.status.as_ref().is_some_and(waits)
        })
    }

    /// Those of [them](Self::rejoining) that are sent no batches, since a quorum of the others say that they vote. In rising order.
    pub fn sitting_out(&self, now: Instant) -> Vec<ValidatorId> {
        let voters = self.peers.iter().filter(|peer| self.can_vote(peer, now));
        match voters.count() >= self.quorum {
            true => self.rejoining(now).collect(),
            false => Vec::new(),
        }
    }

    /// Whether each of a quorum has had no lock, at some moment since `time`.
    pub fn had_no_locks_since(&self, time: Instant) -> bool {
        let unlocked = self.peers.iter().filter(|peer| peer.unlocked >= Some(time));
        unlocked.count() >= self.quorum
    }

    /// The latest time since which a quorum has been heard from.
    pub fn quorum_heard_at(&self) -> Instant {
        let mut heard: Vec<_> = self.peers.iter().map(|peer| peer.heard).collect();
        let (_, last, _) = heard.select_nth_unstable(self.peers.len() - self.quorum);
        last.unwrap_or_default()
    }

    /// Whether no quorum answers or can vote, even if links are open. With `f` dark, one lost packet silences a quorum for a moment.
    /// So a short silence counts only if nearly all share it.
    pub fn is_cut_off(&self, now: Instant) -> bool {
        let answering = |grace| {
            let answers = |peer: &&Peer| !self.is_overdue(peer, now, grace);
            self.peers.iter().filter(answers).count()
        };
        answering(tuning::OVERDUE_AFTER) <= self.peers.len() - self.quorum
            || answering(PROMPT) < self.quorum
            || !self.has_voters(now)
    }

    /// Whether `peer` has said nothing for `grace`, and an answer to a batch or a poll is that much later than usual.
    fn is_overdue(&self, peer: &Peer, now: Instant, grace: Duration) -> bool {
        let usual = peer.vote_time.max(peer.round_trip).unwrap_or(PROMPT);
        let is_owed = |requests: &VecDeque<(RequestId, Instant)>| {
            let unanswered = requests.partition_point(|(id, _)| *id > peer.answered);
            let oldest = requests.range(..unanswered).next_back();
            oldest.is_some_and(|&(_, sent)| now >= sent + usual + grace)
        };
        let is_silent = peer.heard.is_none_or(|heard| now >= heard + grace);
        peer.down || (is_silent && (is_owed(&self.batches) || is_owed(&self.polls)))
    }

    pub fn is_outage(&self, now: Instant) -> bool {
        self.no_quorum_since
            .is_some_and(|since| now >= since + tuning::OUTAGE_AFTER)
    }

    pub fn next_poll(&self) -> Instant {
        self.next_poll
    }

    /// Notes that all have been asked for their status, under this `id`.
    pub fn polled(&mut self, now: Instant, id: RequestId, is_backlog: bool) {
        self.polls.push_front((id, now));
        self.polls.truncate(tuning::OPEN_POLLS);

        let is_calm = self.voting(now).len() >= self.quorum && !is_backlog;
        let interval = if is_calm {
            tuning::POLL_INTERVAL
        } else {
            tuning::URGENT_POLL_INTERVAL
        };
        self.next_poll = now + interval;
    }

    /// Notes that all have been sent a batch, under this `id`.
    pub fn sent_batch(&mut self, now: Instant, id: RequestId) {
        for peer in self.peers.iter_mut().filter(|peer| peer.is_serving(now)) {
            let first = peer.lately_unvoted(now).map_or(now, |(first, _)| first);
            peer.unvoted = Some((first, now));
        }
        self.batches.push_front((id, now));
        self.batches.truncate(tuning::LATEST_BATCHES);
    }

    /// Notes that a batch with no quorum still waits for this validator, which says as much as a new batch would.
    pub fn still_awaited(&mut self, now: Instant, validator: ValidatorId) {
        let peer = &mut self.peers[usize::from(validator)];
        if peer.is_serving(now) {
            peer.unvoted = peer.lately_unvoted(now).map(|(first, _)| (first, now));
        }
    }

    /// Notes that a transfer has long had the votes of `supporters` alone, through no fault that its sender can be shown
    /// to have. The others are not counted as voting, unless receipts have lately held their votes.
    pub fn stalled(&mut self, now: Instant, supporters: &[Vote]) {
        for (id, peer) in (0..).zip(&mut self.peers) {
            let has_helped = (peer.helped).is_some_and(|at| now < at + tuning::WITHHOLDING_AFTER);
            if peer.is_serving(now) && !has_helped && supporters.iter().all(|vote| vote.voter != id)
            {
                peer.obstructed = Some(now);
            }
        }
    }

    /// Notes that so many `receipts` were made of these `votes`, each with the time that it took. A vote that came too late
    /// for them kept nobody waiting.
    pub fn certified(
        &mut self,
        now: Instant,
        receipts: u64,
        votes: impl Iterator<Item = (ValidatorId, Duration)>,
    ) {
        let span = tuning::WAITS_AVERAGED + receipts;
        for peer in &mut self.peers {
            peer.waited_for_us = peer.waited_for_us * tuning::WAITS_AVERAGED / span;
        }
        for (voter, took) in votes {
            let peer = &mut self.peers[usize::from(voter)];
            let wait = took - peer.least_round_trip.unwrap_or_default();
            peer.waited_for_us += 1_000 * wait.0 * receipts / span;
            (peer.obstructed, peer.helped) = (None, Some(now));
        }
    }

    /// Notes a reply. Returns false if there is no such validator.
    pub fn hear(
        &mut self,
        now: Instant,
        wall: WallTime,
        from: ValidatorId,
        id: RequestId,
        reply: &Reply,
    ) -> bool {
        let Some(peer) = self.peers.get_mut(usize::from(from)) else {
            return false;
        };
        if !peer.is_fit(now, &self.clock_offsets) {
            // That explains the votes that it has not given. If it has mended, we may have no batch to find that out with.
            peer.unvoted = None;
        }
        peer.heard = Some(now);
        if matches!(reply, Reply::Vote { .. } | Reply::Status(_)) {
            peer.served = now;
        }
        peer.answered = peer.answered.max(id);

        match reply {
            Reply::Vote { header, vote, .. } => {
                peer.was_useful = are_few(vote.shortfalls.len(), header.leaves as usize);
                peer.time_vote(now, wall, WallTime(header.issued))
            }
            Reply::Rejected(RequestError::Early | RequestError::Fenced) => peer.refused = Some(now),
            Reply::Rejected(RequestError::Busy) if self.batches.iter().any(|it| it.0 == id) => {
                peer.refused = Some(now)
            }
            Reply::Status(status) => {
                if let Some(&(_, sent)) = self.polls.iter().find(|(poll, _)| *poll == id) {
                    peer.take_status(status, sent, now - sent, wall);
                }
            }
            _ => {}
        }
        true
    }

    /// The validators that say that they vote, nearest first.
    pub fn voting(&self, now: Instant) -> Vec<ValidatorId> {
        let mut voting: Vec<_> = self
            .up()
            .filter(|&id| self.peer(id).is_serving(now))
            .collect();
        voting.sort_by_key(|&id| self.peer(id).round_trip);
        voting
    }

    pub fn least_round_trip(&self, validator: ValidatorId) -> Duration {
        self.peer(validator).least_round_trip.unwrap_or_default()
    }

    pub fn is_prompt(&self, validator: ValidatorId) -> bool {
        self.peer(validator)
            .round_trip
            .is_some_and(|round_trip| round_trip < PROMPT)
    }

    /// Those that vote and answer within a second.
    pub fn prompt(&self, now: Instant) -> Vec<ValidatorId> {
        let mut voting = self.voting(now);
        voting.retain(|&id| self.is_prompt(id));
        voting
    }

    /// Where the validator's feed ended when it last said.
    pub fn position(&self, validator: ValidatorId) -> Option<Position> {
        self.peer(validator)
            .status
            .as_ref()
            .map(|status| status.position)
    }

    /// When it was last offered a relay.
    pub fn offered_relay(&self, validator: ValidatorId) -> Option<Instant> {
        self.peer(validator).relayed
    }

    pub fn offer_relay(&mut self, now: Instant, validator: ValidatorId) {
        self.peers[usize::from(validator)].relayed = Some(now);
    }

    pub fn relay_limit(&mut self, writer: ValidatorId) -> &mut RelayLimit {
        &mut self.peers[usize::from(writer)].relay_limit
    }

    /// How many transfers `f + 1` validators say that they have settled, so Byzantine ones cannot inflate it.
    pub fn settled(&self, network: &Network, now: Instant) -> Option<u64> {
        let reachable = self.peers.iter().filter(|peer| peer.is_reachable(now));
        let mut settled: Vec<_> = reachable
            .filter_map(|peer| Some(peer.status.as_ref()?.settled))
            .collect();
        settled.sort_unstable_by(|a, b| b.cmp(a));
        settled.get(network.faults()).copied()
    }

    pub fn views(
        &self,
        network: &Network,
        lineup: &lantern_protocol::Lineup,
        now: Instant,
    ) -> Vec<ValidatorView> {
        let front = self.settled(network, now).unwrap_or(0);
        let members = network
            .validators()
            .zip(network.committee().members())
            .zip(&self.peers);
        let view = |((id, member), peer): ((_, &lantern_protocol::Member), &Peer)| ValidatorView {
            id,
            name: member.name.clone(),
            reachable: peer.is_reachable(now),
            voting: self.can_vote(peer, now) && !peer.has_refused(now),
            round_trip_ms: peer.round_trip.map(|time| time.0),
            vote_ms: peer.vote_time.map(|time| time.0),
            lag: peer
                .status
                .as_ref()
                .map(|status| front.saturating_sub(status.settled)),
            clock_offset_ms: peer.status.is_some().then_some(peer.clock_offset),
            life: Some(lineup.life(id))
                .filter(|life| *life != Default::default())
                .map(|life| life.to_string()),
            status: peer.status.clone(),
        };
        members.map(view).collect()
    }

    fn peer(&self, validator: ValidatorId) -> &Peer {
        &self.peers[usize::from(validator)]
    }
}

impl Peer {
    fn delay(&self) -> Duration {
        self.delays.iter().copied().min().unwrap_or_default()
    }

    /// Notes that its vote on the batch that was `issued` then has come.
    fn time_vote(&mut self, now: Instant, wall: WallTime, issued: WallTime) {
        (self.refused, self.unvoted) = (None, None);

        // The validator chooses that date.
        let took = Duration(wall.0.saturating_sub(issued.0)).min(MAX_BATCH_AGE);
        let smoothed = |old: Duration| Duration((3 * old.0 + took.0 + 2) / 4);
        self.vote_time = Some(self.vote_time.map_or(took, smoothed));

        if issued > self.resent {
            self.last_vote_time = Some(took);
            if self.delays.is_empty() {
                self.delays.push_back(took);
            }
        }
        self.waited = Some((now, took.min(now - self.connected) - self.delay()));
    }

    /// Notes its answer to the poll that was `sent` one `round_trip` ago.
    fn take_status(
        &mut self,
        status: &Status,
        sent: Instant,
        round_trip: Duration,
        wall: WallTime,
    ) {
        let answered = wall - round_trip / 2;
        self.clock_offset = status
            .clock
            .checked_signed_diff(answered.0)
            .unwrap_or(i64::MAX);
        self.round_trip = Some(round_trip);
        let least = self.least_round_trip.get_or_insert(round_trip);
        *least = round_trip.min(*least);
        self.status = Some(status.clone());
        self.polled = sent;
        if status.locked == 0 && status.phase == Phase::Voting {
            self.unlocked = Some(sent);
        }

        if let Some(vote_time) = self.last_vote_time.take() {
            // The vote may have met a shorter queue than the status tells of, and the least sample is the one that counts.
            let delay = vote_time - Duration(status.queue_ms);
            self.delays.push_front(delay.max(*least));
            self.delays.truncate(tuning::DELAY_SAMPLES);
        }
    }

    fn is_serving(&self, now: Instant) -> bool {
        self.is_reachable(now)
            && now < self.served + SILENT_AFTER
            && self
                .status
                .as_ref()
                .is_some_and(|status| matches!(status.phase, Phase::Voting | Phase::Full))
    }

    /// A validator whose clock is far from ours, or whose disk is full, answers reads but turns every batch down.
    fn is_fit(&self, now: Instant, clock_offsets: &Range<i64>) -> bool {
        self.is_serving(now)
            && clock_offsets.contains(&self.clock_offset)
            && (self.status.as_ref()).is_none_or(|status| status.phase != Phase::Full)
    }

    fn has_refused(&self, now: Instant) -> bool {
        (self.refused).is_some_and(|at| now < at + SILENT_AFTER)
    }

    /// Whether it has long been sent batches, and has voted on none, or to no use. In a backlog votes are late, but they keep coming.
    fn withholds_votes(&self, now: Instant) -> bool {
        self.lately_unvoted(now)
            .is_some_and(|(first, last)| last >= first + tuning::WITHHOLDING_AFTER)
            || (self.obstructed).is_some_and(|at| now < at + tuning::FORGIVEN_AFTER)
    }

    fn lately_unvoted(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.unvoted
            .filter(|&(_, last)| now < last + tuning::FORGIVEN_AFTER)
    }

    fn is_reachable(&self, now: Instant) -> bool {
        !self.down && self.heard.is_some_and(|heard| now < heard + SILENT_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lantern_protocol::{Build, Position};

    /// Has `peer` vote, and answer a poll, so many `times`. Returns its delay in ms.
    fn delay_after(peer: &mut Peer, times: u64, vote_ms: u64, poll_ms: u64, queue_ms: u64) -> u64 {
        let status = Status {
            phase: Phase::Voting,
            clock: 0,
            position: Position::default(),
            settled: 0,
            accounts: 0,
            locked: 0,
            lock_bytes: 0,
            parked: 0,
            contested: 0,
            checkpoint: 0,
            fetching: None,
            peers: 0,
            queue_ms,
            build: Build::default(),
        };

        for _ in 0..times {
            let wall = WallTime(10_000 + vote_ms);
            peer.time_vote(Instant::ZERO, wall, WallTime(10_000));
            peer.take_status(&status, Instant::ZERO, Duration(poll_ms), wall);
        }
        peer.delays.iter().min().expect("it has voted").0
    }

    #[test]
    fn the_wait_for_our_own_link_in_a_backlog_is_not_taken_for_the_networks_delay() {
        let mut peer = Peer::default();
        assert_eq!(delay_after(&mut peer, 10, 230, 220, 0), 230);

        // Twenty-five seconds of urgent polls, which wait behind the batches.
        assert_eq!(delay_after(&mut peer, 100, 900, 890, 0), 230);

        // If it goes on, the route itself may have changed.
        assert_eq!(delay_after(&mut peer, 100, 900, 890, 0), 900);
    }

    #[test]
    fn a_queue_that_a_vote_did_not_meet_does_not_hide_the_round_trip() {
        let mut peer = Peer::default();
        delay_after(&mut peer, 10, 230, 220, 0);
        assert_eq!(delay_after(&mut peer, 1, 230, 600, 400), 220);
    }
}
