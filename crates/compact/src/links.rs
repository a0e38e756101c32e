//! What each validator can be sent, by its own word. One that lies gets longer frames, or frames that it cannot read.
//!
//! It can also call prefixes crowded, and those are then sent whole to everyone, so that one encoding serves all. Among 40
//! million accounts, 33 liars can do that to one in twenty.

use ahash::RandomState;
use lantern_protocol::{Millis, ValidatorId, wire::Coverage};
use std::collections::{HashMap, hash_map::Entry};

/// How often a validator is asked, until it can name all that we know.
const ASK_EVERY: Millis = 1_000;
/// A long list takes time to count. So the next question waits a millisecond more for every so many crowded prefixes.
const CROWDED_PER_MILLI: usize = 8;

/// After a validator has failed to expand a batch, it gets neither names nor repeats for this long. So whatever the cause,
/// it costs few round trips, and a liar is seldom sent a batch twice.
const DISTRUST: Millis = 5_000;

#[derive(Clone, Default)]
struct Link {
    /// Whether its connection may take compact requests. It is sent them once it has told its coverage.
    may_ask: bool,
    coverage: Option<Coverage>,
    ask_at: Millis,
    is_asked: bool,
    /// It has been sent every batch from this serial number on, compact and on this connection.
    since: u64,
    distrusted_until: Millis,
}

pub struct Links {
    links: Vec<Link>,
    /// How often each prefix is called crowded.
    crowded: HashMap<u32, u32, RandomState>,
}

impl Links {
    pub fn new(validators: usize, hasher: RandomState) -> Self {
        Self {
            links: vec![Link::default(); validators],
            crowded: HashMap::with_hasher(hasher),
        }
    }

    /// Notes that a link has opened, or that it can take nothing compact.
    pub fn reset(&mut self, validator: ValidatorId, is_up: bool) {
        self.replace(validator, None);
        self.links[usize::from(validator)].may_ask = is_up;
    }

    /// Who must now be asked, because it is not known to cover the `checkpoint`.
    pub fn due(&mut self, now: Millis, checkpoint: u64) -> Vec<ValidatorId> {
        let mut due = Vec::new();
        for (validator, link) in (0..).zip(&mut self.links) {
            if link.may_ask && now >= link.ask_at && !link.covers(checkpoint) {
                link.ask_at = now + ASK_EVERY;
                link.is_asked = true;
                due.push(validator);
            }
        }
        due
    }

    /// Takes an answer, before the batch with this `serial` number.
    pub fn hear(&mut self, validator: ValidatorId, coverage: &Coverage, serial: u64) {
        let link = &mut self.links[usize::from(validator)];
        if !link.is_asked {
            return;
        }
        if link.coverage.is_none() {
            link.since = serial;
        }
        link.ask_at += (coverage.crowded.len() / CROWDED_PER_MILLI) as Millis;
        self.replace(validator, Some(coverage.clone()));
    }

    /// Notes that the batch with this `serial` number goes `to` these, in rising order, and to nobody else.
    pub fn send_batch(&mut self, serial: u64, to: &[ValidatorId]) {
        for (validator, link) in (0..).zip(&mut self.links) {
            if to.binary_search(&validator).is_err() {
                link.since = serial + 1;
            }
        }
    }

    /// Notes that `validator` could not expand a batch, before the one with this `serial` number.
    pub fn distrust(&mut self, now: Millis, validator: ValidatorId, serial: u64) {
        let link = &mut self.links[usize::from(validator)];
        (link.since, link.distrusted_until) = (serial, now + DISTRUST);
        link.coverage
            .iter_mut()
            .for_each(|told| told.checkpoint = None);
    }

    pub fn compact(&self) -> impl Iterator<Item = ValidatorId> {
        (0..self.links.len() as ValidatorId).filter(|&validator| self.is_compact(validator))
    }

    pub fn is_compact(&self, validator: ValidatorId) -> bool {
        self.links[usize::from(validator)].coverage.is_some()
    }

    /// Whether it can be sent the names of the accounts in that `checkpoint`.
    pub fn takes_names(&self, now: Millis, validator: ValidatorId, checkpoint: u64) -> bool {
        let link = &self.links[usize::from(validator)];
        now >= link.distrusted_until && link.covers(checkpoint)
    }

    /// Whether it should have the batch with this `serial` number, and every later one.
    pub fn has(&self, now: Millis, validator: ValidatorId, serial: u64) -> bool {
        let link = &self.links[usize::from(validator)];
        now >= link.distrusted_until && link.coverage.is_some() && link.since <= serial
    }

    pub fn is_crowded(&self, prefix: u32) -> bool {
        self.crowded.contains_key(&prefix)
    }

    fn replace(&mut self, validator: ValidatorId, coverage: Option<Coverage>) {
        for &prefix in coverage.iter().flat_map(|new| &new.crowded) {
            *self.crowded.entry(prefix).or_default() += 1;
        }
        let link = &mut self.links[usize::from(validator)];
        link.is_asked = false;
        let old = std::mem::replace(&mut link.coverage, coverage);
        for prefix in old.into_iter().flat_map(|old| old.crowded) {
            if let Entry::Occupied(mut count) = self.crowded.entry(prefix) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

impl Link {
    fn covers(&self, checkpoint: u64) -> bool {
        (self.coverage.as_ref()).is_some_and(|told| told.checkpoint >= Some(checkpoint))
    }
}
