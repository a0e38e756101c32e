//! Voting, and recovery.

use super::{FUNDS, Flaw, Item, List, Scenario, Validator};
use crate::{Set, contains, members};

/// How many slots are used.
const SLOTS: u8 = 2;

impl Scenario {
    /// How much the row must have in all, to pay what it was `debited` and the heaviest of `payments` in each slot.
    fn reach(&self, debited: u8, payments: Set) -> u8 {
        let heaviest = |slot| {
            let rivals = self.payments(payments).filter(|it| it.1 == slot);
            rivals.map(|it| it.2).max().unwrap_or(0)
        };
        debited + (0..SLOTS).map(heaviest).sum::<u8>()
    }

    fn base(&self, list: List) -> u8 {
        match self.has(Flaw::BaseCoversTheHeaviest) {
            true => self.reach(list.debited, list.payments),
            false => list.debited + self.sum(list.payments),
        }
    }

    /// Whether the row can pay all of `list`, and the counters will always show which of it has been paid.
    pub(super) fn is_sound(&self, list: List) -> bool {
        let slots = if self.has(Flaw::SumsMayRepeat) {
            1
        } else {
            SLOTS
        };
        let is_decodable = |next| {
            let mut sums = Vec::from_iter(self.winners(list, next).iter().map(|&it| self.sum(it)));
            sums.sort_unstable();
            sums.is_sorted_by(|a, b| a < b)
        };
        self.base(list) <= FUNDS && (1..=slots).all(is_decodable)
    }

    /// The most that the row may come to, by the openings of today that it has locked or settled.
    fn ceiling(&self, own: &Validator) -> u8 {
        let bases = members(own.locks).filter_map(|at| match self.items[at] {
            Item::Opening(base) => Some(base),
            _ => None,
        });
        bases.fold(FUNDS - own.ledger.given, u8::min)
    }

    /// A payment is `this` one of the items.
    pub(super) fn may_vote(&self, own: &Validator, this: Set, item: Item) -> bool {
        let row = &own.ledger;
        let locked = own.locks & self.in_slots(|_| true);
        let mut lists = self.lists(own.locks);
        match item {
            Item::Payment(slot, amount) => {
                !row.is_spent
                    && slot == row.next
                    && locked & self.in_slots(|it| it == slot) & !this == 0
                    && row.debited + amount <= self.ceiling(own)
                    && (lists.all(|it| it.payments & this != 0)
                        || self.has(Flaw::VotesOutsideTheList))
            }
            Item::Opening(base) => {
                self.reach(row.debited, locked) <= base
                    && (lists.all(|it| self.base(it) <= base)
                        || self.has(Flaw::OpeningIgnoresLists))
            }
            Item::Paying(list) => {
                let may_follow = |earlier: List| {
                    let grows =
                        earlier.start == list.start && contains(list.payments, earlier.payments);
                    earlier == list || (grows && self.has(Flaw::SecondListMayGrow))
                };
                !row.is_spent
                    && self.is_sound(list)
                    && self.lists_what_has_settled(own, list)
                    && (contains(list.payments, locked) || self.has(Flaw::IgnoresLocks))
                    && (!own.has_more || self.has(Flaw::IgnoresDroppedRivals))
                    && (self.base(list) <= self.ceiling(own) || self.has(Flaw::ListIgnoresOpenings))
                    && lists.all(may_follow)
            }
        }
    }

    fn lists_what_has_settled(&self, own: &Validator, list: List) -> bool {
        let won = self.decode(list, &own.ledger);
        own.ledger.next >= list.start
            && match self.flaw {
                Some(Flaw::IgnoresSettled) => own.ledger.next > list.start || won.is_some(),
                Some(Flaw::TrustsCounters) => won.is_some(),
                _ => won.is_some_and(|won| contains(own.remembered, won)),
            }
    }

    /// It may have begun from a checkpoint, so it remembers no payment. Of three rivals it drops the lightest.
    pub(super) fn recover(&self, [one, other]: [Validator; 2], lie: Set) -> Validator {
        let mut own = self.catch_up(Validator::default(), one.ledger.held | other.ledger.held);
        (own.remembered, own.locks) = (0, one.locks | other.locks | lie);
        own.has_more = one.has_more || other.has_more;
        if self.has(Flaw::RecoveryOmitsLists) {
            own.locks &= self.in_slots(|_| true);
        }
        let rivals = own.locks & self.in_slots(|slot| slot == 0);
        if let Some((lightest, ..)) = self.payments(rivals).min_by_key(|it| it.2)
            && rivals.count_ones() > 2
        {
            (own.locks, own.has_more) = (own.locks & !lightest, true);
        }
        self.release(&mut own);
        own
    }
}
