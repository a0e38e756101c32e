//! Sweeps: a gateway fetches a certified state from the validators, one chunk at a time, to learn which accounts exist.
//!
//! A state takes 40 bytes an account, and most gateways are too quiet for that to pay. So a sweep spends only as many bytes
//! as whole addresses have already cost.
//!
//! Validators drop a state when they have the next, long before a large sweep ends. It then goes on in the newer state, at
//! the chunk with the same number. That begins no later than the old one did, so nothing is skipped.

use crate::known::Known;
use lantern_protocol::{
    Digest, Manifest, Millis, Network, State, ValidatorId, decode,
    wire::{Reply, Request},
};

/// A new sweep begins when accounts have grown by one part in this many. By then they cost about a byte a transfer.
const GROWTH_PARTS: u64 = 32;

/// How long an answer is waited for, and the time between looks at the newest checkpoint.
const PATIENCE: Millis = 10_000;

/// How long validators have to say that they can name a new state's accounts, before the first of those is learnt.
const NOTICE: Millis = 3_000;

/// The most bytes that can be saved up, so that a sweep after a long pause is no burst.
const MOST_CREDIT: i64 = 16 << 20;

pub struct Sweep {
    /// The newest state that has been seen. If it is stale, a validator has just failed to serve it.
    state: State,
    is_stale: bool,
    manifest: Option<Manifest>,
    /// The next chunk, if a sweep is under way.
    next: Option<usize>,
    /// How many accounts there were when the last sweep began.
    swept: u64,
    credit: i64,
    not_before: Millis,
    /// Who has been asked, and when.
    asked: Option<(ValidatorId, Millis)>,
    /// Validators get equal shares of time, so near ones serve the most, and Byzantine ones waste no more than a third.
    /// This is how far each has used its share, and how far the last to be asked had.
    used: Vec<Millis>,
    floor: Millis,
}

impl Sweep {
    pub fn new(network: &Network) -> Self {
        Self {
            state: network.genesis().state,
            is_stale: false,
            manifest: None,
            next: None,
            swept: 0,
            credit: 0,
            not_before: 0,
            asked: None,
            used: vec![0; network.size()],
            floor: 0,
        }
    }

    /// Notes that so many `accounts` are being learnt by other means.
    pub fn spare(&mut self, accounts: u64) {
        self.swept = accounts;
    }

    /// Notes `bytes` that knowing more accounts might have saved.
    pub fn earn(&mut self, bytes: usize) {
        self.credit = MOST_CREDIT.min(self.credit + bytes as i64);
    }

    /// How many transfers the state holds that is being swept.
    pub fn checkpoint(&self) -> Option<u64> {
        self.next.map(|_| self.state.transfers)
    }

    /// The next question, if it is due, and which of `validators` gets it.
    pub fn ask(
        &mut self,
        now: Millis,
        validators: impl Iterator<Item = ValidatorId>,
    ) -> Option<(ValidatorId, Request)> {
        if let Some((silent, _)) = self.asked.take_if(|(_, at)| now >= *at + PATIENCE) {
            self.used[usize::from(silent)] = self.floor + PATIENCE;
        }
        if self.asked.is_some() || self.credit <= 0 || now < self.not_before {
            return None;
        }

        let validator = validators.min_by_key(|&validator| self.used[usize::from(validator)])?;
        self.floor = self.floor.max(self.used[usize::from(validator)]);
        self.asked = Some((validator, now));
        let request = self.wanted().map_or(Request::Checkpoint, Request::Blob);
        Some((validator, request))
    }

    /// Takes the answer to the latest question.
    pub fn hear(&mut self, now: Millis, from: ValidatorId, reply: &Reply, known: &mut Known) {
        let Some((_, asked_at)) = self.asked.take_if(|(asked, _)| *asked == from) else {
            return;
        };
        let is_useful = match (self.wanted(), reply) {
            (None, Reply::Checkpoint(checkpoint)) => {
                self.take_state(now, checkpoint.as_ref().map(|held| held.claim.state))
            }
            (Some(name), Reply::Blob(blob)) => {
                self.is_stale = self.take_blob(&name, blob, known).is_none();
                !self.is_stale
            }
            _ => {
                self.is_stale = true;
                false
            }
        };
        let charge = if is_useful { now - asked_at } else { PATIENCE };
        self.used[usize::from(from)] = self.floor + charge + 1;
    }

    /// The blob that comes next, unless a checkpoint does.
    fn wanted(&self) -> Option<Digest> {
        let next = self.next.filter(|_| !self.is_stale)?;
        Some((self.manifest.as_ref()).map_or(self.state.manifest, |chunks| chunks[next]))
    }

    /// Returns whether `state` is news.
    fn take_state(&mut self, now: Millis, state: Option<State>) -> bool {
        let newer = state.filter(|state| state.transfers > self.state.transfers);
        if let Some(state) = newer {
            (self.state, self.manifest) = (state, None);
            self.not_before = now + NOTICE;
        }
        self.is_stale = false;

        if self.next.is_none() && self.state.accounts > self.swept + self.swept / GROWTH_PARTS {
            (self.next, self.swept) = (Some(0), self.state.accounts);
        } else if self.next.is_none() {
            self.not_before = now + PATIENCE;
        }
        newer.is_some()
    }

    fn take_blob(&mut self, name: &Digest, blob: &[u8], known: &mut Known) -> Option<()> {
        let mut next = self.next?;
        if self.manifest.is_some() {
            known.learn((known.fingerprinter).piece(self.state.transfers, name, blob)?);
            next += 1;
        } else if Digest::of(&[blob]) == *name {
            self.manifest = decode(blob).ok();
        }

        let chunks = self.manifest.as_ref()?.len();
        self.next = (next < chunks).then_some(next);
        self.credit -= blob.len() as i64;
        Some(())
    }
}
