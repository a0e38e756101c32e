//! The steps of a signer that pays one transfer at a time, and whose outbox is all in [`Books`].

use crate::{Asked, Earlier, Footing, Likeness, Row, Rules, Standing, Turn};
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
    /// The next slot as it was when this call last [looked](Errand::Look), and saw to what it found.
    pub looked_at: Option<u64>,
    /// Whether the payment was called off while this call ran.
    pub is_called_off: bool,
    /// The slot of the payment, if it is being cancelled. What came before was found not to be it, when it was signed.
    pub since: u64,
}

/// What to do next for one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Errand {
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
    /// Refuse: its owner's last word was to cancel it, so only a new call may pay it.
    CalledOff,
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
    pub fn verdict(&self, asked: Option<Asked<'_>>) -> Option<Errand> {
        let Some(asked) = asked else {
            return self.pending.is_empty().then_some(Errand::Idle);
        };
        let likeness = |earlier: &Earlier| match asked.likeness(earlier) {
            Likeness::Same if earlier.transfer.sender != asked.transfer.sender => Likeness::Reused,
            likeness => likeness,
        };
        let mut all = self.certified.iter().chain(&self.pending);
        match (self.certified.iter()).find(|it| likeness(it) == Likeness::Same) {
            Some(paid) => Some(Errand::Paid(paid.transfer)),
            None => (all.any(|it| likeness(it) == Likeness::Reused)).then_some(Errand::Reused),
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
        row.used(&(unproved.copied().unwrap_or(0).max(self.since)..u64::MAX))
    }
}

impl Rules {
    /// What to do next about `asked`, or else about what is pending. `top` and `closed` are from a read that began after
    /// `books` were taken. `has_word` if the user has checked that no other copy paid it, up to this very read.
    pub fn errand(
        &self,
        asked: Option<Asked<'_>>,
        books: &Books,
        (top, closed): (&Row, &[Row]),
        has_word: bool,
    ) -> Errand {
        let made = books.verdict(asked);
        let first = self.first_errand(asked, books, (top, closed), has_word);
        let Some(asked @ Asked { transfer, .. }) = asked else {
            return made.or(first).unwrap_or(Errand::Idle);
        };

        let mut gaps = closed.iter().chain([top]).map(|row| books.gap(row));
        let gap = gaps.find(|gap| !gap.is_empty());
        let alike = (books.certified.iter()).filter(|it| asked.likeness(it) == Likeness::Alike);
        let mut alike = alike.map(|it| it.transfer.sequence).chain(books.changed);
        let alike = alike.find(|it| *it >= books.since);
        let hiding = self.hiding_place(closed, transfer.amount);
        let at = |sequence, transfer| Transfer {
            sequence,
            ..transfer
        };
        let newest = books.newest.as_ref().map(|it| it.transfer);
        let last = newest.filter(|it| it.sequence + 1 == top.next);
        let marker =
            (asked.marker()).filter(|&it| last.is_none_or(|last| last != at(last.sequence, it)));

        let errand = match Self::turn(Footing {
            is_made: made.is_some(),
            is_taken: first.is_some(),
            is_whole: gap.is_none(),
            is_called_off: books.is_called_off,
            is_doubted: alike.is_some(),
            may_hide: hiding.is_some(),
            has_word,
            needed: transfer.amount.into(),
            spare: self.spare(top),
            is_undecided: top.undecided,
            is_alone: books.is_alone(top),
            has_looked: books.looked_at == Some(top.next),
            lacks_marker: marker.is_some(),
        }) {
            Turn::Made => made,
            Turn::Finish => first,
            Turn::Recall => gap.map(Errand::Recall),
            Turn::CalledOff => Some(Errand::CalledOff),
            Turn::Doubt => alike.map(Errand::Alike),
            Turn::MayBeHeld => hiding.map(Errand::MayBeHeld),
            Turn::Unfunded => Some(Errand::Unfunded(self.spare(top))),
            Turn::Look => Some(Errand::Look),
            Turn::Mark => marker.map(|it| Errand::Mark(at(top.next, it))),
            Turn::Sign => Some(Errand::Sign(at(top.next, transfer))),
        };
        errand.expect("each turn has the fact that led to it")
    }

    /// What must be seen to before anything new is signed.
    fn first_errand(
        &self,
        asked: Option<Asked<'_>>,
        books: &Books,
        (top, closed): (&Row, &[Row]),
        has_word: bool,
    ) -> Option<Errand> {
        if (books.newest.as_ref()).is_some_and(|it| it.transfer.sequence >= top.next) {
            return Some(Errand::Deliver(top.next));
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
                (Standing::Open, _) => return Some(Errand::Send(transfer)),
                (Standing::Void, _) => return Some(Errand::Void(transfer)),
                (Standing::Held, true) => return Some(Errand::Held(transfer)),
                (Standing::Held, false) => {}
                (Standing::Settled, false) if has_word => {}
                (Standing::Settled, _) => {
                    return Some(Errand::Recall(transfer.sequence..transfer.sequence + 1));
                }
            }
        }
        None
    }
}
