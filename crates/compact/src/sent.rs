//! The batches that a gateway has lately sent, and finding which of their transfers a new one repeats.

use crate::{batches::between, window::Window};
use ahash::RandomState;
use lantern_protocol::{Signature, SignedBatch, ValidatorId, Vote, shorthand::Repeat};
use std::collections::{HashMap, hash_map::Entry};

pub struct SentBatch {
    /// Its request's id.
    pub id: u64,
    pub signed: SignedBatch,
    /// Who was sent it with names, repeats or no lineup, and has not been sent it again.
    pub trusted: Vec<ValidatorId>,
    /// Its first vouch, and who was sent that.
    pub vouch: Option<(Vec<Vote>, Vec<ValidatorId>)>,
}

pub struct Sent {
    pub window: Window<SentBatch>,
    /// The next batch's serial number.
    pub serial: u64,
    /// By a hash of its signature, the batch and the leaf in which each transfer was written out.
    written: HashMap<u64, (u64, usize), RandomState>,
}

impl Sent {
    pub fn new(hasher: RandomState) -> Self {
        Self {
            window: Window::default(),
            serial: 0,
            written: HashMap::with_hasher(hasher),
        }
    }

    /// Adds the next batch, and returns what it repeats.
    pub fn push(&mut self, id: u64, signed: &SignedBatch) -> Vec<Repeat> {
        let repeats = self.repeats(signed);
        let leaves = signed.signatures.len();
        for leaf in between(&repeats, leaves).flatten() {
            let key = key(self.written.hasher(), &signed.signatures[leaf]);
            self.written.insert(key, (self.serial, leaf));
        }

        let batch = SentBatch {
            id,
            signed: signed.clone(),
            trusted: Vec::new(),
            vouch: None,
        };
        (self.window).push(self.serial, leaves, batch, |serial, forgotten| {
            for signature in forgotten.signed.signatures.iter() {
                let key = key(self.written.hasher(), signature);
                if let Entry::Occupied(entry) = self.written.entry(key)
                    && entry.get().0 == serial
                {
                    entry.remove();
                }
            }
        });
        self.serial += 1;
        repeats
    }

    fn repeats(&self, signed: &SignedBatch) -> Vec<Repeat> {
        let mut repeats: Vec<Repeat> = Vec::new();
        for run in signed.batch.runs() {
            for leaf in run.clone() {
                let Some((back, source)) = self.find(signed, leaf) else {
                    continue;
                };
                let extends = |last: &&mut Repeat| {
                    let next = (last.leaf + last.count, last.back, last.source + last.count);
                    leaf > run.start && next == (leaf, back, source)
                };
                match repeats.last_mut().filter(extends) {
                    Some(last) => last.count += 1,
                    None => repeats.push(Repeat {
                        leaf,
                        count: 1,
                        back,
                        source,
                    }),
                }
            }
        }
        repeats
    }

    /// How many batches ago the transfer at `leaf` was written out, and at which leaf.
    fn find(&self, signed: &SignedBatch, leaf: usize) -> Option<(u64, usize)> {
        let key = key(self.written.hasher(), &signed.signatures[leaf]);
        let &(serial, source) = self.written.get(&key)?;
        let is_same = self.window.get(serial)?.signed.get(source) == signed.get(leaf);
        is_same.then_some((self.serial - serial, source))
    }
}

fn key(hasher: &RandomState, signature: &Signature) -> u64 {
    hasher.hash_one(signature.0)
}
