//! Learning of rosters: that validators' keys have changed, or that a network which was founded before lanes has switched them on.
//!
//! A server names the newest committee in each answer. If that is news, its rosters are fetched and verified before the answer
//! is looked at.
//!
//! Thawing takes a quorum's word too, so no gateway can make a wallet sign an opening too soon. Every gateway is asked, so one cannot
//! hide it either. On a network that thaws already, nothing is asked.

use super::{
    Client,
    gateway::{Gateway, Miss},
};
use lantern_protocol::{
    Invalid, Network, ProvedRoster, Rosters, Verified, Verify, api::RosterList,
};
use reqwest::StatusCode;
use std::{
    fmt,
    sync::{Arc, OnceLock},
};
use tokio::sync::{Notify, watch};

type Keeper = Box<dyn Fn(&Rosters) + Send + Sync>;

/// The rosters that a client has verified.
pub struct Chain {
    network: Arc<Network>,
    rosters: watch::Sender<Rosters>,
    keeper: OnceLock<Keeper>,
}

impl Chain {
    pub fn new(network: &Arc<Network>) -> Arc<Self> {
        Arc::new(Self {
            network: network.clone(),
            rosters: watch::Sender::new(Rosters::new(network)),
            keeper: OnceLock::new(),
        })
    }

    /// The number of the newest committee that is known.
    pub fn committee(&self) -> u16 {
        self.network.committee().number()
    }

    /// Takes in a server's rosters, until it has no more or the network `is_enough`.
    pub async fn follow(
        &self,
        server: &Gateway,
        is_enough: impl Fn(&Network) -> bool,
    ) -> Result<(), Miss> {
        let _one_at_a_time = server.fetching.lock().await;
        let mut has_more = true;
        while has_more && !is_enough(&self.network) {
            let mut rosters: Rosters = self.rosters.borrow().clone();
            let request = server.request(&format!("/v1/rosters?after={}", rosters.number()));
            let response = server.respond_once(request).await?;
            if response.status() != StatusCode::OK {
                return Err(server.problem(response).await);
            }
            let list: RosterList = server.body(response).await?;
            has_more = list.rosters.len() >= ProvedRoster::PAGE;
            rosters.extend(list.rosters).map_err(|it| server.lied(it))?;

            if let Some(keep) = self.keeper.get()
                && rosters.committee().number() > self.committee()
            {
                keep(&rosters);
            }
            self.network.follow(&rosters);
            self.rosters.send_modify(|known| {
                if rosters.rank() > known.rank() {
                    *known = rosters;
                }
            });
        }
        Ok(())
    }
}

impl fmt::Debug for Chain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chain({})", self.rosters.borrow().number())
    }
}

impl Client {
    /// Has `keep` store the rosters whenever they bring new keys. A later start can then [follow](Network::follow) them, and
    /// will take no read from the keys that they replaced. Only the first call counts.
    pub fn keeping_rosters(self, keep: impl Fn(&Rosters) + Send + Sync + 'static) -> Self {
        _ = self.chain.keeper.set(Box::new(keep));
        self
    }

    /// Verifies a `proof` from elsewhere, such as a receipt. If its committee is unknown, the gateways are asked for their
    /// rosters. [`Invalid::Committee`] then means that none had them, and says nothing against the proof.
    pub async fn verify<T: Verify + Clone>(&self, proof: T) -> Result<Verified<T>, Invalid> {
        match proof.clone().verified(&self.network) {
            Err(Invalid::Committee) => {}
            verdict => return verdict,
        }
        self.learn_until(|network| proof.verify(network) != Err(Invalid::Committee))
            .await;
        proof.verified(&self.network)
    }

    /// Whether frozen accounts can thaw. Unless that is known already, it asks its gateways for the rosters.
    pub async fn can_thaw(&self) -> bool {
        self.network.thaws() || self.learn_until(Network::thaws).await
    }

    /// Asks the gateways for their rosters. Returns whether the network then `is_enough`.
    async fn learn_until(&self, is_enough: impl Fn(&Network) -> bool) -> bool {
        let (learnt, is_enough) = (&Notify::new(), &is_enough);
        let ask = |gateway| async move {
            let outcome = self.chain.follow(&gateway, is_enough).await;
            if is_enough(&self.network) {
                learnt.notify_one();
            }
            outcome
        };
        tokio::select! {
            _ = self.ask_any(ask) => {}
            () = learnt.notified() => {}
        }
        is_enough(&self.network)
    }

    /// Does `work`, and asks for the rosters meanwhile. It does not wait for them, so a silent gateway costs no time.
    pub(super) async fn minding_rosters<T>(&self, work: impl Future<Output = T>) -> T {
        let ask = async {
            self.can_thaw().await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = ask => never,
            outcome = work => outcome,
        }
    }
}
