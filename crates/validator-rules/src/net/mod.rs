//! Sending: replies, requests to peers, and jobs. Unless its method says `at_once`, each waits for the log to be synced.
//!
//! A reply goes back the way that its request came. A request reaches a peer through a gateway if the direct link is
//! silent, since P5 must hold for a sender that reaches a quorum whose members cannot reach each other. Such a relayed
//! message is a [`RelayedMessage`]. Relayed messages are signed in both directions, so a relay can drop or repeat them, and nothing else.

mod effects;
mod long_answers;
mod relays;
mod unanswered;

use super::{
    caller::{Return, Source},
    event::Event,
    held_vote::{HeldVote, LateVote, vote_reply},
    interface::{Audience, Effect},
    jobs::Job,
    replica::Replica,
    tuning::{SYNC_INTERVAL, anchor::TOUCH_INTERVAL, net::SILENCE},
};
use effects::{EffectQueue, Outgoing, Size};
use lantern_core::{LONGEST_WAIT, SILENT_AFTER};
use lantern_protocol::{
    Digest, Signed, ValidatorId, decode, encode,
    wire::{
        RelayPayload, RelayedMessage, Reply, ReplyFrame, Request, RequestError, RequestFrame,
        VoteRefusal,
    },
};
use lantern_safety::{Consent, Duration, Instant, Now, Pending};
pub(crate) use long_answers::LongAnswers;
use relays::Relays;
use std::{cell::LazyCell, collections::BTreeSet};
use unanswered::Unanswered;

/// What a [`RelayPayload`] takes beside its request or reply: a tag and an id.
const PAYLOAD_HEADER: usize = 9;

/// What a relayed message held.
pub(super) enum Relayed {
    Request(ValidatorId, Return, Request),
    Reply(ValidatorId, ReplyFrame),
}

#[derive(Debug)]
pub(super) struct Net {
    queue: EffectQueue,
    pauses: u64,
    synced_at: Instant,
    touched_at: Instant,
    /// When we first touched the anchor since it last confirmed a round.
    unconfirmed_since: Option<Instant>,
    last_id: u64,
    /// When each peer last answered on its own link.
    heard_at: Vec<Instant>,
    unanswered: Vec<Unanswered>,
    /// The answers that have arrived and wait in the driver's queue, by peer and id.
    unread: Vec<(ValidatorId, u64)>,
    /// The peers whose links are open, in rising order.
    linked: Vec<ValidatorId>,
    relays: Relays,
    long_answers: LongAnswers,
}

impl Net {
    /// `first_id` must be unpredictable, so that no answer to an earlier process can be replayed to this one.
    pub fn new(replica: &Replica, first_id: u64) -> Self {
        Self {
            queue: EffectQueue::new(replica.safety().wal().synced()),
            pauses: 0,
            synced_at: Instant::ZERO,
            touched_at: replica.now().steady,
            unconfirmed_since: None,
            last_id: first_id,
            // This gives every link time to come up.
            heard_at: vec![replica.now().steady; replica.network().size()],
            unanswered: vec![Unanswered::default(); replica.network().size()],
            unread: Vec::new(),
            linked: Vec::new(),
            relays: Relays::default(),
            long_answers: LongAnswers::default(),
        }
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self, replica: &mut Replica) -> Option<Effect> {
        match replica.take_event() {
            Some(event) => Some(Effect::Event(event)),
            None => self.queue.poll(replica),
        }
    }

    /// The replica has been told of a sync.
    pub fn on_synced(&mut self, replica: &Replica) {
        self.synced_at = replica.now().steady;
        self.queue.release_durable(replica);
    }

    pub fn tick(&mut self, replica: &Replica) {
        let now = replica.now().steady;
        self.long_answers.forget_idle(now);

        if now >= self.synced_at + SYNC_INTERVAL {
            self.synced_at = now;
            self.queue.request_sync(replica);
        }
        if now >= self.touched_at + TOUCH_INTERVAL {
            self.touched_at = now;
            self.unconfirmed_since.get_or_insert(now);
            self.queue.request_round(replica);
        }
    }

    pub fn on_anchored(&mut self, replica: &Replica) {
        self.unconfirmed_since = None;
        self.on_synced(replica);
    }

    pub fn is_anchor_silent(&self, replica: &Replica) -> bool {
        self.has_anchor_kept(SILENCE, replica)
    }

    /// Whether it has an anchor that has confirmed no round for this `silence`.
    pub fn has_anchor_kept(&self, silence: Duration, replica: &Replica) -> bool {
        let is_long_ago = |since| replica.now().steady >= since + silence;
        replica.safety().wal().is_anchored() && self.unconfirmed_since.is_some_and(is_long_ago)
    }

    /// Asks for a round of the anchor, if there is one.
    pub fn request_round(&mut self, replica: &Replica) {
        self.queue.request_round(replica)
    }

    /// If there is an anchor: something that opens once that has confirmed, after now, that no other process has taken over.
    pub fn await_round(&mut self, replica: &Replica) -> Option<Pending<()>> {
        self.queue.request_round(replica);
        let wal = replica.safety().wal();
        wal.is_anchored().then(|| wal.hold(()))
    }

    /// Whether so much waits for the disk that requests from `source` must be dropped.
    pub fn is_full_for(&self, source: Source) -> bool {
        self.queue.is_full_for(source)
    }

    /// An id for a request, which its answer will carry.
    pub fn new_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    /// It may be a snapshot, whose original went on to use the next ids. A relay could have kept the answers to those.
    pub fn renew_ids(&mut self, replica: &Replica) {
        let seed = (self.last_id, replica.now().steady.0, replica.own_clock().0);
        let Digest(hash) = Digest::of(&[b"ids", &encode(&seed)]);
        self.last_id = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    }

    /// `peer` has answered the request with this `id` on its own link.
    pub fn on_heard(&mut self, peer: ValidatorId, id: u64, now: Instant) {
        self.heard_at[usize::from(peer)] = now;
        self.unanswered[usize::from(peer)].on_answer(id, now);
    }

    pub fn heard_at(&self, peer: ValidatorId) -> Instant {
        self.heard_at[usize::from(peer)]
    }

    pub fn set_unread(&mut self, answers: Vec<(ValidatorId, u64)>) {
        self.unread = answers;
    }

    pub fn set_linked(&mut self, peers: Vec<ValidatorId>) {
        self.linked = peers;
    }

    /// Whether the link to `peer` is open. What is sent on it is then seldom lost.
    pub fn is_linked(&self, peer: ValidatorId) -> bool {
        self.linked.binary_search(&peer).is_ok()
    }

    /// Whether `peer`'s answer to the request with this `id` has arrived, and waits for us.
    pub fn is_unread(&self, peer: ValidatorId, id: u64) -> bool {
        self.unread.contains(&(peer, id))
    }

    /// Whether the answers of over `f` peers wait in our own queue, so that an honest one's does.
    pub fn is_backed_up(&self, replica: &Replica) -> bool {
        let peers: BTreeSet<_> = self.unread.iter().map(|&(peer, _)| peer).collect();
        peers.len() > replica.network().faults()
    }

    /// Whether `peer` has lately answered on its own link.
    pub fn reaches(&self, peer: ValidatorId, now: Instant) -> bool {
        !self.has_kept(SILENCE, peer, now)
    }

    /// Whether `peer` has kept this `silence`. It has not if an answer of its waits for us, and it gets longer while its
    /// link is open.
    fn has_kept(&self, silence: Duration, peer: ValidatorId, now: Instant) -> bool {
        let silence = if self.is_linked(peer) {
            LONGEST_WAIT
        } else {
            silence
        };
        now >= self.heard_at[usize::from(peer)] + silence && !self.has_unread(peer)
    }

    pub fn has_unread(&self, peer: ValidatorId) -> bool {
        self.unread.iter().any(|&(from, _)| from == peer)
    }

    /// Charges `source` for an answer with so many signed transfers, unless it has had too many.
    pub fn charge_for_answer(
        &mut self,
        replica: &Replica,
        source: Source,
        transfers: usize,
    ) -> Result<(), RequestError> {
        self.long_answers
            .charge(replica.now().steady, source, transfers)
    }

    /// Replies, once all that is now in the log is durable.
    pub fn reply(&mut self, replica: &Replica, to: Return, reply: Reply) {
        self.reply_pending(replica, to, replica.safety().wal().hold(reply));
    }

    /// Replies with something that was signed, once it can be opened.
    pub fn reply_pending(&mut self, replica: &Replica, to: Return, reply: Pending<Reply>) {
        let bytes = PAYLOAD_HEADER + reply.encoded_len();
        if self.pay_if_relayed(replica, to, || bytes) {
            let outgoing = reply.map_with(to, |reply, to| Outgoing::Reply(to, reply));
            self.queue
                .send_when_durable(replica, outgoing, Size { messages: 1, bytes });
        }
    }

    /// Replies with a vote, once it can be opened. Payments wait for a gateway's, so the driver may [take](Self::take_vote) that.
    pub fn reply_with_vote(
        &mut self,
        replica: &Replica,
        to: Return,
        consent: Pending<Consent>,
        refusals: Vec<VoteRefusal>,
    ) {
        let is_gateways = matches!(to.source, Source::Gateway(_)) && to.relayed.is_none();
        if !is_gateways || replica.safety().wal().is_anchored() {
            return self.reply_pending(replica, to, consent.map_with(refusals, vote_reply));
        }
        let bytes = size_of::<HeldVote>() + payload_bytes(&refusals);
        let vote = HeldVote {
            connection: to.connection,
            id: to.id,
            consent,
            refusals,
            made_at: Now {
                wall: replica.own_clock(),
                ..replica.now()
            },
            pauses: self.pauses,
        };
        (self.queue).hold_vote(replica, vote, Size { messages: 1, bytes });
    }

    pub fn take_vote(&mut self) -> Option<HeldVote> {
        self.queue.take_vote()
    }

    pub fn on_late_vote(&mut self, replica: &Replica, late: LateVote) {
        if late.vote.pauses == self.pauses {
            let (connection, answer) = late.vote.sign(late.synced);
            self.queue.push(replica, Effect::Reply(connection, answer));
        }
    }

    /// No message that is held may ever leave, nor any vote that the driver has taken.
    pub fn on_pause(&mut self) {
        self.pauses += 1;
        self.queue.drop_messages();
    }

    /// Replies with something that is drawn only from what is already durable.
    pub fn reply_at_once(&mut self, replica: &Replica, to: Return, reply: Reply) {
        if self.pay_if_relayed(replica, to, || payload_bytes(&reply)) {
            self.queue.send(replica, Outgoing::Reply(to, reply));
        }
    }

    /// Whether a reply may be sent. One that answers a relayed message is charged to that relayed message's author.
    fn pay_if_relayed(
        &mut self,
        replica: &Replica,
        to: Return,
        bytes: impl FnOnce() -> usize,
    ) -> bool {
        to.relayed.is_none_or(|(author, _)| {
            let now = replica.now().steady;
            self.relays
                .pay_for_answer(replica.network(), to, author, bytes(), now)
        })
    }

    /// Asks a peer for its data. That reveals none of ours, so it need not wait for a sync.
    pub fn ask_at_once(&mut self, replica: &Replica, peer: ValidatorId, id: u64, request: Request) {
        let mut seems_lost = false;
        if let Request::Fetch(ids) = &request {
            let (now, unanswered) = (
                replica.now().steady,
                &mut self.unanswered[usize::from(peer)],
            );
            seems_lost = unanswered.on_fetch(id, ids.len(), now, replica.heard_until())
                && !self.has_unread(peer);
        }
        let audience = Audience::One(peer);
        let relays = self.choose_relays(
            replica,
            audience,
            SILENCE,
            seems_lost,
            &LazyCell::new(|| payload_bytes(&request)),
        );
        self.queue.send(
            replica,
            Outgoing::Request(audience, RequestFrame { id, request }, relays),
        );
    }

    /// Asks peers, once all that is now in the log is durable.
    pub fn ask(&mut self, replica: &Replica, audience: Audience, id: u64, request: Request) {
        let silence = match request {
            Request::Vote(_) | Request::Finish(_) => SILENT_AFTER,
            _ => SILENCE,
        };
        self.ask_pending(
            replica,
            audience,
            id,
            replica.safety().wal().hold(request),
            silence,
        );
    }

    /// As [`Self::ask`], for a request whose replies, if any, need no id.
    pub fn tell(&mut self, replica: &Replica, audience: Audience, request: Request) {
        self.ask(replica, audience, 0, request);
    }

    /// Tells every peer something that was signed, once it can be opened.
    pub fn broadcast_pending(&mut self, replica: &Replica, request: Pending<Request>) {
        self.tell_pending(replica, Audience::All, request);
    }

    /// The same, for some `audience`.
    pub fn tell_pending(
        &mut self,
        replica: &Replica,
        audience: Audience,
        request: Pending<Request>,
    ) {
        self.ask_pending(replica, audience, 0, request, SILENCE);
    }

    fn ask_pending(
        &mut self,
        replica: &Replica,
        audience: Audience,
        id: u64,
        request: Pending<Request>,
        silence: Duration,
    ) {
        let bytes = LazyCell::new(|| PAYLOAD_HEADER + request.encoded_len());
        let relays = self.choose_relays(replica, audience, silence, false, &bytes);
        let size = Size {
            messages: 1 + relays.len(),
            bytes: relays.iter().map(|_| *bytes).sum(),
        };

        let outgoing =
            request.map_with((audience, id, relays), |request, (audience, id, relays)| {
                Outgoing::Request(audience, RequestFrame { id, request }, relays)
            });
        self.queue.send_when_durable(replica, outgoing, size);
    }

    /// Chooses and pays relays for a request of so many `bytes`, for each of `audience` that has kept this `silence`.
    /// A fetch is also relayed if it `seems_lost` already.
    fn choose_relays(
        &mut self,
        replica: &Replica,
        audience: Audience,
        silence: Duration,
        seems_lost: bool,
        bytes: &LazyCell<usize, impl FnOnce() -> usize>,
    ) -> Vec<(ValidatorId, Return)> {
        let now = replica.now().steady;
        let peers = match audience {
            Audience::One(peer) => peer..peer + 1,
            Audience::All => replica.network().validators(),
        };
        let silent = peers.filter(|&peer| {
            let until = replica.heard_until();
            peer != replica.me() && (self.has_kept(silence, peer, until) || seems_lost)
        });

        // The relays' rate limits may not cover every peer, and must not always be spent on the same dead ones.
        let mut chosen = Vec::new();
        for peer in replica.shuffle(silent) {
            for relay in self.relays.choose(peer, now, |limit| {
                limit.pay(replica.network(), **bytes, now)
            }) {
                chosen.push((peer, relay));
                self.queue.push(replica, Effect::Event(Event::Relayed));
            }
        }
        chosen
    }

    /// Takes an offer, from whoever `way` leads to, to relay to the validators that it `reaches`.
    pub fn on_relay_offer(&mut self, way: Return, reaches: Vec<ValidatorId>, now: Instant) {
        self.relays.offer(way, reaches, now);
    }

    /// Opens a relayed message that came from a `relay`. Its contents were verified with it.
    pub fn open_relayed(
        &mut self,
        replica: &Replica,
        relay: Return,
        relayed: Signed<RelayedMessage>,
    ) -> Option<Relayed> {
        let author = relayed.signer;
        let is_seated = (replica.safety()).holds_seat(author, relayed.statement.generation);
        if relayed.statement.to != replica.me() || author == replica.me() || !is_seated {
            return None;
        }

        match decode(&relayed.statement.payload).expect("a verified relayed message decodes") {
            RelayPayload::Request(RequestFrame { id, request })
            | RelayPayload::Joining(RequestFrame { id, request }) => {
                // An answer that could not be paid for is not worth reading from the disk.
                let reads_disk = matches!(
                    request,
                    Request::Fetch(_) | Request::Blob(_) | Request::Export(_)
                );
                if reads_disk && !self.relays.may_answer(relay, author, replica.now().steady) {
                    return None;
                }
                let to = Return {
                    relayed: Some((author, id)),
                    ..relay
                };
                Some(Relayed::Request(author, to, request))
            }
            RelayPayload::Reply(answer) => {
                self.relays.prove(relay.connection);
                Some(Relayed::Reply(author, answer))
            }
        }
    }

    /// Starts a job, once the records that it may read or rely on are durable.
    pub fn start_job(&mut self, replica: &Replica, job: Job) {
        let bytes = job.lookup_bytes();
        self.hold_effect(
            replica,
            replica.safety().wal().hold(Effect::Job(job)),
            bytes,
        );
    }

    /// Starts a job that holds something signed, once that can be opened and all that is now in the log is durable.
    pub fn start_pending_job(&mut self, replica: &Replica, job: Pending<Job>) {
        let job = replica.safety().wal().hold_longer(job);
        self.hold_effect(replica, job.map(Effect::Job), 0);
    }

    /// Starts a job that does not rely on the log.
    pub fn start_job_at_once(&mut self, replica: &Replica, job: Job) {
        self.queue.push(replica, Effect::Job(job));
    }

    /// Has the driver rebuild this validator from its disk, once the log is durable.
    pub fn reload(&mut self, replica: &Replica) {
        self.hold_effect(
            replica,
            replica
                .safety()
                .wal()
                .hold(Effect::Reload { resumes: true }),
            0,
        );
    }

    /// Has the driver start it again from its disk. Nothing that is held ever leaves.
    pub fn reload_at_once(&mut self, replica: &Replica) {
        self.queue.push(replica, Effect::Reload { resumes: false });
    }

    /// The same, but the next one [resumes](crate::Validator::resume).
    pub fn reload_and_resume_at_once(&mut self, replica: &Replica) {
        self.queue.push(replica, Effect::Reload { resumes: true });
    }

    fn hold_effect(&mut self, replica: &Replica, effect: Pending<Effect>, bytes: usize) {
        let size = Size { messages: 1, bytes };
        self.queue.hold_effect(replica, effect, size);
    }
}

/// How many bytes a request or a reply takes inside a relayed message.
fn payload_bytes(message: &impl borsh::BorshSerialize) -> usize {
    PAYLOAD_HEADER + borsh::object_length(message).expect("counting cannot fail")
}
