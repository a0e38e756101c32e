//! Wastes the gateways' time and their links to honest validators.

use super::{Mouth, Overheard, To};
use lantern_protocol::{
    EntryId, Millis, ValidatorId, encode,
    wire::{AccountInfo, RelayPayload, RelayedMessage, Reply, Request, RequestFrame},
};
use lantern_validator_rules::Connection;
use std::collections::BTreeMap;

/// About two thirds of what one core can verify. With more, its own votes would queue behind them.
const SIGNATURES_PER_MS: usize = 100;
/// How long a gateway relays after it has offered to, and how long one that is silent is remembered.
const REMEMBERED: Millis = 15_000;
/// The least time between two rounds of relayed messages.
const RELAY_EVERY: Millis = 10;

#[derive(Default)]
pub struct GatewayFlood {
    /// When each gateway was last sent signatures.
    sent_at: BTreeMap<Connection, Millis>,
    /// The gateways that have offered to relay, each with the id of its offer, and when it came.
    offers: BTreeMap<Connection, (u64, Millis)>,
    next_relayed: Millis,
}

impl GatewayFlood {
    /// Sends `gateway` an answer to nothing, full of good signatures, in the hope that it checks before it looks.
    pub fn send_signatures(
        &mut self,
        mouth: &mut Mouth,
        gateway: Connection,
        overheard: &Overheard,
    ) {
        let now = mouth.now.steady;
        self.sent_at
            .retain(|_, sent_at| now < *sent_at + REMEMBERED);
        let last = self.sent_at.insert(gateway, now).unwrap_or(now);

        let locks = overheard.newest((now - last) as usize * SIGNATURES_PER_MS);
        if !locks.is_empty() {
            let look = AccountInfo {
                account: None,
                depth: 0,
                locks,
                proof: None,
            };
            mouth.reply((gateway, 0), Reply::AccountInfo(Box::new(look)));
        }
    }

    pub fn offered(&mut self, mouth: &Mouth, (gateway, id): To) {
        self.offers.insert(gateway, (id, mouth.now.steady));
    }

    /// Has every gateway that will relay ask each of `victims` for `entries`. The request is small, and its answer
    /// takes megabytes of the link on which that victim's votes travel.
    pub fn send_relayed(
        &mut self,
        mouth: &mut Mouth,
        victims: &[ValidatorId],
        entries: &[EntryId],
    ) {
        let now = mouth.now.steady;
        self.offers
            .retain(|_, (_, offered_at)| now < *offered_at + REMEMBERED);
        if now < self.next_relayed || self.offers.is_empty() {
            return;
        }
        self.next_relayed = now + RELAY_EVERY;

        let payload = encode(&RelayPayload::Request(RequestFrame {
            id: 0,
            request: Request::Fetch(entries.to_vec()),
        }));
        for &victim in victims {
            let relayed = mouth.sign(RelayedMessage {
                generation: mouth.generation(),
                to: victim,
                payload: payload.clone(),
            });
            for (&gateway, &(id, _)) in &self.offers {
                mouth.reply((gateway, id), Reply::Relayed(relayed.clone()));
            }
        }
    }
}
