//! Calling a payment off.
//!
//! A signature cannot be taken back, so a wallet fills the slot with a payment to itself. That is a rival on purpose, and
//! whoever holds the first may still win. So it is signed late, and with its owner's consent. Only its receipt means
//! "cancelled".
//!
//! **The payment itself is never sent again, whoever shows it.** A gateway can show whatever it was once given. And a
//! validator that has locked the payment needs no help to finish it, so all that a wallet owes it is time.

use crate::{Known, REFUND, Row, Rules};
use lantern_protocol::{Reference, Transfer};
use serde::Serialize;

/// The reference of a transfer that calls another off. Every device signs the same bytes for one.
pub const CALL_OFF: Reference = Reference(*b"lantern/call-off");

/// Whether `transfer` is one with which a wallet takes a slot from its own payment: a call-off, or a refund.
pub fn calls_off(transfer: &Transfer) -> bool {
    transfer.recipient == transfer.sender && [CALL_OFF, REFUND].contains(&transfer.reference)
}

/// The transfer that calls `payment` off.
pub fn call_off_of(payment: &Transfer) -> Transfer {
    Transfer {
        recipient: payment.sender,
        amount: 1,
        reference: CALL_OFF,
        ..*payment
    }
}

/// Which of one slot's `rivals` to send in place of one's `own`. A call-off is its owner's last word, so that comes first.
pub(crate) fn instead_of(own: Option<Transfer>, rivals: &[Transfer]) -> Option<Transfer> {
    let call_off = rivals.iter().find(|it| calls_off(it));
    (call_off.or_else(|| rivals.iter().find(|it| Some(**it) != own))).copied()
}

/// When a payment at a till may be sent, in seconds since the Unix epoch. Its payer may have paid cash since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Till {
    /// The end of the last call that asked for this very payment.
    pub unasked_until: u64,
    /// When its link expires, if it does.
    pub expires: Option<u64>,
}

/// Whether a pending payment at a till may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Sending {
    /// Yes, by the call that asked for it.
    Send,
    /// Only if the user asks again. The user may call it off instead.
    Ask,
    /// Never again. It can only be called off.
    CallOff,
}

impl Till {
    /// The terms of a payment that its owner has asked to call off.
    pub const CANCELLED: Self = Self {
        unasked_until: 0,
        expires: Some(0),
    };

    /// The terms of one that its shop no longer wants.
    pub const CLOSED: Self = Self {
        unasked_until: 0,
        expires: Some(1),
    };

    /// Whether its owner has consented to a rival.
    pub fn is_cancelled(&self) -> bool {
        self.expires == Self::CANCELLED.expires
    }

    /// Whether it may be sent `now`.
    pub fn sending(&self, now: u64) -> Sending {
        match self.expires {
            Some(expires) if now >= expires => Sending::CallOff,
            _ if now >= self.unasked_until => Sending::Ask,
            _ => Sending::Send,
        }
    }
}

/// What to do next about a payment that is being called off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CallOff {
    /// Its slot has settled. The receipt says with which transfer.
    Settled,
    /// Send this, which is known for its slot: its call-off, or another device's transfer.
    Finish(Transfer),
    /// Sign nothing until its owner consents. A gateway that is given both could split the votes.
    Ask,
    /// Wait [a while](crate::PATIENCE), and read again. Validators finish what they hold, or are about to get.
    Wait,
    /// Sign this, add it to what is known, and send it.
    Fill(Transfer),
}

impl Rules {
    /// What to do about `transfer`, once every earlier slot of `row` has settled, and after so many `waits`. `consents` if
    /// its owner has cancelled it.
    pub fn call_off(
        &self,
        transfer: &Transfer,
        row: &Row,
        known: &Known,
        waits: u32,
        consents: bool,
    ) -> CallOff {
        let mut rivals = self.claims(row, known).concat();
        rivals.retain(|it| it.sequence == transfer.sequence);
        let is_shown = rivals.contains(transfer);
        match instead_of(Some(*transfer), &rivals) {
            _ if row.next > transfer.sequence => CallOff::Settled,
            Some(other) => CallOff::Finish(other),
            None if !consents => CallOff::Ask,
            None if waits <= is_shown.into() => CallOff::Wait,
            None => CallOff::Fill(call_off_of(transfer)),
        }
    }
}
