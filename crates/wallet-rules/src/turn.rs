//! Paying an id once, one transfer at a time, whatever other copies of the key do.
//!
//! **A payment is signed only for the account's next slot, and only by an outbox that holds the receipt of every earlier
//! one, and finds that payment in none.** Of two transfers for one id in one lane, the later's signer had seen what took
//! the earlier's slot, so at most one is certified. Across lanes, [`Rules::may_hide`] does the same. Neither step trusts
//! an outbox to be the newest or the only one. An old one has only more to fetch.

use crate::{Asked, Earlier, Likeness, Row, Rules, Standing};
use lantern_protocol::Transfer;
use std::ops::Range;

/// What an outbox held of one account, before a read began.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// Those of its certified transfers that could be the payment in question.
    pub certified: Vec<Earlier>,
    /// All that it has signed, and does not know the fate of.
    pub pending: Vec<Earlier>,
    /// For each lane that it knows anything of, the first slot for which it has no receipt.
    pub unproved: Vec<u64>,
    /// The last transfer for which it has one.
    pub newest: Option<Earlier>,
    /// The slot of a transfer that [may have paid its id with other terms](Asked::may_have_changed_from).
    pub changed: Option<u64>,
    /// Whether the account had money before this outbox knew it, so that another may have signed even its first slot.
    pub is_restored: bool,
    /// The next slot as it was when this call last [looked](Turn::Look), and saw to what it found.
    pub looked_at: Option<u64>,
}

/// What to do next for one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nothing: this certified transfer is the payment.
    Paid(Transfer),
    /// Refuse: its id names another payment.
    Reused,
    /// Nothing: no payment was asked for, and nothing is left to send.
    Idle,
    /// Fetch the receipts of these settled slots.
    Recall(Range<u64>),
    /// The read does not count the outbox's receipts from this slot on. Deliver them.
    Deliver(u64),
    /// Forget this pending transfer, which can never move money.
    Void(Transfer),
    /// Send this pending transfer.
    Send(Transfer),
    /// Report this, which is the payment, as pending in a closed lane.
    Held(Transfer),
    /// Refuse, unless the user gives their word: the transfer in this slot may be the payment.
    Alike(u64),
    /// The same: a closed lane may yet pay it, from this slot on.
    MayBeHeld(u64),
    /// Refuse: the account can spend only this much.
    Unfunded(u128),
    /// Ask what else the key has signed. Finish that, or end its contest.
    Look,
    /// Make every check of the payment. Then sign this, which is its [marker](Asked::marker), store it and send it.
    Mark(Transfer),
    /// Sign this, store it, and then send it.
    Sign(Transfer),
}

impl Books {
    /// What is plain without a read, if anything is.
    pub fn verdict(&self, asked: Option<Asked<'_>>) -> Option<Turn> {
        let Some(asked) = asked else {
            return self.pending.is_empty().then_some(Turn::Idle);
        };
        let likeness = |earlier: &Earlier| match asked.likeness(earlier) {
            Likeness::Same if earlier.transfer.sender != asked.transfer.sender => Likeness::Reused,
            likeness => likeness,
        };
        let mut all = self.certified.iter().chain(&self.pending);
        match (self.certified.iter()).find(|it| likeness(it) == Likeness::Same) {
            Some(paid) => Some(Turn::Paid(paid.transfer)),
            None => (all.any(|it| likeness(it) == Likeness::Reused)).then_some(Turn::Reused),
        }
    }

    /// Whether nothing suggests that another copy of the key has signed for the next slot of `top`.
    pub fn is_alone(&self, top: &Row) -> bool {
        match &self.newest {
            Some(it) => it.is_own && it.transfer.sequence + 1 == top.next,
            None => top.next == 0 && !self.is_restored,
        }
    }

    /// The slots that `row` has used, from the first for which the outbox has no receipt.
    pub fn gap(&self, row: &Row) -> Range<u64> {
        let unproved = (self.unproved.iter()).find(|it| row.sequences().contains(it));
        row.used(&(unproved.copied().unwrap_or(0)..u64::MAX))
    }
}

impl Rules {
    /// What to do next about `asked`, or else about what is pending. `top` and `closed` are from a read that began after
    /// `books` were taken. `has_word` if the user has checked that no other copy paid it, up to this very read.
    pub fn turn(
        &self,
        asked: Option<Asked<'_>>,
        books: &Books,
        (top, closed): (&Row, &[Row]),
        has_word: bool,
    ) -> Turn {
        if let Some(turn) = books.verdict(asked) {
            return turn;
        }
        let newest = books.newest.as_ref().map(|it| it.transfer);
        if newest.is_some_and(|it| it.sequence >= top.next) {
            return Turn::Deliver(top.next);
        }

        let is = |earlier: &Earlier, like| asked.is_some_and(|it| it.likeness(earlier) == like);
        for pending in &books.pending {
            let transfer = pending.transfer;
            let row = (closed.iter()).find(|row| row.lane() == transfer.lane().number);
            let standing = match row {
                Some(row) => self.standing(&transfer, row, true),
                None if transfer.sequence < top.next => Standing::Settled,
                None => Standing::Open,
            };
            match (standing, is(pending, Likeness::Same)) {
                (Standing::Open, _) => return Turn::Send(transfer),
                (Standing::Void, _) => return Turn::Void(transfer),
                (Standing::Held, true) => return Turn::Held(transfer),
                (Standing::Held, false) => {}
                (Standing::Settled, false) if has_word => {}
                (Standing::Settled, _) => {
                    return Turn::Recall(transfer.sequence..transfer.sequence + 1);
                }
            }
        }
        let Some(asked @ Asked { transfer, .. }) = asked else {
            return Turn::Idle;
        };

        if !has_word {
            let mut gaps = closed.iter().chain([top]).map(|row| books.gap(row));
            if let Some(gap) = gaps.find(|gap| !gap.is_empty()) {
                return Turn::Recall(gap);
            }
            let alike = books.certified.iter().find(|it| is(it, Likeness::Alike));
            if let Some(slot) = alike.map(|it| it.transfer.sequence).or(books.changed) {
                return Turn::Alike(slot);
            }
            if let Some(row) = (closed.iter()).find(|row| self.may_hide(row, transfer.amount)) {
                return Turn::MayBeHeld(row.next);
            }
        }
        if self.spare(top) < transfer.amount.into() {
            return Turn::Unfunded(self.spare(top));
        }
        // A third rival for a contested slot would be held with the other two.
        if (top.undecided || !books.is_alone(top)) && books.looked_at != Some(top.next) {
            return Turn::Look;
        }
        let at = |sequence, transfer| Transfer {
            sequence,
            ..transfer
        };
        let last = newest.filter(|it| it.sequence + 1 == top.next);
        match asked.marker() {
            Some(marker) if last.is_none_or(|it| it != at(it.sequence, marker)) => {
                Turn::Mark(at(top.next, marker))
            }
            _ => Turn::Sign(at(top.next, transfer)),
        }
    }
}
