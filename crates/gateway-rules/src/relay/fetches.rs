//! The relayed requests for entries and blobs, which are short and can each draw megabytes.
//!
//! A limit on what each validator writes does not bound those answers, since honest validators write them. `f` liars could
//! have every other one send us all that it may, all at once. So all such requests share one rate. Each pays for a full
//! answer before it leaves, and gets back what its answer did not take.
//!
//! Whoever was served longest ago goes next. So each liar can go ahead of an honest validator only once.

use crate::{context::Context, tuning::relay::FETCHED_BYTES_PER_MILLI};
use lantern_core::{PROMPT, RateLimit};
use lantern_protocol::{
    Digest, Signed, ValidatorId, encode,
    wire::{MAX_FRAME, RelayedMessage, ReplyFrame, Request},
};
use lantern_safety::Instant;
use std::collections::{BTreeMap, VecDeque};

/// A validator adds no entry to an answer beyond this.
const FULL_ANSWER: u64 = MAX_FRAME as u64 / 4;

/// The first byte of a payload that is a reply.
const REPLY: u8 = 1;

#[derive(Default)]
struct Asker {
    /// When each request came, and its id. The asker's own limit bounds these.
    waiting: VecDeque<(Instant, u64, Signed<RelayedMessage>)>,
    /// The number of its last turn.
    turn: u64,
}

#[derive(Default)]
pub struct Fetches {
    askers: BTreeMap<ValidatorId, Asker>,
    turns: u64,
    /// When each request left, by its asker, its addressee and its id.
    unanswered: BTreeMap<(ValidatorId, ValidatorId, u64), Instant>,
    limit: RateLimit<FETCHED_BYTES_PER_MILLI>,
}

impl Fetches {
    pub fn is_busy(&self) -> bool {
        self.askers.values().any(|asker| !asker.waiting.is_empty())
    }

    /// Sends `relayed` on: in its turn if it is such a request, and otherwise at once.
    pub fn send(&mut self, context: &mut Context, relayed: Signed<RelayedMessage>) {
        let Some(id) = id_of_fetch(&relayed.statement.payload) else {
            context.ask(vec![relayed.statement.to], Request::Relayed(relayed));
            return;
        };
        let asker = self.askers.entry(relayed.signer).or_default();
        asker.waiting.push_back((context.now, id, relayed));
        self.send_due(context);
    }

    /// If `relayed` answers such a request, settles what that paid.
    pub fn hear(&mut self, now: Instant, relayed: &Signed<RelayedMessage>) {
        let RelayedMessage { to, payload, .. } = &relayed.statement;
        if let Some((&REPLY, frame)) = payload.split_first()
            && let Some((id, _)) = ReplyFrame::peek(frame)
            && self.unanswered.remove(&(*to, relayed.signer, id)).is_some()
        {
            // A fellow liar's answer can be of any length, and must not cost the others more turns.
            let length = FULL_ANSWER.min(payload.len() as u64);
            self.limit.charge(now, length);
            self.limit.refund(FULL_ANSWER);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        // By then its asker has turned to another peer.
        let has_lapsed = |at: Instant| context.now >= at + PROMPT * 2;
        self.unanswered.retain(|_, left| !has_lapsed(*left));
        for Asker { waiting, .. } in self.askers.values_mut() {
            while waiting.pop_front_if(|it| has_lapsed(it.0)).is_some() {}
        }
        self.send_due(context);
    }

    fn send_due(&mut self, context: &mut Context) {
        while self.limit.allows(context.now, PROMPT)
            && let Some(asker) = (self.askers.values_mut())
                .filter(|asker| !asker.waiting.is_empty())
                .min_by_key(|asker| asker.turn)
            && let Some((_, id, relayed)) = asker.waiting.pop_front()
        {
            self.turns += 1;
            asker.turn = self.turns;
            self.limit.charge(context.now, FULL_ANSWER);

            let to = relayed.statement.to;
            (self.unanswered).insert((relayed.signer, to, id), context.now);
            context.ask(vec![to], Request::Relayed(relayed));
        }
    }
}

/// The id of the request in `payload`, if that is for entries or a blob.
fn id_of_fetch(payload: &[u8]) -> Option<u64> {
    // To decode it would hash any batch that it holds.
    let (&kind, frame) = payload.split_first()?;
    let is_meant = |request| encode(&request).first() == frame.get(size_of::<u64>());
    let kinds = [Request::Fetch(Vec::new()), Request::Blob(Digest([0; _]))];
    (kind != REPLY && kinds.into_iter().any(is_meant))
        .then_some(u64::from_le_bytes(*frame.first_chunk()?))
}
