//! The relayed requests for entries and blobs, which are short and can each draw megabytes.
//!
//! A limit on what each validator writes does not bound those answers, since honest validators write them. `f` liars could
//! have every other one send us all that it may, all at once. So all such requests share one rate. Each pays for a full
//! answer before it leaves, and gets back what its answer did not take.
//!
//! Whoever was served longest ago goes next. So each liar can go ahead of an honest validator only once. A turn is worth a
//! full answer: until an asker has drawn that much, it goes on without waiting, one request at a time.

use crate::{context::Context, tuning::relay::FETCHED_BYTES_PER_MILLI};
use lantern_core::{PROMPT, READ_LIFETIME, RateLimit};
use lantern_protocol::{
    Digest, Signed, ValidatorId, encode,
    wire::{MAX_FRAME, RelayedMessage, Reply, ReplyFrame, Request},
};
use lantern_safety::{Duration, Instant};
use std::collections::{BTreeMap, VecDeque, btree_map::Entry::Vacant};

/// A validator adds no entry to an answer beyond this.
const FULL_ANSWER: u64 = MAX_FRAME as u64 / 4;

/// After so long, an asker has turned to another peer.
const LAPSE: Duration = Duration(2 * PROMPT.0);

/// The first byte of a payload that is a reply.
const REPLY: u8 = 1;

#[derive(Default)]
struct Asker {
    /// When each request came, and its id. The asker's own limit bounds these.
    waiting: VecDeque<(Instant, u64, Signed<RelayedMessage>)>,
    /// The number of its last turn.
    turn: u64,
    /// The bytes that it may still draw on that turn.
    left: u64,
    /// Until when its last request out of turn may still be answered promptly.
    busy_until: Instant,
}

/// A request that has left.
struct Sent {
    at: Instant,
    /// Whether it took a turn, and so has paid for a full answer.
    has_paid: bool,
}

#[derive(Default)]
pub struct Fetches {
    askers: BTreeMap<ValidatorId, Asker>,
    turns: u64,
    /// By its asker, its addressee and its id.
    unanswered: BTreeMap<(ValidatorId, ValidatorId, u64), Sent>,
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

    /// If `relayed` answers such a request, settles what that costs.
    pub fn hear(&mut self, now: Instant, relayed: &Signed<RelayedMessage>) {
        let RelayedMessage { to, payload, .. } = &relayed.statement;
        let Some(id) = id_of_answer(payload) else {
            return;
        };
        let Some(sent) = self.unanswered.remove(&(*to, relayed.signer, id)) else {
            return;
        };

        // A fellow liar's answer can be of any length, and must not cost the others more turns.
        let length = FULL_ANSWER.min(payload.len() as u64);
        self.limit.charge(now, length);
        let asker = self.askers.entry(*to).or_default();
        if sent.has_paid {
            self.limit.refund(FULL_ANSWER);
            asker.left = FULL_ANSWER - length;
        } else {
            asker.left = asker.left.saturating_sub(length);
            asker.busy_until = now;
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        // What has not paid yet is charged however late its answer is.
        let kept = |sent: &Sent| if sent.has_paid { LAPSE } else { READ_LIFETIME };
        self.unanswered.retain(|_, sent| now < sent.at + kept(sent));
        for Asker { waiting, .. } in self.askers.values_mut() {
            while waiting.pop_front_if(|it| now >= it.0 + LAPSE).is_some() {}
        }
        self.send_due(context);
    }

    fn send_due(&mut self, context: &mut Context) {
        let now = context.now;
        while let Some(asker) = (self.askers.values_mut())
            .filter(|asker| !asker.waiting.is_empty())
            .filter(|asker| asker.may_go_on(now) || self.limit.allows(now, PROMPT))
            .min_by_key(|asker| asker.turn)
            && let Some((_, id, relayed)) = asker.waiting.pop_front()
        {
            let to = relayed.statement.to;
            // Of two requests with one id, only one answer would be charged.
            let Vacant(place) = self.unanswered.entry((relayed.signer, to, id)) else {
                continue;
            };
            let has_paid = !asker.may_go_on(now);
            if has_paid {
                self.turns += 1;
                asker.turn = self.turns;
                self.limit.charge(now, FULL_ANSWER);
            } else {
                asker.busy_until = now + LAPSE;
            }
            place.insert(Sent { at: now, has_paid });
            context.ask(vec![to], Request::Relayed(relayed));
        }
    }
}

impl Asker {
    fn may_go_on(&self, now: Instant) -> bool {
        self.left > 0 && now >= self.busy_until
    }
}

/// The id of the reply in `payload`, if that is entries or a blob. An asker can have any other sent under the same id.
fn id_of_answer(payload: &[u8]) -> Option<u64> {
    let (id, kind) = ReplyFrame::peek(payload.strip_prefix(&[REPLY])?)?;
    let kinds = [
        Reply::Entries(Vec::new()),
        Reply::SharedEntries(Vec::new()),
        Reply::Blob(Vec::new()),
    ];
    (kinds.iter().any(|reply| encode(reply)[0] == kind)).then_some(id)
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
