//! What validators say of time: their clocks, and when a transfer was first certified. A gateway can lie about either.

use super::{Client, gateway::Gateway};
use crate::Error;
use lantern_protocol::{Millis, Receipt, Slot, Verified};
use serde::Deserialize;

/// As much of a gateway's status as tells the time.
#[derive(Deserialize)]
struct Status {
    validators: Vec<Validator>,
}

#[derive(Deserialize)]
struct Validator {
    reachable: bool,
    status: Option<Reading>,
}

#[derive(Deserialize)]
struct Reading {
    clock: Millis,
}

impl Client {
    /// The earliest of a quorum's receipts for `slot`. It is verified, but that none is earlier is **only a gateway's word.**
    pub async fn earliest_receipt(&self, slot: Slot) -> Result<Verified<Receipt>, Error> {
        let Slot { sender, sequence } = slot;
        let path = &format!("/v1/accounts/{sender}/receipts/{sequence}?earliest=true");
        let attempt = |gateway: Gateway| async move {
            let receipt = gateway.receipt(gateway.request(path)).await?;
            self.check_receipt(&gateway, receipt, slot).await
        };
        self.race(self.hedge, attempt)
            .await
            .map_err(Error::Unanswered)
    }

    /// A time that an honest validator's clock has reached. It is about a second old, and **only a gateway's word.**
    pub async fn network_time(&self) -> Result<Millis, Error> {
        let attempt = |gateway: Gateway| async move {
            let status: Status = gateway.get("/v1/status").await?;
            let heard = status.validators.into_iter().filter(|it| it.reachable);
            let mut clocks = Vec::from_iter(heard.filter_map(|it| Some(it.status?.clock)));
            if clocks.len() < self.network.quorum() {
                return Err(gateway.miss("it has not heard a quorum's clocks"));
            }
            // Among a quorum, liars can move this one neither above nor below all the honest.
            clocks.sort_unstable_by(|a, b| b.cmp(a));
            Ok(clocks[self.network.faults()])
        };
        self.race(self.hedge, attempt)
            .await
            .map_err(Error::Unanswered)
    }
}
