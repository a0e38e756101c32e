//! Keeping the validators' keys for short receipts. Only a key's own process gives one, so nobody does once that is retired.
//!
//! A gateway saves each before it makes a receipt with it. So whichever has made a short receipt can give its keys for good.

use lantern_net::Kept;
use lantern_protocol::Network;
use lantern_short::{Combiner, KeyList};
use std::convert::Infallible;

/// A till's file is its operator's to make, so gateways have another.
const FILE: &str = "heard-short-keys.json";

/// Gives `combiner` the keys that it has heard before, and those that were published with the network folder.
pub fn load(kept: &Kept, combiner: &mut Combiner, network: &Network) {
    for name in [FILE, KeyList::FILE] {
        for error in kept.read(name, |list| combiner.recall(network, &list)) {
            tracing::warn!(%error, "going on without some saved short keys");
        }
    }
}

/// Adds `heard` to what is saved, which other gateways may share.
pub fn save(kept: &Kept, mut heard: KeyList) {
    kept.write(FILE, || {
        let mut saved = KeyList::default();
        kept.read(FILE, |list: KeyList| {
            saved.keys.extend(list.keys);
            Ok::<_, Infallible>(())
        });
        let has_news = heard.keys.iter().any(|key| !saved.keys.contains(key));
        for key in saved.keys {
            if !heard.keys.contains(&key) {
                heard.keys.push(key);
            }
        }
        has_news.then_some(heard)
    });
}
