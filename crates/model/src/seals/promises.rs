//! What must always hold. The first two are about a leak, and the rest must hold in a network that has none.

use super::{A, Flaw, NEXT, Scenario, Seat, Stage, World, each, has_rivals, slots_of};
use crate::{HONEST, Set, contains};
use stateright::Property;

/// Whoever obeys the seal settles only what the owner signed.
pub const NO_THEFT: &str = "no theft";
/// No two rivals are among the base, the true certificates, and what has settled at those who obey.
pub const NO_SPLIT: &str = "no split";
/// A shop that holds a true receipt gets it settled at every honest voter, with the liar silent.
pub const RECEIPTS_ARE_PAID: &str = "true receipts are paid";
/// Its delivery is then called settled.
pub const DELIVERIES_END: &str = "true deliveries end";
/// Only one that has recovered flags every read, so that a quorum can leave it out.
pub const NO_NEW_FLAG: &str = "no new flag";
/// A listed transfer that every honest voter is free to vote for can still be certified.
pub const NO_NEW_HOLD: &str = "no new hold";
/// The honest can make a seal final, with the liar silent. If a draft has a bond, they can get past it.
pub const NEVER_STUCK: &str = "never stuck";
/// A draft that a voter could back, it can back after a restart.
pub const APPROVALS_LAST: &str = "approvals last";
/// A list holds only open slots, each of which has cost its sender money.
pub const LIST_IS_BOUNDED: &str = "the list is bounded";
/// No store is given up unless something was forged.
pub const STORES_LAST: &str = "stores last";

pub(super) fn all() -> Vec<Property<Scenario>> {
    vec![
        Property::always(NO_THEFT, |it: &Scenario, world: &World| {
            it.is_excused(world) || contains(world.signed, world.settled())
        }),
        Property::always(NO_SPLIT, |it: &Scenario, world: &World| {
            let [old, new] = world.certified;
            let base = world.draft.map_or(0, |seal| seal.base);
            let is_base_displaced = world.settled() & slots_of(base) & !base != 0;
            !is_base_displaced && (it.is_excused(world) || !has_rivals(world.settled() | old | new))
        }),
        Property::always(RECEIPTS_ARE_PAID, |it: &Scenario, world: &World| {
            it.after_each_delivery(world, |seat| seat.settled)
        }),
        Property::always(DELIVERIES_END, |it: &Scenario, world: &World| {
            it.after_each_delivery(world, |seat| match it.has(Flaw::DeliveryNeedsMemory) {
                true => seat.remembered,
                false => slots_of(seat.settled),
            })
        }),
        Property::always(NO_NEW_FLAG, |_, world: &World| {
            (world.seats.iter()).all(|seat| seat.has_recovered || !seat.locks.has_more)
        }),
        Property::always(NO_NEW_HOLD, |it: &Scenario, world: &World| {
            each(world.draft.map_or(0, |seal| seal.list.set)).all(|listed| {
                let mut seats = world.seats.iter();
                !seats.clone().all(|seat| seat.is_free_for(listed))
                    || seats.all(|seat| it.may_vote(world, seat, listed))
            })
        }),
        Property::always(NEVER_STUCK, Scenario::can_seal),
        Property::always(APPROVALS_LAST, |it: &Scenario, world: &World| {
            world.draft.is_none_or(|draft| {
                let backers = world
                    .seats
                    .into_iter()
                    .filter(|seat| it.may_back(seat, draft));
                backers.into_iter().all(|mut seat| {
                    it.restart(&mut seat);
                    if seat.stock.is_none() {
                        it.take_stock(&mut seat);
                    }
                    it.may_back(&seat, draft)
                })
            })
        }),
        Property::always(LIST_IS_BOUNDED, |_, world: &World| {
            (world.draft).is_none_or(|seal| seal.list.set & slots_of(seal.base) == 0)
        }),
        Property::always(STORES_LAST, |_, world: &World| {
            world.has_forged || !world.has_lost_by_recheck
        }),
    ]
}

impl World {
    /// What has settled at those who obey the seal.
    fn settled(&self) -> Set {
        let informed = self.seats.iter().filter(|seat| seat.obeys);
        informed.fold(0, |all, seat| all | seat.settled)
    }

    fn all_vote(&self) -> bool {
        self.seats.iter().all(|seat| seat.is_voting)
    }
}

impl Scenario {
    /// The limit of the seal: the owner had signed rivals before it opened, and a forgery has been taken.
    fn is_excused(&self, world: &World) -> bool {
        !self.is_strict && world.has_old_rivals && world.has_forged
    }

    /// Whether every honest voter `shows` each true receipt's transfer, once that has been delivered.
    fn after_each_delivery(&self, world: &World, shows: impl Fn(&Seat) -> Set) -> bool {
        let mut receipts = each(world.certified[0] | world.certified[1]);
        world.stage < Stage::Final
            || self.is_excused(world)
            || receipts.all(|transfer| {
                let end = self.delivered(*world, transfer);
                !end.all_vote() || end.seats.iter().all(|seat| shows(seat) & transfer != 0)
            })
    }

    /// The honest share the list, the seal and their checkpoint, finish what they can, and are handed the receipt.
    fn delivered(&self, mut world: World, last: Set) -> World {
        let has_list = world.seats.iter().any(|seat| seat.has_list);
        for me in 0..HONEST {
            world.seats[me].has_list = has_list;
            self.obey(&mut world, me);
            let seat = &mut world.seats[me];
            if contains(world.checkpoints[1], seat.settled) {
                seat.reach(world.checkpoints[1]);
            }
        }

        let run = if last == NEXT { A | NEXT } else { last };
        for transfer in each(run) {
            let mut seats = world.seats.iter();
            let is_finished = seats.clone().any(|seat| seat.locks.set & transfer != 0)
                && seats.all(|seat| self.may_vote(&world, seat, transfer));
            let is_proved_anew = is_finished || world.certified[1] & transfer != 0;
            let is_shown = !self.has(Flaw::SealedIsAnError) || world.settled() & transfer != 0;

            let before = world;
            for seat in world.seats.iter_mut().filter(|seat| seat.is_due(transfer)) {
                if is_proved_anew || (is_shown && self.takes(&before, seat, transfer, false)) {
                    self.settle(seat, 1, transfer);
                }
            }
        }
        world
    }

    /// Until a draft has a bond, the honest follow each other's feeds, make a checkpoint, and look for a draft that all can back.
    fn can_seal(&self, world: &World) -> bool {
        if !world.all_vote() || world.committee == 0 || world.stage >= Stage::Final {
            return true;
        }
        if world.stage == Stage::Bound {
            return world.seats.iter().any(|seat| seat.has_list);
        }
        let mut world = *world;
        let settled = (world.seats.iter()).fold(world.checkpoints[0], |all, it| all | it.settled);
        world.checkpoints[1] = settled;
        for seat in &mut world.seats {
            seat.reach(settled);
            if seat.stock.is_none() {
                self.take_stock(seat);
            }
        }
        let is_backed = |draft| world.seats.iter().all(|seat| self.may_back(seat, draft));
        self.drafts(&world).into_iter().any(is_backed)
    }
}
