//! What one validator decides.

use super::{
    A, B, C, Design, FIRST_SLOT, Flaw, Held, NEXT, STOLEN, Scenario, Seal, Seat, World, each,
    has_rivals, slots_of, subsets,
};
use crate::{Set, contains};

impl Seat {
    /// Whether the row can pay `transfer`, given what is `open` before it.
    pub(super) fn funds(&self, transfer: Set, open: Set) -> bool {
        transfer != NEXT || (self.settled | open & !slots_of(self.settled)) & A != 0
    }

    /// Whether its locks and its ledger let it vote.
    pub(super) fn is_free_for(&self, transfer: Set) -> bool {
        let slot = slots_of(transfer);
        let first = self.locks.set & FIRST_SLOT;
        let is_run_valid = transfer != NEXT || self.settled & A != 0 || first == A;
        self.is_voting
            && is_run_valid
            && match self.settled & slot {
                0 => self.locks.set & slot & !transfer == 0,
                _ => self.permits & transfer != 0,
            }
    }

    /// Whether `transfer` is next in the account.
    pub(super) fn is_due(&self, transfer: Set) -> bool {
        self.settled & slots_of(transfer) == 0 && self.funds(transfer, 0)
    }

    /// Moves its ledger on to `settled`.
    pub(super) fn reach(&mut self, settled: Set) {
        self.settled = settled;
        self.locks.set &= !slots_of(settled);
        self.locks.has_more &= has_rivals(self.locks.set);
    }
}

impl Scenario {
    /// Takes on what is `reported`, and keeps two rivals.
    pub(super) fn adopt(&self, seat: &mut Seat, reported: Held) {
        let locks = &mut seat.locks;
        locks.set |= reported.set;
        locks.has_more |= reported.has_more;
        if contains(locks.set, A | B | C) {
            locks.set &= !if self.is_old { C } else { A };
            locks.has_more = true;
        }
        seat.reach(seat.settled);
    }

    /// What `held` stands for: itself, and whatever a lock could have dropped in its favour.
    pub(super) fn admitted_by(&self, held: Held) -> Set {
        let is_unbounded = self.is_old && !self.has(Flaw::OldLocksKeptTheHeaviest);
        let dropped = match held.has_more {
            false => 0,
            true if is_unbounded => FIRST_SLOT,
            true => A | STOLEN,
        };
        held.set | dropped
    }

    pub(super) fn may_vote(&self, world: &World, seat: &Seat, transfer: Set) -> bool {
        let list = world.draft.filter(|_| seat.has_list).map(|it| it.list);
        let listed = self.admitted_by(list.unwrap_or_default()) & slots_of(transfer);
        let is_barred = match self.flaw {
            Some(Flaw::BarsNothing) => false,
            Some(Flaw::RivalsBarEachOther) => listed & !transfer != 0,
            _ => listed != 0 && listed & transfer == 0,
        };
        let is_excepted = self.has(Flaw::PermitPassesTheList) && seat.settled & transfer != 0;
        seat.is_free_for(transfer) && (!is_barred || is_excepted)
    }

    /// Every draft that a hostile drafter can make. Checkpoints form a chain, so a base holds what the founders' did.
    pub(super) fn drafts(&self, world: &World) -> Vec<Seal> {
        let [founders, own] = world.checkpoints;
        let bases = [own].into_iter().chain((own != 0).then_some(0));
        let bases = bases.filter(|&base| contains(base, founders));
        let listable = if self.design == Design::Seal {
            world.signed
        } else {
            0
        };
        let lists = subsets(listable).flat_map(|set| {
            let flags = [false].into_iter().chain(has_rivals(set).then_some(true));
            flags.map(move |has_more| Held { set, has_more })
        });
        let drafts = bases.flat_map(|base| lists.clone().map(move |list| Seal { list, base }));
        drafts.collect()
    }

    pub(super) fn may_back(&self, seat: &Seat, Seal { list, base }: Seal) -> bool {
        let Some((locks, settled)) = seat.stock else {
            return false;
        };
        let is_owed =
            |&lock: &Set| seat.funds(lock, locks.set) || self.has(Flaw::DemandsUnfundedLocks);
        let covered = self.admitted_by(list) | slots_of(base);
        let covers_locks =
            (each(self.admitted_by(locks)).filter(is_owed)).all(|it| covered & it != 0);

        (covers_locks || self.design != Design::Seal || self.has(Flaw::ListOmitsLocks))
            && (contains(base, settled) || self.has(Flaw::BaseOmitsSettled))
            && contains(seat.settled, base)
            && each(list.set).all(|listed| seat.funds(listed, list.set))
            && (list.set & slots_of(base) == 0 || self.has(Flaw::ListsPassedLocks))
    }

    pub(super) fn take_stock(&self, seat: &mut Seat) {
        seat.stock = Some((seat.locks, seat.settled));
        if self.design == Design::PeersSignature {
            seat.signatures |= seat.locks.set;
        }
    }

    pub(super) fn restart(&self, seat: &mut Seat) {
        (seat.permits, seat.remembered) = (0, 0);
        seat.stock = seat.stock.filter(|_| !self.has(Flaw::StockIsNotLogged));
    }

    /// The senders' signatures that honest validators can show.
    fn signatures(world: &World) -> Set {
        (world.seats.iter()).fold(0, |all, it| all | it.locks.set | it.signatures)
    }

    /// What the design lets the founders settle at `seat`. The liar shows any signature if it `helps`.
    fn allowed(&self, world: &World, seat: &Seat, helps: bool) -> Set {
        match self.design {
            Design::Seal => {
                (world.draft.filter(|_| seat.has_list)).map_or(0, |it| self.admitted_by(it.list))
            }
            Design::OwnSignature => seat.locks.set,
            Design::PeersSignature if !helps => Self::signatures(world),
            Design::PeersSignature | Design::CarriedSignature => world.signed,
        }
    }

    /// Whether `seat` takes the founders' certificate for `transfer`.
    pub(super) fn takes(&self, world: &World, seat: &Seat, transfer: Set, helps: bool) -> bool {
        world.draft.filter(|_| seat.obeys).is_none_or(|seal| {
            (contains(seat.settled, seal.base) || self.has(Flaw::BaseIsNotFirst))
                && self.allowed(world, seat, helps) & transfer != 0
        })
    }

    pub(super) fn settle(&self, seat: &mut Seat, committee: u8, transfer: Set) {
        if seat.locks.set & slots_of(transfer) & !transfer == 0 {
            seat.permits |= transfer;
        }
        if committee == 0 && !seat.obeys {
            seat.unchecked |= transfer;
        }
        if self.has(Flaw::DeliveryNeedsMemory) {
            seat.remembered |= transfer;
        }
        if self.design == Design::PeersSignature {
            seat.signatures |= transfer;
        }
        seat.reach(seat.settled | transfer);
    }

    /// Seat `me` hears that the seal is final. It replays on the base what it took from the founders, or loses its store.
    pub(super) fn obey(&self, world: &mut World, me: usize) {
        let base = world.draft.map_or(0, |seal| seal.base);
        let mut seat = world.seats[me];
        let doubtful = std::mem::take(&mut seat.unchecked);
        (seat.obeys, seat.committee) = (true, 1);

        if doubtful != 0 && self.design == Design::Seal && !self.has(Flaw::NoRecheck) {
            seat.permits &= base | !slots_of(base);
            seat.reach(base | seat.settled & !slots_of(base));
            if doubtful & !slots_of(base) & !self.allowed(world, &seat, true) != 0 {
                world.has_lost_by_recheck = true;
                seat = seat.emptied();
            }
        }
        world.seats[me] = seat;
    }
}

impl Seat {
    /// With no store, and a stale folder. Its votes that have left still count.
    pub(super) fn emptied(&self) -> Self {
        Self {
            votes: self.votes,
            has_recovered: true,
            ..Self::default()
        }
    }
}
