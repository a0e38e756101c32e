//! Which slots the indexer holds, and which it should.
//!
//! At most one transfer is ever certified for a slot, so this set is all that it takes to store each transfer once. A
//! sender's sequences have no gaps, so the set is about one number for each sender. And a checkpoint gives each
//! sender's next sequence, so comparing the two names every missing transfer exactly.
//!
//! It is cut into parts by address. Each is saved by itself, so that saving 40 million senders never stops the intake.

use ahash::RandomState;
use lantern_protocol::{Address, Invalid, Slot, decode, encode, history::Hole};
use std::collections::{BTreeMap, HashMap};

/// With 40 million senders, a part is saved as 25 MB.
pub const PARTS: usize = 64;

/// The part that holds `sender`. Parts are in order of address.
pub fn part_of(sender: &Address) -> usize {
    usize::from(sender.0[0]) * PARTS / 256
}

#[derive(Clone, Copy, Default)]
struct Sender {
    /// Every sequence below this is held, and this one is not.
    next: u64,
    /// Every sequence below this is in a checkpoint.
    due: u64,
    /// The same, for the checkpoint that is being audited. A newer one may have been fetched in part before it.
    audited: u64,
}

/// The slots of the senders in one range of addresses.
pub struct Part {
    senders: HashMap<Address, Sender, RandomState>,
    /// The runs of slots that are held beyond a gap: the first of each, and the sequence after its last.
    islands: BTreeMap<Slot, u64>,
    missing: u64,
}

/// How a part is saved. What is due is left out, since the next audit learns it again.
type Saved = (Vec<(Address, u64)>, Vec<(Slot, u64)>);

impl Default for Part {
    fn default() -> Self {
        let [a, b, c, d] = rand::random();
        Self {
            senders: HashMap::with_hasher(RandomState::with_seeds(a, b, c, d)),
            islands: BTreeMap::new(),
            missing: 0,
        }
    }
}

impl Part {
    pub fn save(&self) -> Vec<u8> {
        let senders = self.senders.iter().filter(|(_, sender)| sender.next > 0);
        let saved: Saved = (
            senders
                .map(|(&address, sender)| (address, sender.next))
                .collect(),
            self.islands
                .iter()
                .map(|(&first, &end)| (first, end))
                .collect(),
        );
        encode(&saved)
    }

    pub fn load(bytes: &[u8]) -> Result<Self, Invalid> {
        let (senders, islands): Saved = decode(bytes)?;
        let mut part = Self::default();
        part.senders.reserve(senders.len());
        for (address, next) in senders {
            part.senders.insert(
                address,
                Sender {
                    next,
                    ..Sender::default()
                },
            );
        }
        part.islands.extend(islands);
        Ok(part)
    }

    /// Begins the audit of another checkpoint.
    pub fn begin_audit(&mut self) {
        self.senders
            .values_mut()
            .for_each(|sender| sender.audited = 0);
    }

    fn insert(&mut self, slot: Slot) -> bool {
        let sender = self.senders.entry(slot.sender).or_default();
        if slot.sequence < sender.next {
            return false;
        }

        // The slot may extend the island before it, and may join that to the island after it.
        let mut first = slot;
        if slot.sequence > sender.next {
            let start = Slot {
                sequence: 0,
                ..slot
            };
            match self.islands.range(start..=slot).next_back() {
                Some((_, &end)) if end > slot.sequence => return false,
                Some((&before, &end)) if end == slot.sequence => first = before,
                _ => {}
            }
        }

        let after = Slot {
            sequence: slot.sequence + 1,
            ..slot
        };
        let end = self.islands.remove(&after).unwrap_or(after.sequence);
        if slot.sequence == sender.next {
            sender.next = end;
        } else {
            self.islands.insert(first, end);
        }

        self.missing -= u64::from(slot.sequence < sender.due);
        true
    }

    fn expect(&mut self, address: Address, due: u64) {
        let sender = self.senders.entry(address).or_default();
        let from = sender.due.max(sender.next);
        sender.due = sender.due.max(due);
        sender.audited = due;

        let holes = self.holes_between(address, from, due);
        self.missing += holes.iter().map(|hole| hole.until - hole.from).sum::<u64>();
    }

    /// What `sender` lacks from a sequence that is at least its `next`, up to `until`.
    fn holes_between(&self, sender: Address, mut from: u64, until: u64) -> Vec<Hole> {
        let mut holes = Vec::new();
        if from >= until {
            return holes;
        }

        let slot = |sequence| Slot { sender, sequence };
        for (first, &end) in self.islands.range(slot(0)..slot(until)) {
            if from < first.sequence {
                let until = first.sequence;
                holes.push(Hole {
                    sender,
                    from,
                    until,
                });
            }
            from = from.max(end);
        }

        if from < until {
            holes.push(Hole {
                sender,
                from,
                until,
            });
        }
        holes
    }

    /// The holes of the first `most` senders that have any, `after` an address, in order of slot.
    pub fn holes(&self, after: Option<Address>, most: usize) -> Vec<Hole> {
        if self.missing == 0 {
            return Vec::new();
        }

        let is_listed = |&(&address, sender): &(&Address, &Sender)| {
            sender.next < sender.due && Some(address) > after
        };
        let mut lacking: Vec<_> = self.senders.iter().filter(is_listed).collect();
        if lacking.len() > most {
            lacking.select_nth_unstable_by_key(most, |&(address, _)| address);
            lacking.truncate(most);
        }
        lacking.sort_unstable_by_key(|&(address, _)| address);

        let holes = lacking
            .into_iter()
            .flat_map(|(&address, sender)| self.holes_between(address, sender.next, sender.due));
        holes.collect()
    }
}

/// The slots of all senders.
pub struct Ledger {
    pub parts: [Part; PARTS],
}

impl Default for Ledger {
    fn default() -> Self {
        Self {
            parts: std::array::from_fn(|_| Part::default()),
        }
    }
}

impl Ledger {
    /// Adds `slot`, and says whether it is new.
    pub fn insert(&mut self, slot: Slot) -> bool {
        self.parts[part_of(&slot.sender)].insert(slot)
    }

    /// Notes that the checkpoint which is being audited holds every sequence of `sender` below `due`.
    pub fn expect(&mut self, sender: Address, due: u64) {
        if due > 0 {
            self.parts[part_of(&sender)].expect(sender, due);
        }
    }

    /// Whether that checkpoint holds `slot`.
    pub fn is_audited(&self, slot: Slot) -> bool {
        let sender = self.parts[part_of(&slot.sender)].senders.get(&slot.sender);
        sender.is_some_and(|sender| slot.sequence < sender.audited)
    }

    pub fn senders(&self) -> u64 {
        self.parts
            .iter()
            .map(|part| part.senders.len() as u64)
            .sum()
    }

    /// How many slots are due, and not held.
    pub fn missing(&self) -> u64 {
        self.parts.iter().map(|part| part.missing).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
    use std::collections::BTreeSet;

    #[test]
    fn it_agrees_with_a_plain_set_whatever_the_order_and_across_saves() {
        for seed in 0..50 {
            let mut dice = StdRng::seed_from_u64(seed);
            let mut ledger = Ledger::default();
            let mut held = BTreeSet::new();
            let mut due = BTreeSet::new();

            for _ in 0..200 {
                let sender = Address([dice.random_range(0..3); 32]);
                let sequence = dice.random_range(0..40);
                let slot = |sequence| Slot { sender, sequence };
                match dice.random_range(0..20) {
                    0 => {
                        ledger.parts[0] = Part::load(&ledger.parts[0].save()).unwrap();
                        due.clear();
                    }
                    1 | 2 => {
                        ledger.expect(sender, sequence);
                        due.extend((0..sequence).map(slot));
                    }
                    _ => assert_eq!(ledger.insert(slot(sequence)), held.insert(slot(sequence))),
                }

                let slots_of = |Hole {
                                    sender,
                                    from,
                                    until,
                                }| {
                    (from..until).map(move |sequence| Slot { sender, sequence })
                };
                let holes = ledger.parts[0].holes(None, 3);
                let named: Vec<_> = holes.into_iter().flat_map(slots_of).collect();
                assert_eq!(named, Vec::from_iter(due.difference(&held).copied()));
                assert_eq!(ledger.missing(), named.len() as u64);
            }
        }
    }
}
