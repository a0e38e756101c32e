//! Floors: for each seat, the highest claim that has been lodged here. They only rise.

use crate::{Instant, Record, Safety};
use lantern_protocol::{
    Life, Lineup, Signed, ValidatorId,
    wire::{Claims, RequestError},
};
use std::collections::BTreeMap;

#[derive(Debug, Default)]
pub(super) struct Floors(BTreeMap<ValidatorId, Floor>);

#[derive(Debug)]
struct Floor {
    claim: Signed<Life>,
    /// The floor before. Without it, a claim would hide from its own store the rival that it has only just passed.
    replaced: Option<Signed<Life>>,
    /// No lock that was taken after this can have had a vote under a lower life of that seat.
    risen_at: Instant,
}

impl Safety {
    /// The claim that is its floor for `seat`, unless that is the lowest life of the seat's key.
    pub fn floor_claim(&self, seat: ValidatorId) -> Option<&Signed<Life>> {
        let claim = self.lives.floors.0.get(&seat).map(|floor| &floor.claim);
        claim.filter(|claim| self.holds_seat(seat, claim.statement.generation()))
    }

    /// It signs under no lineup that names a lower life for `seat`. Its own seat has one only for another process's claim.
    pub fn floor(&self, seat: ValidatorId) -> Life {
        self.floor_claim(seat)
            .map_or(self.committee().lowest_life(seat), |claim| claim.statement)
    }

    /// When that floor rose.
    pub fn floor_risen_at(&self, seat: ValidatorId) -> Instant {
        (self.lives.floors.0.get(&seat)).map_or(Instant::ZERO, |floor| floor.risen_at)
    }

    /// Every floor that is a claim.
    pub fn floors(&self) -> Claims {
        let seats = self.lives.floors.0.keys();
        Claims(Vec::from_iter(
            seats.filter_map(|&it| self.floor_claim(it)).cloned(),
        ))
    }

    /// The same, but `seat` knows its own claim to `life`. So it is shown the one that this replaced.
    pub(super) fn floors_for(&self, seat: ValidatorId, life: Life) -> Claims {
        let mut floors = self.floors();
        let is_own = |it: &&mut Signed<Life>| it.signer == seat && it.statement == life;
        if let Some(own) = floors.0.iter_mut().find(is_own)
            && let Some(replaced) = &self.lives.floors.0[&seat].replaced
        {
            *own = replaced.clone();
        }
        floors
    }

    /// The claims that floors have replaced. A replay must meet those first.
    pub(super) fn replaced_floors(&self) -> Vec<Signed<Life>> {
        let floors = self.lives.floors.0.values();
        Vec::from_iter(floors.filter_map(|it| it.replaced.clone()))
    }

    /// Raises a floor to a verified `claim`, if that is higher. One for its own seat may [end its life](Self::is_superseded).
    pub fn raise_floor(&mut self, now: Instant, claim: &Signed<Life>) {
        if !self.holds_seat(claim.signer, claim.statement.generation()) {
            return;
        }
        let is_foreign = claim.signer != self.me || self.meet_claim(claim.statement);
        if is_foreign && claim.statement > self.floor(claim.signer) {
            self.set_floor(now, claim.clone());
            self.wal.append(Record::Floors(vec![claim.clone()]));
        }
    }

    /// A replay passes zero for the time, as it does for the locks.
    pub(crate) fn set_floor(&mut self, risen_at: Instant, claim: Signed<Life>) {
        let floors = &mut self.lives.floors.0;
        let generation = claim.statement.generation();
        let replaced = (floors.remove(&claim.signer)).and_then(|last| match last.claim == claim {
            true => last.replaced,
            false => Some(last.claim),
        });
        let floor = Floor {
            replaced: replaced.filter(|it| it.statement.generation() == generation),
            claim,
            risen_at,
        };
        floors.insert(floor.claim.signer, floor);
    }

    /// Whether it may sign under `lineup`.
    pub fn check_lineup(&self, lineup: &Lineup) -> Result<(), RequestError> {
        if self.paused_at().is_some() {
            return Err(RequestError::NotReady);
        }
        let names_us = self.life() == Some(lineup.life(self.me));
        let passes = |(&seat, floor): (_, &Floor)| lineup.life(seat) >= floor.claim.statement;
        let is_in_office = lineup.committee() == self.committee().number();
        match is_in_office && names_us && self.lives.floors.0.iter().all(passes) {
            true => Ok(()),
            false => Err(RequestError::Fenced),
        }
    }
}
