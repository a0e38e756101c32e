//! Following the chain of rosters, which says whose entries to believe and where validators are.

use crate::{blocking::blocking, miss::Miss, shared::Shared, source::Source};
use lantern_protocol::wire::{Reply, Request};

/// Takes in the open rosters that `source` has and the indexer lacks.
pub async fn follow(shared: &Shared, source: &mut Source) -> Result<(), Miss> {
    loop {
        let known = shared.network().rosters();
        let page = match source.ask(Request::Rosters(known.rank())).await {
            Ok(Reply::Rosters(page)) => page.rosters,
            Ok(_) | Err(Miss::Rejected(_)) => return Ok(()),
            Err(miss) => return Err(miss),
        };
        let network = shared.network().clone();
        if blocking(move || network.learn_page(known.number(), page)).await? == 0 {
            return Ok(());
        }
    }
}
