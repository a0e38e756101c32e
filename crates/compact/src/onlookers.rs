//! Onlookers: validators that have long given no useful vote. Their copy of a batch is held back until it is certified,
//! and is then delivered without its signatures, in about a third of the bytes. So they stay current.
//!
//! A useful vote counts however late it is, so a slow or a far validator is no onlooker. A liar that acts as one of those
//! cannot be told from it, and costs as much.
//!
//! Onlookers are still asked for their votes on a few batches, and one useful vote ends their state. So does a batch whose
//! quorum is late without them. To the rules, an onlooker merely has a slow link.

use lantern_protocol::{Header, Millis, Network, SignedBatch, ValidatorId, wire::Reply};
use std::collections::VecDeque;

/// How long a validator may be asked in vain. That is longer than a disk stalls.
const PATIENCE: Millis = 5_000;

/// Onlookers are asked to vote on one batch in this many. A vote is useful if it refuses no more than one run in as many.
const PARTS: usize = 8;

/// A batch with fewer runs saves too little, and says too little of its voters.
const FEWEST_RUNS: usize = 32;

/// Votes count on so many of the latest batches, which is for longer than a round lasts.
const JUDGED: usize = 1_024;

/// A batch that some have not been sent.
pub struct Held {
    pub id: u64,
    pub signed: SignedBatch,
    pub from: Vec<ValidatorId>,
    until: Millis,
}

struct Judged {
    id: u64,
    header: Header,
    runs: usize,
    /// When it was sent, until it is certified.
    sent: Option<Millis>,
}

pub struct Onlookers {
    quorum: usize,
    /// Since when each validator has been asked in vain.
    useless_since: Vec<Option<Millis>>,
    judged: VecDeque<Judged>,
    held: VecDeque<Held>,
    batches: usize,
    /// About the longest that a batch has lately waited for its certificate.
    usual: Millis,
}

impl Onlookers {
    pub fn new(network: &Network) -> Self {
        Self {
            quorum: network.quorum(),
            useless_since: vec![None; network.size()],
            judged: VecDeque::new(),
            held: VecDeque::new(),
            batches: 0,
            usual: 0,
        }
    }

    /// Takes the onlookers out of those that a new batch goes `to`.
    pub fn hold(&mut self, now: Millis, id: u64, signed: &SignedBatch, to: &mut Vec<ValidatorId>) {
        let (header, runs, sent) = (
            signed.batch.header(),
            signed.batch.runs().count(),
            Some(now),
        );
        if runs < FEWEST_RUNS {
            return;
        }
        self.judged.push_front(Judged {
            id,
            header,
            runs,
            sent,
        });
        self.judged.truncate(JUDGED);
        self.batches += 1;

        let (from, voters): (Vec<_>, Vec<_>) = to.iter().partition(|&&validator| {
            now >= *self.useless_since[usize::from(validator)].get_or_insert(now) + PATIENCE
        });
        if !from.is_empty() && voters.len() >= self.quorum && !self.batches.is_multiple_of(PARTS) {
            let (signed, until) = (signed.clone(), now + self.usual * 3 / 2);
            self.held.push_back(Held {
                id,
                signed,
                from,
                until,
            });
            *to = voters;
        }
    }

    /// Notes a reply to the request with this `id`. One that was too far behind to vote says that it has settled the batch.
    pub fn hear(&mut self, from: ValidatorId, id: u64, reply: &Reply) {
        let refused = match reply {
            Reply::Vote { vote, .. } => vote.shortfalls.len(),
            Reply::Delivered(_) => 0,
            _ => return,
        };
        let at = self.judged.binary_search_by(|batch| id.cmp(&batch.id));
        if at.is_ok_and(|at| refused * PARTS <= self.judged[at].runs) {
            self.forgive(from);
        }
    }

    /// Those from whom the batch with this `id` is held back.
    pub fn of(&self, id: u64) -> &[ValidatorId] {
        (self.held.iter().find(|held| held.id == id)).map_or(&[], |held| &held.from)
    }

    pub fn forgive(&mut self, validator: ValidatorId) {
        self.useless_since[usize::from(validator)] = None;
    }

    /// Notes a certificate, and returns its batch if that is held.
    pub fn certified(&mut self, now: Millis, header: &Header) -> Option<Held> {
        let batch = self
            .judged
            .iter_mut()
            .find(|batch| batch.header == *header)?;
        let took = now - batch.sent.take()?;
        self.usual = took.max(self.usual - self.usual / 32);
        let at = self.held.iter().position(|held| held.id == batch.id)?;
        self.held.remove(at)
    }

    /// Every batch that is held, if the first is late. All are then asked for their votes again.
    pub fn release(&mut self, now: Millis) -> VecDeque<Held> {
        if self.held.front().is_none_or(|first| now < first.until) {
            return VecDeque::new();
        }
        self.useless_since.fill(None);
        std::mem::take(&mut self.held)
    }
}
