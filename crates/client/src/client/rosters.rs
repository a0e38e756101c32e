//! Following the rosters, which say whose signatures count, and whether frozen accounts can thaw.
//!
//! They bear a quorum's word, so no server can forge one. A client asks for them only once it has a reason: a proof names a committee
//! that it does not know, or a gateway says that keys have changed.

use super::{
    Client,
    gateway::{Gateway, Miss},
};
use lantern_protocol::{Invalid, ProvedRoster, Verified, Verify, api::RosterList};
use reqwest::StatusCode;
use tokio::sync::Notify;

impl Client {
    /// Asks every gateway for the rosters, and takes in those that it lacks.
    pub async fn fetch_rosters(&self) {
        self.follow_until(|| false).await;
    }

    /// Verifies a `proof` that came from elsewhere. If its signers are newer than any that are known, it asks for the rosters.
    pub async fn verify<T: Verify + Clone + Sync>(&self, proof: T) -> Result<Verified<T>, Invalid> {
        let verdict = || proof.clone().verified(&self.network);
        match verdict() {
            Err(Invalid::Committee) => {}
            verdict => return verdict,
        }
        self.follow_until(|| proof.verify(&self.network) != Err(Invalid::Committee))
            .await;
        verdict()
    }

    /// Whether frozen accounts can thaw. Unless that is known already, it asks its gateways for the rosters.
    pub async fn can_thaw(&self) -> bool {
        if !self.network.thaws() {
            self.follow_until(|| self.network.thaws()).await;
        }
        self.network.thaws()
    }

    /// Asks every gateway for the rosters, so that none can hide one. It stops waiting once that `is_enough`.
    async fn follow_until(&self, is_enough: impl Fn() -> bool + Sync) {
        let (learnt, is_enough) = (&Notify::new(), &is_enough);
        let ask = |gateway: Gateway| async move {
            let outcome = gateway.follow_rosters().await;
            if is_enough() {
                learnt.notify_one();
            }
            outcome
        };
        tokio::select! {
            _ = self.ask_any(ask) => {}
            () = learnt.notified() => {}
        }
    }
}

impl Gateway {
    /// Takes in the rosters that this server has and the client lacks.
    pub(super) async fn follow_rosters(&self) -> Result<(), Miss> {
        loop {
            let after = self.network.rosters().number();
            let request = self.request(&format!("/v1/rosters?after={after}"));
            let response = self.exchange(request).await?;
            if response.status() != StatusCode::OK {
                return Err(self.problem(response).await);
            }
            let RosterList { rosters } = self.body(response).await?;
            let count = self.network.learn_page(after, rosters);
            if count.map_err(|invalid| self.lied(invalid))? < ProvedRoster::PAGE {
                return Ok(());
            }
        }
    }

    /// Asks for the rosters, if this server has shown a proof by a `committee` that is newer than any known.
    pub(super) async fn learn_of(&self, committee: u16) -> Result<(), Miss> {
        if committee > self.network.rosters().number() {
            self.follow_rosters().await?;
        }
        Ok(())
    }

    /// What `verify` makes of this server's answer to a read, once its committee is known.
    pub(super) async fn check<T>(
        &self,
        verify: impl Fn() -> Result<T, Invalid>,
    ) -> Result<T, Miss> {
        let verdict = match verify() {
            Err(Invalid::Committee) => self.follow_rosters().await.map(|()| verify())?,
            verdict => verdict,
        };
        verdict.map_err(|invalid| match invalid {
            // An honest gateway may have answered just before the change.
            Invalid::Replaced => self.miss(invalid),
            _ => self.lied(invalid),
        })
    }
}
