//! Whether a wallet has made a payment already, what it does when its key has signed twice, and how it calls a payment off.
//!
//! These are pure functions of a [`Row`], which a quorum read gives, and of what is [`Known`] to bear the account's
//! signature. A gateway can forge neither, so none of its lies makes a wallet hold more. A driver stores what it is told
//! to sign before it sends it, and then asks again: so it may be killed at any step.
//!
//! `docs/wallet-cases.json` records their answers, for wallets in other languages.
//!
//! A [`Route`] says which gateways a transfer is sent to, and when, given their [`Health`].

mod call_off;
mod closed;
mod errand;
mod gateways;
mod health;
mod ids;
mod known;
mod marker;
mod paid;
mod route;
mod row;
mod thaw;
mod turn;

pub use call_off::{CALL_OFF, CallOff, Sending, Till, call_off_of, calls_off};
pub use closed::{Closed, Hold, REFUND, Standing};
pub use errand::{Books, Errand};
pub use gateways::gateway_rank;
pub use health::COPY_AFTER;
pub use health::{Condition, DETOUR, Health, Outlook, PULSE_INTERVAL, until_next_pulse};
pub use known::Known;
pub use marker::{MARKER_STEM, has_nonce, is_marker, marker, marker_of_run, reach};
pub use paid::{
    Asked, Contents, Earlier, Likeness, contents, names_nothing, nonce, order_key, order_of, stamp,
};
pub use route::{Choices, Move, Route, Setback};
pub use row::{Row, slots_used};
pub use thaw::{Step, Wish};
pub use turn::{Footing, Turn};

use lantern_protocol::{Account, Address};
use std::time::Duration;

/// How long a transfer that is on its way may take to settle, before a wallet gives it up for stuck. Validators finish
/// an overdue lock within about a second. To wait too little is safe, but may cost a reserve.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// The rules, for one account.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    owner: Address,
    reserve: u64,
}

impl Rules {
    /// The rules for `owner`, on a network with this `reserve`.
    pub fn new(owner: Address, reserve: u64) -> Self {
        Self { owner, reserve }
    }

    fn account(&self, row: &Row) -> Account {
        Account {
            address: self.owner,
            next: row.next,
            balance: (row.credited.saturating_sub(row.debited).try_into()).unwrap_or(u64::MAX),
            debited: row.debited,
        }
    }

    /// What `row` can still pay.
    pub fn spare(&self, row: &Row) -> u128 {
        row.credited
            .saturating_sub(row.debited.saturating_add(self.reserve.into()))
    }
}
