//! Following the chain of rosters, which says whose entries to believe and where validators are, and passing it on to clients.

use crate::{blocking::blocking, miss::Miss, shared::Shared, source::Source};
use lantern_net::NetworkFolder;
use lantern_protocol::wire::{Reply, Request};

/// Asks `source` for the rosters that are lacking. It fails if that validator has then lost its seat.
pub async fn follow(shared: &Shared, source: &mut Source) -> Result<(), Miss> {
    loop {
        let request = Request::Rosters(shared.rosters.lock().rank());
        if source.version < request.version() {
            break;
        }
        let Reply::Rosters(page) = source.ask(request).await? else {
            return Err(Miss::Withheld);
        };
        if !shared.rosters.lock().learn_all(
            page.rosters
                .into_iter()
                .take(lantern_protocol::ProvedRoster::PAGE),
        ) {
            break;
        }
        let (folder, rosters) = (shared.config.network.clone(), shared.rosters.lock().clone());
        shared.network().follow(&rosters);
        blocking(move || NetworkFolder::keep_learnt(&folder, &rosters)).await;
    }
    let seat = shared.network().committee().validator(&source.key);
    seat.map(drop).ok_or(Miss::Withheld)
}
