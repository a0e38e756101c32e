//! The settings against attacks on checkpoints, and the metrics that show who attacks.

use crate::{Config, Error};
use lantern_net::{read_json_if_there, write_json};
use lantern_protocol::{
    Committee, Generation, Network, ValidatorId,
    wire::{Conduct, PeerConduct},
};
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

/// A cut lists 65,536 entries at most, and both meters together must stay well below that in the 13 s that it covers.
const MOST_DELIVERIES_PER_S: u16 = 1_024;

/// Refuses settings that would stop checkpoints, or cut the validator in seat `me` off from every quorum.
pub(crate) fn check(config: &Config, network: &Network, me: ValidatorId) -> Result<(), Error> {
    let (last, most) = (network.size() - 1, network.faults());
    let why = if config.deliveries_per_s.get() > MOST_DELIVERIES_PER_S {
        format!("`deliveries_per_s` may be {MOST_DELIVERIES_PER_S} at most")
    } else if let Some(seat) = config.shun.last().filter(|&&it| usize::from(it) > last) {
        format!("`shun` names seat {seat}, and the last is {last}")
    } else if config.shun.contains(&me) {
        format!("`shun` names seat {me}, which is this validator's own")
    } else if config.shun.len() > most {
        format!(
            "`shun` names {} seats, and may name {most}",
            config.shun.len()
        )
    } else {
        return Ok(());
    };
    Err(Error::Defences(why))
}

/// Those of the `listed` seats that have the keys which they had when they were first listed. An operator shuns a key, and not
/// its successor. The store remembers which.
pub(crate) fn still_shunned(
    store: &Path,
    committee: &Committee,
    listed: &BTreeSet<ValidatorId>,
) -> BTreeSet<ValidatorId> {
    let path = store.join("shunned.json");
    let noted: BTreeMap<ValidatorId, Generation> =
        (read_json_if_there(&path).ok().flatten()).unwrap_or_default();
    let key_of = |seat| *noted.get(&seat).unwrap_or(&committee.generation(seat));
    let keys = BTreeMap::from_iter(listed.iter().map(|&seat| (seat, key_of(seat))));
    if keys != noted
        && let Err(error) = write_json(&path, &keys)
    {
        tracing::warn!(%error, "cannot note which keys are shunned");
    }

    let (held, left): (BTreeSet<_>, _) =
        (listed.iter()).partition(|&&seat| key_of(seat) >= committee.generation(seat));
    if !left.is_empty() {
        tracing::warn!(seats = ?left, "these have new keys, which are not shunned; take them out of `shun`");
    }
    held
}

pub(crate) fn register(conduct: &Conduct, registry: &mut Registry) {
    type ByPeer<M> = Family<[(&'static str, ValidatorId); 1], M>;
    let labelled = || (0..).map(|peer| [("peer", peer)]).zip(&conduct.peers);
    let counter = |value: fn(&PeerConduct) -> u64| {
        let family = ByPeer::<Counter>::default();
        labelled().for_each(|(label, peer)| _ = family.get_or_create(&label).inc_by(value(peer)));
        family
    };
    let gauge = |value: fn(&PeerConduct) -> i64| {
        let family = ByPeer::<Gauge>::default();
        labelled().for_each(|(label, peer)| _ = family.get_or_create(&label).set(value(peer)));
        family
    };

    registry.register(
        "withheld_votes",
        "Transfers that a peer signed for someone else, while it ignored the batches that would finish them",
        counter(|peer| peer.withheld),
    );
    registry.register(
        "fetched_receipts",
        "Receipts fetched from a peer",
        counter(|peer| peer.receipts_fetched),
    );
    registry.register(
        "endorsement_time_seconds",
        "When a peer's signature on a state last came, or 0",
        gauge(|peer| (peer.endorsed_at / 1_000) as i64),
    );
    registry.register(
        "shunned",
        "1 if it shuns a peer",
        gauge(|peer| peer.is_shunned.into()),
    );
}
