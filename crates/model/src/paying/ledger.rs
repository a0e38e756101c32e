//! Settling. It sees only the row's counters, as a validator that has begun from a checkpoint does.

use super::{FUNDS, Flaw, Item, List, Scenario, Validator};
use crate::{Set, members};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct Ledger {
    pub next: u8,
    pub debited: u8,
    /// What the owner's new lanes have been given.
    pub given: u8,
    pub is_spent: bool,
    /// The certificates that it has taken, and the payees that it has credited. No rule reads these.
    pub held: Set,
    pub paid: Set,
}

impl Scenario {
    /// Each way in which the slots from the start of `list` until `next` can have been won by its payments.
    pub(super) fn winners(&self, list: List, next: u8) -> Vec<Set> {
        (list.start..next).fold(vec![0], |earlier, slot| {
            let rivals = members(list.payments & self.in_slots(|it| it == slot));
            let ways = rivals.flat_map(|at| earlier.iter().map(move |won| won | 1 << at));
            ways.collect()
        })
    }

    /// Which payments of `list` the counters show to be paid.
    pub(super) fn decode(&self, list: List, row: &Ledger) -> Option<Set> {
        let mut ways = self.winners(list, row.next).into_iter();
        ways.find(|&won| list.debited + self.sum(won) == row.debited)
    }

    /// Applies a certified item, unless it must be parked.
    pub(super) fn settle(&self, mut own: Validator, at: usize) -> Option<Validator> {
        let row = &mut own.ledger;
        match self.items[at] {
            _ if row.held >> at & 1 == 1 => return None,
            _ if row.is_spent && !self.has(Flaw::RowStaysOpen) => {}
            Item::Payment(slot, amount) => {
                (slot == row.next).then_some(())?;
                (row.next, row.debited) = (slot + 1, row.debited + amount);
                row.paid |= 1 << at;
                own.remembered |= 1 << at;
            }
            Item::Opening(base) => row.given = row.given.max(FUNDS - base),
            Item::Paying(list) => {
                (row.next >= list.start || self.has(Flaw::DoesNotAwaitTheStart)).then_some(())?;
                let won = self
                    .decode(list, row)
                    .filter(|_| !self.has(Flaw::PaysAgain));
                let owed = list.payments & !won.unwrap_or(0);
                (row.paid, row.is_spent) = (row.paid | owed, true);
                row.debited += self.sum(owed);
            }
        }
        row.held |= 1 << at;
        self.release(&mut own);
        Some(own)
    }

    /// Drops the locks of the slots that have passed.
    pub(super) fn release(&self, own: &mut Validator) {
        own.locks &= !self.in_slots(|slot| slot < own.ledger.next);
        own.has_more &= self.payments(own.locks).count() > 1;
    }

    /// Shows it each of `certificates`, until none is news.
    pub(super) fn catch_up(&self, mut own: Validator, certificates: Set) -> Validator {
        while let Some(next) = members(certificates).find_map(|at| self.settle(own, at)) {
            own = next;
        }
        own
    }
}
