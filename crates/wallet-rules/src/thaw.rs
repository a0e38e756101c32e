//! The highest lane: when to pay, when to finish another's transfer, and when to open the next lane.
//!
//! An opening costs a reserve, and holds the heaviest rival of each open slot. So a wallet first tries to finish, and
//! opens only on evidence that it cannot: its own signatures, and a validator's word that the slot is undecided.

use crate::{Known, Row, Rules, call_off::instead_of};
use lantern_protocol::{BASE_DEPTH, CannotOpen, Transfer, decimal};
use serde::Serialize;

/// How many lanes a wallet tries above one row without asking. Money above a failed opening may stay held.
const TRIES: u16 = 2;

/// What the driver and its user bring to a [`Step`].
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Wish {
    /// The payment that this wallet has queued for the row's next slot.
    pub own: Option<Transfer>,
    /// Whether it sent what the last step said to finish, waited [a while](crate::PATIENCE), and has since looked at the
    /// gateways and read the row, and the step is still the same.
    pub has_waited: bool,
    /// Whether the user wants a new lane with no contest, so that nothing which a lost device signed can be paid.
    pub wants_lane: bool,
    /// Whether the user agrees to a third try, or a later one.
    pub consents: bool,
}

/// What to do next in the highest lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Nothing stands in the way. This is the only step in which a payment may be signed or sent.
    Pay,
    /// Send this transfer, which is known.
    Finish(Transfer),
    /// Sign this opening, and add it to what is known.
    Open(Transfer),
    /// Two openings have failed. This one needs the user's consent.
    Ask(Transfer),
    /// The account must be paid this much more before it can open a lane.
    Unfunded {
        /// What it lacks.
        #[serde(with = "decimal")]
        lacking: u128,
    },
    /// It has used up the lanes that it may try.
    NoLane,
}

impl Rules {
    /// What to do next, given the highest `row`.
    pub fn step(&self, row: &Row, known: &Known, wish: Wish) -> Step {
        // An opening that may be certified comes first: a payment could pass its base, and then neither might settle.
        if let Some((opening, base)) = self.live_openings(row, known).last() {
            let has_rival = known.at(opening.sequence).len() > 1;
            let is_short = base < self.base(row, known, opening.lane().number);
            return match wish.has_waited && (has_rival || is_short) {
                true => self.open(row, known, wish),
                false => Step::Finish(*opening),
            };
        }

        let claims = self.claims(row, known);
        let mut slots = (row.next..).take(claims.len());
        if slots.any(|sequence| known.at(sequence).len() > 1) {
            // A gateway that holds another device's transfer has passed on only that one, so ours gives way.
            let other = instead_of(wish.own, claims[0]);
            return match wish.has_waited && row.undecided {
                true => self.open(row, known, wish),
                false => Step::Finish(other.unwrap_or(claims[0][0])),
            };
        }

        match wish.wants_lane {
            true => self.open(row, known, wish),
            false => Step::Pay,
        }
    }

    /// As [`Self::step`], for a driver that has sent `stuck`, and has since waited, looked and read.
    pub fn step_after(
        &self,
        row: &Row,
        known: &Known,
        wish: Wish,
        stuck: Option<Transfer>,
    ) -> Step {
        let has_waited = stuck.map(Step::Finish) == Some(self.step(row, known, wish));
        self.step(row, known, Wish { has_waited, ..wish })
    }

    /// The least base for `lane` that every honest validator accepts, if it has locked only what is `known`.
    pub fn base(&self, row: &Row, known: &Known, lane: u16) -> u128 {
        self.account(row)
            .least_base(self.reserve, lane, known.iter())
    }

    /// The highest lane that a wallet opens from `row`.
    pub fn farthest_lane(&self, row: &Row) -> u16 {
        self.account(row).farthest_lane(BASE_DEPTH)
    }

    /// The first lane that no known opening has used, at the least base.
    pub fn open(&self, row: &Row, known: &Known, wish: Wish) -> Step {
        match (self.account(row)).next_opening(self.reserve, BASE_DEPTH, known.iter()) {
            Ok(opening) if opening.lane().number - row.lane() > TRIES && !wish.consents => {
                Step::Ask(opening)
            }
            Ok(opening) => Step::Open(opening),
            Err(CannotOpen::Unfunded { lacks }) => Step::Unfunded { lacking: lacks },
            Err(CannotOpen::NoLane) => Step::NoLane,
        }
    }
}
