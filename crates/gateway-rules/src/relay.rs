//! Relaying messages between validators that can reach the gateway but not each other.
//!
//! Such a message is a `RelayedMessage`. Its writer signs it, so the gateway adds nothing and need not read it. The gateway
//! relays only from or to a validator that it lately offered to help, and only so many bytes from each writer. So a
//! Byzantine validator cannot use it as a pipe, or fill the links that its batches need. What it asks others to write is [rationed](fetches) too.

mod fetches;

use super::{context::Context, tuning::peers::POLL_INTERVAL};
pub use fetches::Fetches;
use lantern_core::{LONGEST_WAIT, OFFER_LASTS};
use lantern_protocol::{
    Signed, ValidatorId,
    wire::{RelayedMessage, Request},
};

/// Offers to relay for validators that seem unable to catch up by themselves.
pub fn offer(context: &mut Context, mut behind: Vec<ValidatorId>) {
    let now = context.now;
    behind.retain(|&validator| {
        // One that answers slowly is more likely overloaded than cut off, and relaying would add to its load.
        let interval = if context.peers.is_prompt(validator) {
            POLL_INTERVAL
        } else {
            LONGEST_WAIT
        };
        let last_offer = context.peers.offered_relay(validator);
        last_offer.is_none_or(|last| now >= last + interval)
    });
    for &validator in &behind {
        context.peers.offer_relay(now, validator);
    }
    if behind.is_empty() {
        return;
    }

    // A validator writes to every peer that is silent, and some are down for everyone. Relayed messages to those would
    // only be dropped here, after taking the link that its votes come back on.
    let reachable = context
        .peers
        .up()
        .filter(|&validator| context.peers.is_heard(validator, now))
        .collect();
    context.ask(behind, Request::OfferToRelay(reachable));
}

/// Relays a `relayed` that came on the link of `from`, if the rules above allow it.
pub fn carry(
    context: &mut Context,
    fetches: &mut Fetches,
    from: ValidatorId,
    relayed: Signed<RelayedMessage>,
) {
    let now = context.now;
    let to = relayed.statement.to;
    if relayed.signer != from || to == from || !context.peers.is_up(to) {
        return;
    }

    let has_offer = |validator| {
        let last_offer = context.peers.offered_relay(validator);
        // Until the next offer, and then for as long as the validator holds that good.
        last_offer.is_some_and(|last| now < last + LONGEST_WAIT + OFFER_LASTS)
    };
    if !has_offer(from) && !has_offer(to) {
        return;
    }

    fetches.hear(now, &relayed);
    let bytes = relayed.statement.payload.len();
    if context
        .peers
        .relay_limit(from)
        .pay(&context.network, bytes, now)
    {
        fetches.send(context, relayed);
    }
}
