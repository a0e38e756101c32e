//! What honest wallets do: keep each signed transfer, and send the same bytes until there is a receipt.
//!
//! When and where they send it again is their retry policy, and there are two. Neither uses I/O or a clock.

mod impatient;
mod shipped;
mod tables;

pub use tables::BySender;

use crate::{measure::Micros, traffic::Due};
use lantern_protocol::{SignedTransfer, Slot, Transfer, api::Code};
use lantern_wallet_rules::Condition;

/// The most senders that act in one call. A crowd of retries must not hold up the rows that come due.
const MAX_WOKEN: usize = 1024;

/// A retry policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Retry {
    /// As the SDKs do: stay with one gateway while it lives, and add another if it ails, or after five seconds.
    Shipped,
    /// The harder test: move on after a second without a receipt, and withdraw nothing.
    Impatient,
}

/// Why a gateway let go of a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Setback {
    /// The reason.
    pub code: Code,
    /// How long it said to wait.
    pub retry_after_ms: Option<u32>,
}

/// What is to be sent to one gateway.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outgoing {
    /// Transfers to confirm.
    pub transfers: Vec<SignedTransfer>,
    /// Slots that it was given, and is no longer asked for.
    pub withdrawn: Vec<Slot>,
}

/// Every sender that still lacks a receipt, under one policy. Gateways are named by their indexes.
pub trait Senders: Send {
    /// Whether every transfer has its receipt.
    fn is_empty(&self) -> bool;

    /// Takes a transfer that has come due.
    fn pay(&mut self, due: Due, now: Micros);

    /// Takes a verified receipt from `gateway`. Returns the payment that it ends, unless that had one already.
    fn confirm(&mut self, gateway: usize, transfer: &Transfer, now: Micros) -> Option<Due>;

    /// Takes the word of `gateway` that it has let go of `slot`. Returns the transfer, if it was waiting there.
    fn release(
        &mut self,
        gateway: usize,
        slot: Slot,
        why: Setback,
        now: Micros,
    ) -> Option<Transfer>;

    /// Notes whether `gateway` answers. If it has stopped, its senders move at once.
    fn set_answering(&mut self, gateway: usize, answering: bool, now: Micros);

    /// Notes what the gateways' pulses show, for a policy that heeds those.
    fn set_conditions(&mut self, _conditions: Vec<Condition>, _now: Micros) {}

    /// Sends again whatever has waited long enough.
    fn wake(&mut self, now: Micros);

    /// Takes what is to be sent to `gateway`.
    fn outgoing(&mut self, gateway: usize) -> Outgoing;

    /// How many transfers have been sent again since the last call.
    fn take_resent(&mut self) -> u64;
}

impl Retry {
    /// Senders that use the gateways at `urls`, and prefer the `near` ones.
    pub fn senders(self, urls: &[String], near: &[usize]) -> Box<dyn Senders> {
        match self {
            Self::Shipped => Box::new(shipped::Shipped::new(urls, near)),
            Self::Impatient => Box::new(impatient::Outboxes::new(urls.len(), near)),
        }
    }
}

#[cfg(test)]
fn due(sequence: u64) -> Due {
    use crate::traffic::{Act, Row};
    use lantern_protocol::{Address, Reference, Signature};

    let transfer = Transfer {
        sender: Address([0; 32]),
        sequence,
        recipient: Address([9; 32]),
        amount: 1,
        reference: Reference([0; 16]),
    };
    let row = Row {
        at_us: 0,
        from: 0,
        to: 1,
        amount: 1,
        act: Act::Pay,
    };
    Due {
        row,
        signed: SignedTransfer {
            transfer,
            signature: Signature([0; 64]),
        },
        tainted: false,
    }
}
