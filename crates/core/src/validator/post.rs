//! Addressing: answers go back the way that the ask came, and asks reach peers through a gateway when
//! the direct link is silent.
//!
//! P5 must hold for a sender that reaches a quorum whose members cannot reach each other. Letters are
//! signed in both directions, so their carrier can drop or repeat them, and nothing else. `relays` says who
//! carries them, and who pays.

use super::{Audience, Connection, Effect, Event, Source, Validator, relays::Relays};
use lantern_protocol::{
    Millis, Signed, ValidatorId, decode, encode,
    wire::{Answer, Ask, Letter, Mail, Reply, Request},
};
use std::cell::LazyCell;

/// A peer that has not answered for this long is taken to be out of reach.
const SILENCE: Millis = 1_500;
/// Batches go by letter only after this long. Signing them for every peer that is busy would feed an overload.
const CUT_OFF: Millis = 4_000;

/// The way back to whoever asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Return {
    pub connection: Connection,
    /// Whose connection that is.
    pub source: Source,
    pub id: u64,
    /// If the ask came in a letter: who wrote it, and the id that it had inside.
    pub letter: Option<(ValidatorId, u64)>,
}

impl Return {
    fn carrying(self, letter: Signed<Letter>) -> Effect {
        Effect::Answer(
            self.connection,
            Answer {
                id: self.id,
                reply: Reply::Letter(letter),
            },
        )
    }
}

#[derive(Debug)]
pub(super) struct Post {
    last_id: u64,
    /// When each peer last answered on its own link.
    heard: Vec<Millis>,
    pub relays: Relays,
}

impl Post {
    /// `first_id` is unpredictable, so no answer from an earlier life can be replayed into this one.
    pub fn new(peers: usize, first_id: u64) -> Self {
        Self {
            last_id: first_id,
            heard: vec![0; peers],
            relays: Relays::default(),
        }
    }

    pub fn new_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    pub fn hear(&mut self, peer: ValidatorId, now: Millis) {
        self.heard[usize::from(peer)] = now;
    }

    /// Gives every link time to come up.
    pub fn hear_all(&mut self, now: Millis) {
        self.heard.fill(now);
    }

    pub fn reaches(&self, peer: ValidatorId, now: Millis) -> bool {
        now < self.heard[usize::from(peer)] + SILENCE
    }
}

impl Validator {
    /// Answers, once the log is durable.
    pub(super) fn reply(&mut self, to: Return, reply: Reply) {
        if let Some(effect) = self.addressed(to, reply) {
            self.outbox.after_sync(effect);
        }
    }

    /// Answers with something drawn only from what is already durable.
    pub(super) fn reply_at_once(&mut self, to: Return, reply: Reply) {
        if let Some(effect) = self.addressed(to, reply) {
            self.outbox.at_once(effect);
        }
    }

    /// The effect that sends `reply`, unless it answers a letter whose author cannot pay for it.
    fn addressed(&mut self, to: Return, reply: Reply) -> Option<Effect> {
        let Some((author, id)) = to.letter else {
            return Some(Effect::Answer(to.connection, Answer { id: to.id, reply }));
        };

        let mail = encode(&Mail::Answer(Answer { id, reply }));
        let is_paid =
            self.post
                .relays
                .pay_for_answer(&self.network, to, author, &mail, self.now.steady);
        is_paid.then(|| to.carrying(self.sign(Letter { to: author, mail })))
    }

    /// Asks peers. Asking for their data reveals none of ours, so only the other requests wait for a sync.
    pub(super) fn ask(&mut self, audience: Audience, id: u64, request: Request) {
        let harmless = matches!(
            request,
            Request::Follow { .. } | Request::Fetch(_) | Request::Blob(_)
        );
        let silence = if matches!(request, Request::Vote(_) | Request::Finish(_)) {
            CUT_OFF
        } else {
            SILENCE
        };
        let ask = Ask { id, request };
        let (mut effects, mail) = (
            Vec::new(),
            LazyCell::new(|| encode(&Mail::Ask(ask.clone()))),
        );
        let peers = match audience {
            Audience::One(peer) => peer..peer + 1,
            Audience::All => self.network.validators(),
        };
        let is_silent = |&it: &ValidatorId| {
            it != self.me && self.heard_until() >= self.post.heard[usize::from(it)] + silence
        };
        // The postage may not last, and must not always go on the same dead peers.
        for peer in self.in_secret_order(peers.filter(is_silent)) {
            let mut letter = None;
            let now = self.now.steady;
            for carrier in self
                .post
                .relays
                .choose(peer, now, |postage| postage.pay(&self.network, &mail, now))
            {
                let letter = letter.get_or_insert_with(|| {
                    self.sign(Letter {
                        to: peer,
                        mail: mail.clone(),
                    })
                });
                effects.push(carrier.carrying(letter.clone()));
                self.outbox.count(Event::Relayed);
            }
        }
        effects.push(Effect::Ask(audience, ask));
        for effect in effects {
            if harmless {
                self.outbox.at_once(effect)
            } else {
                self.outbox.after_sync(effect)
            }
        }
    }

    /// Sends a request that gets no reply.
    pub(super) fn tell(&mut self, audience: Audience, request: Request) {
        self.ask(audience, 0, request);
    }

    /// Opens a letter, whose contents were verified with it.
    pub(super) fn on_letter(&mut self, carrier: Return, letter: Signed<Letter>) {
        let Signed {
            signer,
            statement: Letter { to, mail },
            ..
        } = letter;
        if to != self.me || signer == self.me {
            return;
        }
        match decode(&mail).expect("a verified letter decodes") {
            Mail::Ask(Ask {
                request: Request::Fetch(_) | Request::Blob(_),
                ..
            }) if !self
                .post
                .relays
                .may_answer(carrier, signer, self.now.steady) => {}
            Mail::Ask(Ask { id, request }) => self.on_ask(
                Return {
                    letter: Some((signer, id)),
                    ..carrier
                },
                Some(signer),
                request,
            ),
            Mail::Answer(answer) => {
                self.post.relays.prove(carrier.connection);
                self.on_answer(signer, answer);
            }
        }
    }
}
