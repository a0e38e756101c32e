//! Closed lanes: what they hold and for whom, what can be taken back, and what became of their payments.
//!
//! A wallet never sends its queued payments in a closed lane, since the user may have paid them again. Validators finish
//! those that they have locked, and a refund calls off the rest.

use crate::{Known, Row, Rules};
use lantern_protocol::{Reference, Transfer, decimal};
use serde::Serialize;

/// The reference of a refund. Every device signs the same bytes for one.
pub const REFUND: Reference = Reference(*b"lantern/refunded");

/// What to do next in a closed lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Closed {
    /// Nothing, ever again: it has only its reserve.
    Spent,
    /// Send this transfer, which is known and has no known rival.
    Finish(Transfer),
    /// Sign this payment to oneself, and add it to what is known.
    Refund(Transfer),
    /// Nothing for now: its money may still be claimed.
    Held,
}

/// What a closed lane holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Hold {
    /// How much, besides its reserve.
    #[serde(with = "decimal")]
    pub amount: u128,
    /// The known transfers that it may yet pay. Of those with one sequence, at most one is paid.
    pub claims: Vec<Transfer>,
}

/// What a row shows of one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Its slot has settled. Only a receipt says with which transfer.
    Settled,
    /// It is pending in the highest lane.
    Open,
    /// It is pending in a closed lane, which could still pay it.
    Held,
    /// It has moved no money, and never will.
    Void,
}

impl Rules {
    /// What to do next, given a closed `row`.
    pub fn closed(&self, row: &Row, known: &Known) -> Closed {
        let spare = self.spare(row);
        if spare == 0 {
            return Closed::Spent;
        }
        if let Some(claims) = self.claims(row, known).first() {
            return match known.at(row.next) {
                [_] => Closed::Finish(claims[0]),
                _ => Closed::Held,
            };
        }

        // A failed opening may be certified in secret, so validators let nothing end within a reserve of its base.
        let below = |(_, credited)| self.spare(&Row { credited, ..*row });
        let room = (self.live_openings(row, known).map(below)).fold(spare, u128::min);
        match u64::try_from(room) {
            Ok(amount @ 1..) => Closed::Refund(Transfer {
                sender: self.owner,
                sequence: row.next,
                recipient: self.owner,
                amount,
                reference: REFUND,
            }),
            _ => Closed::Held,
        }
    }

    /// What a closed `row` holds, and for whom.
    pub fn hold(&self, row: &Row, known: &Known) -> Hold {
        Hold {
            amount: self.spare(row),
            claims: self.claims(row, known).concat(),
        }
    }

    /// What each of the `closed` rows holds, if anything.
    pub fn holds(&self, closed: &[Row], known: &Known) -> Vec<Hold> {
        let holds = closed.iter().map(|row| self.hold(row, known));
        holds.filter(|hold| hold.amount > 0).collect()
    }

    /// What `row` shows of a `transfer` in its lane. A closed row must be one that witnesses [agreed](Row::agreed) on.
    pub fn standing(&self, transfer: &Transfer, row: &Row, is_closed: bool) -> Standing {
        debug_assert_eq!(transfer.lane().number, row.lane());
        // Each slot before it costs at least one unit, whichever transfer takes it.
        match transfer.sequence.checked_sub(row.next) {
            None => Standing::Settled,
            Some(_) if !is_closed => Standing::Open,
            Some(before) if u128::from(before) + u128::from(transfer.amount) > self.spare(row) => {
                Standing::Void
            }
            Some(_) => Standing::Held,
        }
    }
}
