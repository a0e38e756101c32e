//! Keeping a seat's meaning the same on the sockets as in the rules.
//!
//! The rules know their peers only by seat, and turn to another committee between two inputs. A *seating* is the time between
//! two such turns. A message is dated by the seating in which it arrived, and counts only in that one.

use crate::hub::Hub;
use lantern_net::Link;
use lantern_protocol::{Address, ValidatorId, wire::Purpose};
use lantern_validator_rules::{Input, Source};
use std::{collections::BTreeMap, ops::Deref};
use tokio::sync::watch;

/// How often the rules have turned to another committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seating(u64);

pub(crate) type Seatings = watch::Sender<Seating>;

impl Hub {
    /// Only the rules' thread calls this, and before their next input.
    pub fn turn_to(&self, committee: u16) {
        let has_changed = self.network.committee().number() != committee;
        self.network.listen_to(committee);
        if has_changed {
            self.seatings.send_modify(|seating| seating.0 += 1);
        }
    }

    /// The present seating, unless `holder` has lost its seat. It is read first, so a later turn cannot go unnoticed.
    pub fn seating_of(&self, holder: Option<&(ValidatorId, Address)>) -> Option<Seating> {
        let seating = *self.seatings.borrow();
        let is_seated = |(seat, key): &(_, _)| self.network.committee().key(*seat) == Some(key);
        holder.is_none_or(is_seated).then_some(seating)
    }

    /// Whether the rules may have an `input` that arrived in that `seating`. Batches and certificates name their own committees.
    pub fn still_counts(&self, input: &Input, seating: Seating) -> bool {
        matches!(input, Input::Request(_, frame) if frame.request.purpose() == Purpose::Payment)
            || seating == *self.seatings.borrow()
    }

    /// Who calls with `key`, unless that is a stranger.
    pub fn source_of(&self, key: &Address) -> Option<Source> {
        let seat = self.network.committee().validator(key);
        let listed = || self.config.gateways.iter().rposition(|it| it == key);
        (seat.map(Source::Validator)).or_else(|| Some(Source::Gateway(listed()? as u16)))
    }

    /// Ends once a caller with `key` has gained or lost a seat, since it was taken for `source`.
    pub async fn reseats(&self, key: Address, source: Source) {
        let differs = |_: &Seating| self.network.committee().validator(&key) != source.validator();
        _ = self.seatings.subscribe().wait_for(differs).await;
    }
}

type Dial = Box<dyn Fn(ValidatorId) -> Option<Link>>;

/// A link to each peer, by seat.
#[derive(Default)]
pub(crate) struct Links {
    open: BTreeMap<ValidatorId, Link>,
    /// Dials whoever holds a seat now, unless that is this validator.
    dial: Option<Dial>,
}

impl Links {
    pub fn new(dial: impl Fn(ValidatorId) -> Option<Link> + 'static) -> Self {
        Self {
            open: BTreeMap::new(),
            dial: Some(Box::new(dial)),
        }
    }

    /// Hangs up on each key that has lost its seat, and dials each that has none.
    pub fn redial(&mut self, hub: &Hub) {
        let Some(dial) = &self.dial else { return };
        let committee = hub.network.committee();
        (self.open).retain(|&seat, link| committee.key(seat) == Some(&link.dialer().server()));
        for seat in hub.network.validators() {
            if !self.open.contains_key(&seat) {
                self.open.extend(dial(seat).map(|link| (seat, link)));
            }
        }
    }
}

impl Deref for Links {
    type Target = BTreeMap<ValidatorId, Link>;

    fn deref(&self) -> &Self::Target {
        &self.open
    }
}

#[cfg(test)]
#[test]
fn what_a_key_sent_never_counts_once_its_seat_means_another() {
    use crate::verify::tests::{hub, key};
    use lantern_protocol::{wire::*, *};

    let hub = hub();
    let network = &hub.network;
    let descriptor = Descriptor::taking(1, "new", network, &key(9), network.id(), "test:1");
    let roster = Roster {
        number: 1,
        previous: network.id(),
        protocol: Protocol::NEWEST,
        descriptors: vec![descriptor.unwrap()],
    };
    let (turn, step) = (1, Step::Open);
    let sign = |signer| BallotSignature {
        signer,
        signature: Signed::new(
            network,
            signer,
            &key(signer as u8),
            roster.ballot(turn, step),
        )
        .signature,
    };
    let signatures = [0, 2, 3].map(sign).into();
    let mut rosters = Rosters::new(network);
    assert!(rosters.learn(ProvedRoster {
        roster,
        turn,
        step,
        signatures
    }));
    let (id, reply) = (0, Reply::Rejected(RequestError::NotKept));
    let input = Input::Reply(1, ReplyFrame { id, reply }.verified(network).unwrap());

    // A handover turns back and forth. Learning of a committee is no turn.
    network.follow(&rosters);
    let mut earlier = Vec::new();
    for (holder, next, committee) in [(1, 9, 1), (9, 1, 0), (1, 9, 1)] {
        let seating_of = |seed| hub.seating_of(Some(&(1, key(seed).address())));
        let arrived = seating_of(holder).unwrap();
        assert!(hub.still_counts(&input, arrived) && seating_of(next).is_none());
        earlier.push(arrived);
        hub.turn_to(committee);
        assert!(!earlier.iter().any(|&it| hub.still_counts(&input, it)));
    }
}
