//! What each class of caller may make a validator hold.
//!
//! A caller has a share of two budgets:
//!
//! - **Traffic** covers a request from before its frame is read until the rules have had it, a lookup while it
//!   waits, and an answer that the rules made until it is sent. So a caller that sends too much, or reads too
//!   little, is no longer read.
//! - **Lookups** covers an answer from the disk, from before it is read until it is sent. It is apart because a
//!   waiting lookup holds traffic, and waiting for more of the same budget could deadlock.
//!
//! A known key also has a [`Share`] for its datagrams, over all of its connections and our link to it.
//!
//! Keys that the validator knows each have room of their own. Only strangers compete, by address.

use crate::Config;
use lantern_net::{Budget, Counts, Identity, Share, Shares};
use lantern_protocol::{Network, ValidatorId, wire::MAX_FRAME};
use lantern_validator_rules::Source;
use std::sync::Arc;

const MIB: usize = 1 << 20;

/// Listed gateways' traffic, which they divide equally: 1.3 s of batches at a million transfers a second. That is two of each
/// gateway's windows, so an honest one never fills it, and one that ignores its window waits in its own socket.
const GATEWAYS_TRAFFIC: usize = 192 * MIB;
/// Three of the largest batches, to keep as many threads busy.
const LEAST_TRAFFIC: usize = 4 * MIB;
const MOST_TRAFFIC: usize = 24 * MIB;

/// A peer's requests wait while it is in debt, so more room would only let Byzantine validators send more in advance.
const PEER_TRAFFIC: usize = MIB / 4;

/// A gateway polls feeds for all of its merchants, and needs enough to keep every lookup thread busy.
const GATEWAY_LOOKUPS: usize = 16 * MIB;
/// Three answers at once. Byzantine validators can each keep this full, so it is no more.
const PEER_LOOKUPS: usize = 8 * MIB;

/// What all strangers may hold of each budget, and what one address may.
const STRANGERS: usize = 64 * MIB;
const ONE_STRANGER: usize = 24 * MIB;

/// Whose room something takes.
#[derive(Clone)]
pub(crate) struct Payer {
    pub identity: Identity,
    pub traffic: Budget,
    pub lookups: Budget,
}

struct Class {
    traffic: Budget,
    lookups: Budget,
}

pub(crate) struct Budgets {
    /// Each listed gateway's share of traffic.
    pub gateway_traffic: usize,
    gateways: Class,
    peers: Class,
    /// Validators' messages that listed gateways relay, and the answers to them. This is not their authors' usual
    /// room, since a gateway can repeat such a message.
    relayed: Class,
    strangers: Class,
    gateways_shares: Vec<Share>,
    peers_shares: Vec<Share>,
    network: Arc<Network>,
}

impl Class {
    /// For `members` who can never take each other's room, even with a frame that is larger than a share.
    fn reserved(members: usize, traffic: usize, lookups: usize) -> Self {
        let budget = |share| Budget::new(members.max(1) * 2 * (share + MAX_FRAME), share);
        Self {
            traffic: budget(traffic),
            lookups: budget(lookups),
        }
    }

    fn payer(&self, identity: Identity) -> Payer {
        Payer {
            identity,
            traffic: self.traffic.clone(),
            lookups: self.lookups.clone(),
        }
    }
}

impl Budgets {
    pub fn new(config: &Config, network: Arc<Network>) -> Self {
        let gateways = config.gateways.len();
        let gateway_traffic =
            (GATEWAYS_TRAFFIC / gateways.max(1)).clamp(LEAST_TRAFFIC, MOST_TRAFFIC);
        let shares = Shares::default();
        let strangers = || Budget::new(STRANGERS, ONE_STRANGER);
        Self {
            gateway_traffic,
            gateways: Class::reserved(gateways, gateway_traffic, GATEWAY_LOOKUPS),
            peers: Class::reserved(network.size(), PEER_TRAFFIC, PEER_LOOKUPS),
            relayed: Class::reserved(network.size(), LEAST_TRAFFIC, LEAST_TRAFFIC),
            strangers: Class {
                traffic: strangers(),
                lookups: strangers(),
            },
            gateways_shares: (0..gateways).map(|_| shares.for_gateway()).collect(),
            peers_shares: network.validators().map(|_| shares.for_peer()).collect(),
            network,
        }
    }

    /// A stranger has none, and so no datagrams.
    pub fn share(&self, source: Source) -> Option<&Share> {
        match source {
            Source::Gateway(index) => self.gateways_shares.get(index as usize),
            Source::Validator(id) => self.peers_shares.get(usize::from(id)),
            Source::Stranger(_) => None,
        }
    }

    /// What each known key's connections have done about lost packets, and its class.
    pub fn counts(&self) -> impl Iterator<Item = (String, Counts)> {
        let classes = [
            ("gateway", &self.gateways_shares),
            ("peer", &self.peers_shares),
        ];
        classes.into_iter().flat_map(|(class, shares)| {
            shares
                .iter()
                .map(move |share| (class.to_owned(), share.counts()))
        })
    }

    pub fn payer(&self, source: Source, identity: Identity) -> Payer {
        match source {
            Source::Gateway(_) => self.gateways.payer(identity),
            Source::Validator(_) => self.peers.payer(identity),
            Source::Stranger(_) => self.strangers.payer(identity),
        }
    }

    /// Who pays for a relayed message by `author`, if there is such a validator.
    pub fn author(&self, author: ValidatorId) -> Option<Payer> {
        Some(
            self.relayed
                .payer(Identity::key(*self.network.committee().key(author)?)),
        )
    }

    /// The bytes that each class holds.
    pub fn held(&self) -> [(&'static str, usize); 4] {
        let classes = [
            ("gateway", &self.gateways),
            ("peer", &self.peers),
            ("relayed", &self.relayed),
            ("stranger", &self.strangers),
        ];
        classes.map(|(name, class)| (name, class.traffic.held() + class.lookups.held()))
    }
}
