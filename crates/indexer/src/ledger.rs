//! Which slots the indexer holds, and which it should.
//!
//! At most one transfer is ever certified for a slot, so this set is all that it takes to store each transfer once. The
//! sequences of a [lane](Lane) have no gaps, so the set is about one number for each lane. And a checkpoint gives each
//! lane's next sequence, so comparing the two names every missing transfer exactly.
//!
//! It is cut into parts by address. Each is saved by itself, so that saving 40 million senders never stops the intake.

use ahash::RandomState;
use lantern_protocol::{Address, Invalid, Lane, Slot, decode, encode, history::Hole};
use std::collections::{BTreeMap, HashMap};

/// With 40 million senders, a part is saved as 25 MB.
pub const PARTS: usize = 64;

/// The part that holds `sender`. Parts are in order of address.
pub fn part_of(sender: &Address) -> usize {
    usize::from(sender.0[0]) * PARTS / 256
}

/// One lane. Only its own sequences count in what follows.
#[derive(Clone, Copy)]
struct Sender {
    /// Every sequence below this is held, and this one is not.
    next: u64,
    /// Every sequence below this is in a checkpoint.
    due: u64,
    /// The same, for the checkpoint that is being audited. A newer one may have been fetched in part before it.
    audited: u64,
}

impl Sender {
    fn new(lane: Lane) -> Self {
        Self {
            next: lane.first(),
            due: 0,
            audited: 0,
        }
    }
}

/// The slots of the senders in one range of addresses.
pub struct Part {
    senders: HashMap<Lane, Sender, RandomState>,
    /// The runs of slots that are held beyond a gap: the first of each, and the sequence after its last.
    islands: BTreeMap<Slot, u64>,
    missing: u64,
}

/// How a part is saved: each sender's `next` in lane 0, and every other run that is held. What is due is left out, since the next audit learns it again.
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
        let mut saved: Saved = (Vec::new(), Vec::from_iter(self.islands.clone()));
        for (lane, sender) in &self.senders {
            match lane.number {
                _ if sender.next == lane.first() => {}
                0 => saved.0.push((lane.owner, sender.next)),
                _ => saved.1.push((lane.slot(lane.first()), sender.next)),
            }
        }
        encode(&saved)
    }

    pub fn load(bytes: &[u8]) -> Result<Self, Invalid> {
        let (senders, runs): Saved = decode(bytes)?;
        let mut part = Self::default();
        part.senders.reserve(senders.len());
        for (address, next) in senders {
            part.sender(address.lane(0)).next = next;
        }
        for (first, end) in runs {
            if first.opens() {
                part.sender(first.lane()).next = end;
            } else {
                part.islands.insert(first, end);
            }
        }
        Ok(part)
    }

    fn sender(&mut self, lane: Lane) -> &mut Sender {
        self.senders.entry(lane).or_insert(Sender::new(lane))
    }

    /// Begins the audit of another checkpoint.
    pub fn begin_audit(&mut self) {
        self.senders
            .values_mut()
            .for_each(|sender| sender.audited = 0);
    }

    fn insert(&mut self, slot: Slot) -> bool {
        let lane = slot.lane();
        let sender = self.senders.entry(lane).or_insert(Sender::new(lane));
        if slot.sequence < sender.next {
            return false;
        }

        // The slot may extend the island before it, and may join that to the island after it.
        let mut first = slot;
        if slot.sequence > sender.next {
            let start = lane.slot(lane.first());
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

    fn expect(&mut self, next: Slot) {
        let (lane, due) = (next.lane(), next.sequence);
        let sender = self.sender(lane);
        let from = sender.due.max(sender.next);
        sender.due = sender.due.max(due);
        sender.audited = due;

        let holes = self.holes_between(lane, from, due);
        self.missing += holes.iter().map(|hole| hole.until - hole.from).sum::<u64>();
    }

    /// What `lane` lacks from a sequence that is at least its `next`, up to `until`.
    fn holes_between(&self, lane: Lane, mut from: u64, until: u64) -> Vec<Hole> {
        let mut holes = Vec::new();
        if from >= until {
            return holes;
        }

        let sender = lane.owner;
        for (first, &end) in self
            .islands
            .range(lane.slot(lane.first())..lane.slot(until))
        {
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

    /// The holes of the first `most` lanes that have any, `after` an address, and of their owners' other lanes, in order of slot.
    pub fn holes(&self, after: Option<Address>, most: usize) -> Vec<Hole> {
        if self.missing == 0 {
            return Vec::new();
        }

        let is_listed = |&(lane, sender): &(&Lane, &Sender)| {
            sender.next < sender.due && Some(lane.owner) > after
        };
        let mut lacking: Vec<_> = self.senders.iter().filter(is_listed).collect();
        if lacking.len() > most {
            let (_, &mut (last, _), _) =
                lacking.select_nth_unstable_by_key(most - 1, |&(lane, _)| lane);
            lacking.retain(|(lane, _)| lane.owner <= last.owner);
        }
        lacking.sort_unstable_by_key(|&(lane, _)| lane);

        let holes = lacking
            .into_iter()
            .flat_map(|(&lane, sender)| self.holes_between(lane, sender.next, sender.due));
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

    /// Notes that the checkpoint which is being audited holds every slot of a lane before its `next`.
    pub fn expect(&mut self, next: Slot) {
        if next.count() > 0 {
            self.parts[part_of(&next.sender)].expect(next);
        }
    }

    /// Whether that checkpoint holds `slot`.
    pub fn is_audited(&self, slot: Slot) -> bool {
        let sender = self.parts[part_of(&slot.sender)].senders.get(&slot.lane());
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
                let first = sender.lane(dice.random_range(0..3)).first();
                let sequence = first + dice.random_range(0..20);
                let slot = |sequence| Slot { sender, sequence };
                match dice.random_range(0..20) {
                    0 => {
                        ledger.parts[0] = Part::load(&ledger.parts[0].save()).unwrap();
                        due.clear();
                    }
                    1 | 2 => {
                        ledger.expect(slot(sequence));
                        due.extend((first..sequence).map(slot));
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
                let mut holes = Vec::<Hole>::new();
                for _ in 0..3 {
                    let after = holes.last().map(|hole| hole.sender);
                    holes.extend(ledger.parts[0].holes(after, 1));
                }
                let named: Vec<_> = holes.into_iter().flat_map(slots_of).collect();
                assert_eq!(named, Vec::from_iter(due.difference(&held).copied()));
                assert_eq!(ledger.missing(), named.len() as u64);
            }
        }
    }
}
