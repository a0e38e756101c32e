//! What the gateway knows of each validator. It is their own word, so it only ever steers whom to ask
//! first, how long a batch may take, and what the status page shows.

use super::{context::AskId, round::LIFETIME};
use crate::limits::RelayLimit;
use lantern_protocol::{
    Millis, Network, Position, ValidatorId,
    api::ValidatorView,
    wire::{Phase, Rejection, Reply, Status},
};
use std::collections::VecDeque;

const POLL_EVERY: Millis = 1_000;
const PROMPT: Millis = 1_000;

/// A validator's delay is the least of this many samples. A vote and a status meet queues of different lengths, and
/// one sample that is too long would widen the window, which lengthens the queue.
const DELAY_SAMPLES: usize = 8;

/// A validator that has said nothing for this long is unreachable, whatever its link claims.
const SILENT_AFTER: Millis = 4_000;

/// Links take a moment to open and to mend. Only after this is the lack of a quorum reported.
const OUTAGE_AFTER: Millis = 2_000;

#[derive(Clone, Default)]
struct Peer {
    down: bool,
    /// When its link last opened.
    connected: Millis,
    heard: Option<Millis>,
    round_trip: Option<Millis>,
    /// When the latest poll that it answered was sent.
    polled: Millis,
    vote_time: Option<Millis>,
    /// How long its latest vote took, until its next status says how much of that was its queue.
    last_vote_time: Option<Millis>,
    /// How long its votes took apart from its queue, at each of the last few polls.
    delays: VecDeque<Millis>,
    /// The time of issue of the newest batch that it was sent twice.
    resent: Millis,
    status: Option<Status>,
    /// How far its clock was ahead of ours.
    clock_offset: i64,
    /// When it last turned a batch down for its time of issue, unless it has voted since.
    mistimed: Option<Millis>,
    /// When it was last offered a relay.
    relayed: Option<Millis>,
    relay_limit: RelayLimit,
}

pub struct Peers {
    peers: Vec<Peer>,
    quorum: usize,
    short_since: Option<Millis>,
    /// The latest status polls, and when each was sent.
    polls: VecDeque<(AskId, Millis)>,
    next_poll: Millis,
}

impl Peers {
    pub fn new(network: &Network) -> Self {
        let peers = vec![Peer::default(); network.size()];
        Self {
            peers,
            quorum: network.quorum(),
            short_since: None,
            polls: VecDeque::new(),
            next_poll: 0,
        }
    }

    pub fn set_link(&mut self, now: Millis, validator: ValidatorId, up: bool) {
        let Some(peer) = self
            .peers
            .get_mut(usize::from(validator))
            .filter(|peer| peer.down == up)
        else {
            return;
        };
        peer.down = !up;
        if up {
            peer.connected = now;
            self.next_poll = self.next_poll.min(now + 20);
        }
        self.short_since =
            (self.up().count() < self.quorum).then(|| self.short_since.unwrap_or(now));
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

    /// Whether it has been silent for longer than a round lasts. A validator that was heard since may only be
    /// stalled, or briefly cut off.
    pub fn is_gone(&self, validator: ValidatorId, now: Millis) -> bool {
        let peer = self.peer(validator);
        peer.heard
            .map_or(peer.down, |heard| now >= heard + LIFETIME)
    }

    pub fn is_heard(&self, validator: ValidatorId, now: Millis) -> bool {
        self.peer(validator).is_reachable(now)
    }

    /// How long it takes to vote, less the time that it says was spent in its queue.
    pub fn delay(&self, validator: ValidatorId) -> Millis {
        self.peer(validator)
            .delays
            .iter()
            .copied()
            .min()
            .unwrap_or(0)
    }

    /// Notes that it is being sent the batch that was `issued` then once more. As in Karn's algorithm, its vote
    /// on that batch then says nothing of the network's delay.
    pub fn resent(&mut self, validator: ValidatorId, issued: Millis) {
        let peer = &mut self.peers[usize::from(validator)];
        peer.resent = peer.resent.max(issued);
    }

    /// Whether a request that it was `sent`, and has not answered, was probably lost: its link has been dialled
    /// again since, or it has answered a poll that was sent well after. A vote also waits for the disk.
    pub fn has_lost(&self, validator: ValidatorId, sent: Millis) -> bool {
        let peer = self.peer(validator);
        peer.connected > sent || peer.polled >= sent + PROMPT
    }

    pub fn has_quorum(&self) -> bool {
        self.short_since.is_none()
    }

    /// The latest time since which a quorum has been heard from.
    pub fn quorum_heard_at(&self) -> Millis {
        let mut heard: Vec<_> = self.peers.iter().map(|peer| peer.heard).collect();
        let (_, last, _) = heard.select_nth_unstable(self.peers.len() - self.quorum);
        last.unwrap_or(0)
    }

    pub fn is_outage(&self, now: Millis) -> bool {
        self.short_since
            .is_some_and(|since| now >= since + OUTAGE_AFTER)
    }

    pub fn next_poll(&self) -> Millis {
        self.next_poll
    }

    pub fn polled(&mut self, now: Millis, id: AskId, is_backlog: bool) {
        self.polls.push_front((id, now));
        self.polls.truncate(32);
        // While too few vote, whoever waits for the network to be ready should learn of it soon. In a
        // backlog, the window needs to know how long validators' queues are now.
        let ready = self.voting(now).len() >= self.quorum && !is_backlog;
        self.next_poll = now + if ready { POLL_EVERY } else { POLL_EVERY / 4 };
    }

    /// Notes a reply. Returns false if there is no such validator.
    pub fn hear(
        &mut self,
        now: Millis,
        wall: Millis,
        from: ValidatorId,
        id: AskId,
        reply: &Reply,
    ) -> bool {
        let Some(peer) = self.peers.get_mut(usize::from(from)) else {
            return false;
        };
        peer.heard = Some(now);
        match reply {
            Reply::Vote { header, .. } => {
                peer.mistimed = None;
                let sample = wall.saturating_sub(header.issued).min(60_000);
                peer.vote_time = Some(
                    peer.vote_time
                        .map_or(sample, |old| (3 * old + sample + 2) / 4),
                );
                if header.issued > peer.resent {
                    peer.last_vote_time = Some(sample);
                    peer.delays.extend(peer.delays.is_empty().then_some(sample));
                }
            }
            Reply::Rejected(Rejection::Early | Rejection::Fenced) => peer.mistimed = Some(now),
            Reply::Status(status) => {
                if let Some((_, sent)) = self.polls.iter().find(|(poll, _)| *poll == id) {
                    let then = wall.saturating_sub((now - sent) / 2);
                    peer.clock_offset = status.clock.checked_signed_diff(then).unwrap_or(i64::MAX);
                    (peer.round_trip, peer.status) = (Some(now - sent), Some(status.clone()));
                    peer.polled = *sent;
                    if let Some(vote_time) = peer.last_vote_time.take() {
                        peer.delays
                            .push_front(vote_time.saturating_sub(status.queue_ms));
                        peer.delays.truncate(DELAY_SAMPLES);
                    }
                }
            }
            _ => {}
        }
        true
    }

    /// The validators that say that they vote, nearest first.
    pub fn voting(&self, now: Millis) -> Vec<ValidatorId> {
        let mut voting: Vec<_> = self
            .up()
            .filter(|&id| self.peer(id).is_serving(now))
            .collect();
        voting.sort_by_key(|&id| self.peer(id).round_trip);
        voting
    }

    pub fn is_prompt(&self, validator: ValidatorId) -> bool {
        self.peer(validator)
            .round_trip
            .is_some_and(|round_trip| round_trip < PROMPT)
    }

    /// Those that vote and answer within a second.
    pub fn prompt(&self, now: Millis) -> Vec<ValidatorId> {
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
    pub fn relayed(&mut self, validator: ValidatorId) -> Option<&mut Option<Millis>> {
        self.peers
            .get_mut(usize::from(validator))
            .map(|peer| &mut peer.relayed)
    }

    pub fn relay_limit(&mut self, writer: ValidatorId) -> &mut RelayLimit {
        &mut self.peers[usize::from(writer)].relay_limit
    }

    /// How many transfers `f + 1` validators say that they have settled, so no liar can inflate it.
    pub fn settled(&self, network: &Network, now: Millis) -> Option<u64> {
        let reachable = self.peers.iter().filter(|peer| peer.is_reachable(now));
        let mut settled: Vec<_> = reachable
            .filter_map(|peer| Some(peer.status.as_ref()?.settled))
            .collect();
        settled.sort_unstable_by(|a, b| b.cmp(a));
        settled.get(network.faults()).copied()
    }

    pub fn views(&self, network: &Network, now: Millis) -> Vec<ValidatorView> {
        let front = self.settled(network, now).unwrap_or(0);
        let members = network
            .validators()
            .zip(&network.genesis().validators)
            .zip(&self.peers);
        let view = |((id, member), peer): ((_, &lantern_protocol::Member), &Peer)| ValidatorView {
            id,
            name: member.name.clone(),
            reachable: peer.is_reachable(now),
            voting: peer.is_serving(now) && peer.takes_batches(now, network.parameters().skew_ms),
            round_trip_ms: peer.round_trip,
            vote_ms: peer.vote_time,
            lag: peer
                .status
                .as_ref()
                .map(|status| front.saturating_sub(status.settled)),
            clock_offset_ms: peer.status.is_some().then_some(peer.clock_offset),
            status: peer.status.clone(),
        };
        members.map(view).collect()
    }

    fn peer(&self, validator: ValidatorId) -> &Peer {
        &self.peers[usize::from(validator)]
    }
}

impl Peer {
    fn is_serving(&self, now: Millis) -> bool {
        self.is_reachable(now)
            && self
                .status
                .as_ref()
                .is_some_and(|status| status.phase == Phase::Voting)
    }

    /// A validator whose clock is wrong says that it votes, and turns every batch down.
    fn takes_batches(&self, now: Millis, skew: Millis) -> bool {
        self.clock_offset > -(skew as i64)
            && self.mistimed.is_none_or(|at| now >= at + SILENT_AFTER)
    }

    fn is_reachable(&self, now: Millis) -> bool {
        !self.down && self.heard.is_some_and(|heard| now < heard + SILENT_AFTER)
    }
}
