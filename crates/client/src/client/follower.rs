//! What a client shares with its gateways, so that each can [follow the rosters](super::rosters).

use lantern_protocol::Network;
use std::{
    fmt,
    sync::{Arc, OnceLock},
};

/// A client's network, and who is told when its keys have changed.
pub(super) struct Follower {
    pub network: Arc<Network>,
    pub keeper: OnceLock<Keeper>,
}

type Keeper = Box<dyn Fn(&Network) + Send + Sync>;

impl Follower {
    pub fn new(network: Arc<Network>) -> Arc<Self> {
        let keeper = OnceLock::new();
        Arc::new(Self { network, keeper })
    }
}

impl fmt::Debug for Follower {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Follower")
    }
}
