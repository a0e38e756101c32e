//! Following the chain of rosters, which says whose entries to believe and where validators are.

use crate::{blocking::blocking, miss::Miss, shared::Shared, source::Source};
use lantern_net::NetworkFolder;
use lantern_protocol::{
    ProvedRoster, Step,
    wire::{Reply, Request},
};

/// Takes in the open rosters that `source` has and the indexer lacks.
pub async fn follow(shared: &Shared, source: &mut Source) -> Result<(), Miss> {
    loop {
        let known = shared.network().rosters();
        let mut open = match source.ask(Request::Rosters(known.rank())).await {
            Ok(Reply::Rosters(page)) => page.rosters,
            Ok(_) | Err(Miss::Rejected(_)) => return Ok(()),
            Err(miss) => return Err(miss),
        };
        open.truncate(ProvedRoster::PAGE);
        open.retain(|proved| proved.step == Step::Open && proved.roster.number > known.number());
        if open.is_empty() {
            return Ok(());
        }

        let (folder, network) = (shared.config.network.clone(), shared.network().clone());
        blocking(move || {
            let verdict = network.learn(open);
            NetworkFolder::keep_rosters(&folder, &network);
            verdict
        })
        .await?;
    }
}
