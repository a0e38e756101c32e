//! Asking whether a network which was founded before lanes has switched them on, as it must before it runs this release.
//!
//! It takes a quorum's word, and every gateway is asked, so one can neither forge nor hide it.

use super::{
    Client,
    gateway::{Gateway, Miss},
};
use lantern_protocol::{ProvedRoster, Rosters, api::RosterList};
use tokio::sync::Notify;

impl Client {
    /// Whether frozen accounts can thaw. Unless that is known already, it asks its gateways for the rosters.
    pub async fn can_thaw(&self) -> bool {
        if self.network.thaws() {
            return true;
        }
        let learnt = &Notify::new();
        let ask = |gateway| async move {
            let outcome = self.follow_rosters_at(gateway).await;
            if self.network.thaws() {
                learnt.notify_one();
            }
            outcome
        };
        tokio::select! {
            _ = self.ask_any(ask) => {}
            () = learnt.notified() => {}
        }
        self.network.thaws()
    }

    async fn follow_rosters_at(&self, gateway: Gateway) -> Result<(), Miss> {
        loop {
            let mut rosters: Rosters = self.rosters.borrow().clone();
            let after = rosters.number();
            let list: RosterList = gateway.get(&format!("/v1/rosters?after={after}")).await?;
            let is_last = list.rosters.len() < ProvedRoster::PAGE;
            (rosters.extend(&self.network, list.rosters)).map_err(|it| gateway.lied(it))?;

            self.network.follow(&rosters);
            self.rosters.send_modify(|known| {
                if rosters.rank() > known.rank() {
                    *known = rosters;
                }
            });
            if is_last || self.network.thaws() {
                return Ok(());
            }
        }
    }
}
