//! The waiting list for receipts that the allowance for deliveries could not afford (`gate.rs`).
//!
//! Addresses are free, and a gateway brings everybody's receipts, so no share by source keeps room for an honest one. Places on this
//! list go by the payer's lane, which costs a reserve. Only the place is kept, so the holder must bring its receipt again.
//!
//! Each turn *calls* as many places as it has room for, and keeps their room while it is open. What is left goes to whoever comes.
//! The order is that of fair queueing: a place is due when each lane that waits could have had as many bytes as it asks for. So a
//! plain receipt passes padded ones, and newcomers can put off none for ever.

use crate::tuning::gate::WAITING_RECEIPTS;
use lantern_protocol::Lane;
use std::collections::BTreeMap;

/// A lane, and a price that is rounded up to a power of two. A payer's padded receipt does not take the place of its payee's plain one.
type Place = (Lane, u64);

#[derive(Debug, Default)]
pub(super) struct WaitingList {
    /// When each is due, by `clock`.
    waiting: BTreeMap<Place, u64>,
    /// How many bytes a lane could have had by now, if it had always waited.
    clock: u64,
    turn: u64,
    is_open: bool,
    /// This turn's places, and whether each is still unused.
    called: BTreeMap<Place, bool>,
    /// The bytes of this turn that are kept for nobody.
    room: u64,
}

impl WaitingList {
    /// Moves on to `turn`, which has so much `room` while it is open. A place that was called and not used is lost.
    pub fn renew(&mut self, turn: u64, room: Option<u64>) {
        self.is_open = room.is_some();
        let Some(room) = room.filter(|_| turn != self.turn) else {
            return;
        };
        (self.turn, self.room) = (turn, room);
        self.called.clear();

        let mut order = Vec::from_iter(self.waiting.iter().map(|(&place, &due)| (due, place)));
        order.sort_unstable();
        for &(_, place) in &order {
            self.call(place);
        }
        self.clock += (room - self.room).div_ceil(order.len().max(1) as u64);
    }

    /// Whether a receipt of `lane` may be let in now, at that `price`. If not, it has a place, unless the list is full.
    pub fn admits(&mut self, lane: Lane, price: u64) -> bool {
        let place = (lane, price.next_power_of_two());
        if self.is_open
            && (self.called.contains_key(&place) || self.call(place))
            && self.called.insert(place, false) == Some(true)
        {
            return true;
        }
        if self.waiting.len() < WAITING_RECEIPTS {
            self.waiting.entry(place).or_insert(self.clock + place.1);
        }
        false
    }

    /// Keeps room for `place` in this turn, if there is enough.
    fn call(&mut self, place: Place) -> bool {
        let Some(left) = self.room.checked_sub(place.1) else {
            return false;
        };
        self.room = left;
        self.waiting.remove(&place);
        self.called.insert(place, true);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: u64 = 16 << 10;

    fn lane(number: u16) -> Lane {
        Lane {
            number,
            ..Lane::default()
        }
    }

    /// For how many turns a receipt waits, if 64 other lanes come first in each, twice over, and have done so for a while.
    fn wait(price: u64, theirs: u64) -> u64 {
        let mut list = WaitingList::default();
        let is_taken = |&turn: &u64| {
            list.renew(turn, Some(ROOM));
            let taken = (0..128).filter(|at| list.admits(lane(at % 64), theirs));
            let taken = taken.count() as u64 * theirs;
            let is_taken = turn >= 10 && list.admits(lane(999), price);
            assert!(taken + u64::from(is_taken) * price <= ROOM);
            is_taken
        };
        (1..200).find(is_taken).expect("it waits for ever") - 10
    }

    #[test]
    fn a_receipt_waits_until_each_other_lane_could_have_had_as_much() {
        assert!(wait(1 << 10, 1 << 10) <= 2 * 4);
        assert!(wait(ROOM, 1 << 10) <= 17 * 4 + 1);
        assert!(wait(1 << 10, ROOM) <= 2 * 4);
    }

    #[test]
    fn room_is_kept_for_one_turn_and_used_only_while_that_is_open() {
        let mut list = WaitingList::default();
        list.renew(1, None);
        assert!(!list.admits(lane(1), ROOM) && !list.admits(lane(2), ROOM));
        list.renew(1, Some(ROOM));
        assert!(!list.admits(lane(2), ROOM));
        list.renew(1, None);
        assert!(!list.admits(lane(1), ROOM));
        list.renew(2, Some(ROOM));
        assert!(!list.admits(lane(1), ROOM) && list.admits(lane(2), ROOM));
    }
}
