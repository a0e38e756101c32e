//! Carrying letters between validators that can reach the gateway but not each other.
//!
//! A letter is signed by its writer, so the gateway adds nothing and need not read it. It carries only
//! letters from or to a validator that it lately offered to help, and only so many bytes from each
//! writer. So a liar cannot use it as a pipe, or fill the links that its batches need.

use super::context::Context;
use lantern_protocol::{
    Millis, Signed, ValidatorId,
    wire::{Letter, Request},
};

/// For a validator that answers promptly, and for one that does not. That one is more likely overloaded
/// than cut off, and letters would add to its load.
const OFFER_EVERY: (Millis, Millis) = (1_000, 10_000);
const OFFER_LASTS: Millis = 15_000;

/// Offers to carry letters for validators that seem unable to catch up by themselves.
pub fn offer(context: &mut Context, mut behind: Vec<ValidatorId>) {
    let now = context.now;
    behind.retain(|&validator| {
        let every = if context.peers.is_prompt(validator) {
            OFFER_EVERY.0
        } else {
            OFFER_EVERY.1
        };
        let due = context
            .peers
            .relayed(validator)
            .filter(|last| last.is_none_or(|at| now >= at + every));
        due.map(|last| *last = Some(now)).is_some()
    });
    if behind.is_empty() {
        return;
    }

    // A validator writes to every peer that is silent, and some are down for everyone. Letters to those would
    // only be dropped here, after taking the link that its votes come back on.
    let reachable = context
        .peers
        .up()
        .filter(|&validator| context.peers.is_heard(validator, now))
        .collect();
    context.ask(behind, Request::Relay(reachable));
}

pub fn carry(context: &mut Context, from: ValidatorId, letter: Signed<Letter>) {
    let (now, to) = (context.now, letter.statement.to);
    let offered = [from, to].into_iter().any(|validator| {
        context
            .peers
            .relayed(validator)
            .and_then(|at| *at)
            .is_some_and(|at| now < at + OFFER_LASTS)
    });
    if offered
        && letter.signer == from
        && to != from
        && context.peers.is_up(to)
        && context.peers.relay_limit(from).pay(
            &context.network,
            letter.statement.mail.len(),
            lantern_safety::Instant(now),
        )
    {
        context.ask(vec![to], Request::Letter(letter));
    }
}
