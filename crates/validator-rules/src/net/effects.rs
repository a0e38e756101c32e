//! The effects that wait for the driver, and the messages that wait for the disk.
//!
//! A held message is a [`Pending`], so this module cannot let one out early even by mistake. It only keeps them in
//! order, asks for the syncs that will open them, and counts their memory.

use crate::{
    caller::{Return, Source},
    held_vote::HeldVote,
    interface::{Audience, Effect},
    replica::Replica,
    tuning::net::{MAX_HELD_BYTES, MAX_HELD_MESSAGES},
};
use lantern_protocol::{
    Protocol, ValidatorId, encode,
    wire::{RelayPayload, RelayedMessage, Reply, ReplyFrame, Request, RequestFrame},
};
use lantern_safety::{LogIndex, Pending};
use std::collections::VecDeque;

/// Something to hand to the driver. Copies for relays are made and signed only as it leaves.
#[derive(Debug)]
pub(super) enum Outgoing {
    Reply(Return, Reply),
    /// With each peer that must also get it through a relay, and that relay.
    Request(Audience, RequestFrame, Vec<(ValidatorId, Return)>),
    /// The oldest of [`EffectQueue::votes`], unless the driver has taken it. It counts against the limits either way.
    Vote,
    Other(Effect),
}

/// What a held message counts for against the limits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Size {
    pub messages: usize,
    pub bytes: usize,
}

#[derive(Debug)]
struct Held {
    pending: Pending<Outgoing>,
    size: Size,
    is_message: bool,
}

#[derive(Debug)]
pub(super) struct EffectQueue {
    /// Each with the end of the log when it became ready. The driver gets the records before that first.
    ready: VecDeque<(LogIndex, Effect)>,
    held: VecDeque<Held>,
    held_size: Size,
    votes: VecDeque<HeldVote>,
    /// A sync has been asked for up to here.
    syncing: LogIndex,
    /// Whether a round of the anchor is to begin, once the driver has taken all else.
    wants_round: bool,
}

impl EffectQueue {
    pub fn new(synced: LogIndex) -> Self {
        Self {
            ready: VecDeque::new(),
            held: VecDeque::new(),
            held_size: Size::default(),
            votes: VecDeque::new(),
            syncing: synced,
            wants_round: false,
        }
    }

    /// Whether so much waits for the disk that requests from `source` must be dropped. Unauthenticated callers' go
    /// first, and then validators', so neither can use a slow sync to shut out listed gateways.
    pub fn is_full_for(&self, source: Source) -> bool {
        let fraction = match source {
            Source::Gateway(_) => 1,
            Source::Validator(_) => 2,
            Source::Stranger(_) => 4,
        };
        self.held_size.messages >= MAX_HELD_MESSAGES / fraction
            || self.held_size.bytes >= MAX_HELD_BYTES / fraction
    }

    /// Sends `pending` as soon as the log lets it be opened.
    pub fn send_when_durable(&mut self, replica: &Replica, pending: Pending<Outgoing>, size: Size) {
        self.hold(replica, pending, size, true);
    }

    /// The same, for an effect that is no message.
    pub fn hold_effect(&mut self, replica: &Replica, effect: Pending<Effect>, size: Size) {
        self.hold(replica, effect.map(Outgoing::Other), size, false);
    }

    fn hold(
        &mut self,
        replica: &Replica,
        pending: Pending<Outgoing>,
        size: Size,
        is_message: bool,
    ) {
        match replica.safety().wal().release(pending) {
            Ok(outgoing) => self.send(replica, outgoing),
            Err(pending) => {
                self.held.push_back(Held {
                    pending,
                    size,
                    is_message,
                });
                self.held_size.messages += size.messages;
                self.held_size.bytes += size.bytes;
                self.request_sync(replica);
                self.request_round(replica);
            }
        }
    }

    /// The same, for a vote that has just been made.
    pub fn hold_vote(&mut self, replica: &Replica, vote: HeldVote, size: Size) {
        self.votes.push_back(vote);
        self.send_when_durable(replica, replica.safety().wal().hold(Outgoing::Vote), size);
    }

    /// Drops every message that waits for the disk. Jobs and reloads stay.
    pub fn drop_messages(&mut self) {
        self.votes.clear();
        let size = &mut self.held_size;
        self.held.retain(|held| {
            if held.is_message {
                size.messages -= held.size.messages;
                size.bytes -= held.size.bytes;
            }
            !held.is_message
        });
    }

    pub fn take_vote(&mut self) -> Option<HeldVote> {
        self.votes.pop_front()
    }

    /// Sends the held messages that a sync has opened.
    pub fn release_durable(&mut self, replica: &Replica) {
        let wal = replica.safety().wal();
        while let Some(Held { pending, size, .. }) =
            self.held.pop_front_if(|held| wal.is_durable(&held.pending))
        {
            self.held_size.messages -= size.messages;
            self.held_size.bytes -= size.bytes;
            self.send(replica, wal.release(pending).expect("it is durable"));
        }
    }

    pub fn send(&mut self, replica: &Replica, outgoing: Outgoing) {
        match outgoing {
            Outgoing::Reply(to, reply) => {
                let reply = match to.relayed {
                    None => reply,
                    Some((author, id)) => relayed(
                        replica,
                        author,
                        encode(&RelayPayload::Reply(ReplyFrame { id, reply })),
                    ),
                };
                self.answer(replica, to, reply);
            }
            Outgoing::Request(audience, ask, relays) => {
                if !relays.is_empty() {
                    let payload = encode(&match is_relayed_as_joining(replica, &ask.request) {
                        true => RelayPayload::Joining(ask.clone()),
                        false => RelayPayload::Request(ask.clone()),
                    });
                    for copies in relays.chunk_by(|(a, _), (b, _)| a == b) {
                        let (peer, _) = copies[0];
                        let relayed = relayed(replica, peer, payload.clone());
                        for &(_, relay) in copies {
                            self.answer(replica, relay, relayed.clone());
                        }
                    }
                }
                self.push(replica, Effect::Request(audience, ask));
            }
            Outgoing::Vote => {
                let synced = replica.safety().wal().synced().0;
                if let Some(vote) = self.votes.pop_front_if(|vote| vote.is_covered_by(synced)) {
                    let (connection, answer) = vote.sign(synced);
                    self.push(replica, Effect::Reply(connection, answer));
                }
            }
            Outgoing::Other(effect) => self.push(replica, effect),
        }
    }

    fn answer(&mut self, replica: &Replica, to: Return, reply: Reply) {
        self.push(
            replica,
            Effect::Reply(to.connection, ReplyFrame { id: to.id, reply }),
        );
    }

    pub fn push(&mut self, replica: &Replica, effect: Effect) {
        self.ready.push_back((replica.safety().wal().end(), effect));
    }

    pub fn request_sync(&mut self, replica: &Replica) {
        let end = replica.safety().wal().end();
        if self.syncing < end {
            self.syncing = end;
            match replica.safety().wal().is_anchored() {
                true => self.wants_round = true,
                false => self.push(replica, Effect::Sync),
            }
        }
    }

    /// Asks for a round of the anchor, if there is one, even if nothing has been logged since the last.
    pub fn request_round(&mut self, replica: &Replica) {
        self.wants_round = replica.safety().wal().is_anchored();
    }

    /// The next record or other effect, in the order that they were made.
    pub fn poll(&mut self, replica: &mut Replica) -> Option<Effect> {
        let taken = replica.safety().wal().taken();
        match self.ready.pop_front_if(|(log_end, _)| *log_end <= taken) {
            Some((_, effect)) => Some(effect),
            None => replica.take_record().map(Effect::Append).or_else(|| {
                std::mem::take(&mut self.wants_round).then(|| Effect::Anchor(replica.begin_round()))
            }),
        }
    }
}

/// Whether 0.3.0 takes `request` only as a [`RelayPayload::Joining`].
fn is_relayed_as_joining(replica: &Replica, request: &Request) -> bool {
    replica.network().genesis().protocol() < Protocol::THAWS
        && matches!(request, Request::Follow { .. })
}

/// Asks a relay to pass `payload` on `to` a peer.
fn relayed(replica: &Replica, to: ValidatorId, payload: Vec<u8>) -> Reply {
    let (safety, generation) = (replica.safety(), replica.safety().generation());
    Reply::Relayed(safety.sign_relayed(RelayedMessage {
        to,
        generation,
        payload,
    }))
}
