//! The ids of payments. A backend credits each id once, so none may ever name two.
//!
//! A slot is enough, unless the network was founded again, where sequences begin anew. The form depends only on the genesis, so
//! books that are lost and made again give each payment the id that it had.

use crate::records::Payment;
use lantern_protocol::{Digest, Network, Slot};

/// Makes the ids of one network's payments.
#[derive(Clone, Copy)]
pub(crate) struct PaymentIds(Option<Digest>);

impl PaymentIds {
    pub fn on(network: &Network) -> Self {
        Self(network.genesis().is_founded_again().then(|| network.id()))
    }

    /// The id of the payment in `slot`.
    pub fn of(self, slot: Slot) -> String {
        let id = Payment::id_of(slot);
        match self.0 {
            Some(network) => format!("{id}-{:.16}", network.to_string()),
            None => id,
        }
    }
}
