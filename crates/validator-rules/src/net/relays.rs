//! Which relays carry this validator's relayed messages, and how many bytes of them.
//!
//! Anyone may offer to relay, and anyone who relays may drop what it is given. So a relayed message goes to up to three
//! relays: the one that last brought an answer, a listed gateway, and one of the rest, the last two in turn.
//! Unauthenticated callers' offers cannot push out a listed gateway's, or use up its bytes.
//!
//! A relayed message that answers is charged to the validator that asked. A relay's link also carries votes, and a
//! Byzantine validator could otherwise fill it by asking for a checkpoint's chunks, at 200 bytes a time.

use crate::{
    caller::{Connection, Return, Source},
    tuning::net::MAX_UNLISTED_RELAYS,
};
use lantern_core::{OFFER_LASTS, RelayLimit};
use lantern_protocol::{Network, ValidatorId};
use lantern_safety::Instant;
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug)]
struct Offer {
    way: Return,
    until: Instant,
    /// The validators that the relay says it can reach, in rising order.
    reaches: Vec<ValidatorId>,
}

/// Whose rate limit pays for a relayed message that asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Payer {
    Gateway(u16),
    Proven,
    /// Offers are free to make, so all other relays share one.
    Unproven,
}

/// A relay, as far as its answers are charged. Unlisted ones come first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Route {
    Unlisted(Connection),
    Gateway(u16),
}

/// What may be sent back through one relay. Half is for whoever asks first, so that a lone validator that is cut
/// off catches up quickly. Half is in equal parts, so that Byzantine validators cannot take it all.
#[derive(Debug, Default)]
struct ReturnLimits {
    common: RelayLimit,
    own: BTreeMap<ValidatorId, RelayLimit>,
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    /// Listed gateways' offers, one for each. The front is next in turn.
    listed: VecDeque<Offer>,
    /// The others, one for each connection, since an honest relay may share its address with an attacker.
    unlisted: VecDeque<Offer>,
    /// The relay that last brought an answer.
    proven: Option<Connection>,
    limits: BTreeMap<Payer, RelayLimit>,
    return_limits: BTreeMap<Route, ReturnLimits>,
}

impl Relays {
    /// Takes an offer, from whoever `way` leads to, to carry relayed messages to the validators in `reaches`.
    pub fn offer(&mut self, way: Return, reaches: Vec<ValidatorId>, now: Instant) {
        let offer = Offer {
            way,
            until: now + OFFER_LASTS,
            reaches,
        };
        if let Source::Gateway(_) = way.source {
            self.listed.retain(|other| other.way.source != way.source);
            return self.listed.push_front(offer);
        }

        self.unlisted
            .retain(|other| other.way.connection != way.connection);
        if self.unlisted.len() >= MAX_UNLISTED_RELAYS {
            self.drop_an_unlisted_offer();
        }
        self.unlisted.push_front(offer);
    }

    /// Drops the oldest offer of whoever has made most, sparing the proven relay.
    fn drop_an_unlisted_offer(&mut self) {
        let mut made = BTreeMap::<Source, usize>::new();
        for offer in &self.unlisted {
            *made.entry(offer.way.source).or_default() += 1;
        }

        let unproven = self
            .unlisted
            .iter()
            .enumerate()
            .filter(|(_, offer)| Some(offer.way.connection) != self.proven);
        let victim =
            unproven.min_by_key(|(_, offer)| (usize::MAX - made[&offer.way.source], offer.until));
        if let Some((index, _)) = victim {
            self.unlisted.remove(index);
        }
    }

    /// Notes that `connection` has brought an answer.
    pub fn prove(&mut self, connection: Connection) {
        self.proven = Some(connection);
    }

    /// The relays for a relayed message that asks `peer`, of those whose rate limit can `pay` for it.
    ///
    /// A lost relayed message counts against its addressee. So the proven relay always gets a copy, or one relay that drops
    /// its turns would make every peer look as if it stalls.
    pub fn choose(
        &mut self,
        peer: ValidatorId,
        now: Instant,
        mut pay: impl FnMut(&mut RelayLimit) -> bool,
    ) -> Vec<Return> {
        let proven = self.proven;
        let mut chosen = Vec::new();
        for offers in [&mut self.listed, &mut self.unlisted] {
            offers.retain(|offer| now < offer.until);
            let reaches = |offer: &Offer| offer.reaches.binary_search(&peer).is_ok();
            let is_proven = |offer: &Offer| Some(offer.way.connection) == proven;
            chosen.extend(
                offers
                    .iter()
                    .find(|offer| is_proven(offer) && reaches(offer))
                    .map(|offer| offer.way),
            );

            let next = offers
                .iter()
                .position(|offer| !is_proven(offer) && reaches(offer));
            if let Some(offer) = next.and_then(|index| offers.remove(index)) {
                chosen.push(offer.way);
                offers.push_back(offer);
            }
        }

        chosen.retain(|way| {
            let payer = match way.source {
                Source::Gateway(gateway) => Payer::Gateway(gateway),
                _ if Some(way.connection) == proven => Payer::Proven,
                _ => Payer::Unproven,
            };
            pay(self.limits.entry(payer).or_default())
        });
        chosen
    }

    /// Whether an answer to `author` could go back by `way` just now. If not, it is not worth reading from disk.
    pub fn may_answer(&self, way: Return, author: ValidatorId, now: Instant) -> bool {
        self.return_limits.get(&route(way)).is_none_or(|limits| {
            limits.common.is_allowed(now)
                || limits
                    .own
                    .get(&author)
                    .is_none_or(|own| own.is_allowed(now))
        })
    }

    /// Charges `author` for the `bytes` that answers it by `way`. Returns whether that may be sent.
    pub fn pay_for_answer(
        &mut self,
        network: &Network,
        way: Return,
        author: ValidatorId,
        bytes: usize,
        now: Instant,
    ) -> bool {
        // Forgetting a connection's debts gives it no more than dialling again would.
        if self.return_limits.len() > MAX_UNLISTED_RELAYS + self.listed.len()
            && let Some(oldest) = self.return_limits.first_entry()
            && matches!(oldest.key(), Route::Unlisted(_))
        {
            oldest.remove();
        }

        let limits = self.return_limits.entry(route(way)).or_default();
        limits.common.pay_from_part(network, 2, bytes, now)
            || limits.own.entry(author).or_default().pay_from_part(
                network,
                2 * network.size(),
                bytes,
                now,
            )
    }
}

fn route(way: Return) -> Route {
    match way.source {
        Source::Gateway(gateway) => Route::Gateway(gateway),
        Source::Validator(_) | Source::Stranger(_) => Route::Unlisted(way.connection),
    }
}
