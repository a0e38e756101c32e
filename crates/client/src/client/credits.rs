//! Proving that a payee holds every payment. [`Reckoning`] says why the proof is sound.

use super::Client;
use crate::Error;
use futures_util::stream::{FuturesUnordered, StreamExt as _};
use lantern_protocol::{Address, Credits, CreditsQuery, Nonce, Query, Reckoning, Signed, Slot};
use std::time::Duration;
use tokio::time::timeout;

/// How long a gateway is asked alone. It waits half as long for a validator that has fallen silent.
const ALONE: Duration = Duration::from_secs(1);

/// How long a gateway has to answer.
const PATIENCE: Duration = Duration::from_secs(5);

impl Client {
    /// A quorum read of `account`, to compare with its owner's receipts.
    ///
    /// Add up the receipts first. Then call this, [place](Self::place) those that come afterwards, and ask for
    /// [what is lacking](Reckoning::lack).
    pub async fn reckon(&self, account: Address) -> Result<Reckoning, Error> {
        let nonce = Nonce(lantern_protocol::entropy::fresh());
        let query = Query { nonce, account };
        let (_, proof) = self.prove(query).await?;
        // Keys may have changed in this very moment.
        Ok(Reckoning::new(&self.network, &query, &proof)?)
    }

    /// Asks validators which of `slots` the read counted, and where they stood. Says whether any answered for all of
    /// them. None does through a gateway that is too old, and the bounds are then only wider.
    pub async fn place(&self, reckoning: &mut Reckoning, slots: &[Slot]) -> bool {
        let pages = slots.chunks(CreditsQuery::LIMIT);
        for slots in pages.chain(slots.is_empty().then_some(slots)) {
            if !self.place_page(reckoning, slots).await {
                return false;
            }
        }
        true
    }

    /// A gateway can leave out the honest witnesses' answers. So each is asked in turn, until none is left out. The first is
    /// drawn by lot, since no check shows that it has left out another validator's.
    async fn place_page(&self, reckoning: &mut Reckoning, slots: &[Slot]) -> bool {
        let query = &reckoning.query(slots);
        let count = self.gateways.len();
        let first = lantern_protocol::entropy::fresh::<u32>() as usize % count;
        let ask = |turn: usize| {
            let gateway = &self.gateways[(first + turn) % count];
            let answer = gateway.post::<Vec<Signed<Credits>>>("/v1/reads/credits", query);
            timeout(PATIENCE, answer)
        };

        let (mut waiting, mut running) = (0..count, FuturesUnordered::new());
        let mut has_heard = false;
        loop {
            running.extend(waiting.next().map(ask));
            if running.is_empty() {
                return has_heard;
            }
            if let Ok(Some(Ok(Ok(pages)))) = timeout(ALONE, running.next()).await {
                match reckoning.hear(&self.network, slots, &pages) {
                    Ok(true) => return true,
                    Ok(false) => has_heard = true,
                    Err(invalid) => {
                        tracing::warn!("a gateway's word on a read is false: {invalid}")
                    }
                }
            }
        }
    }
}
