//! An outside signer that has failed. Its instance keeps no heartbeat, so another leads until the signer works again.

use super::IDLE_READ;
use crate::{Error, Merchant};
use lantern_client::Wallet;
use lantern_protocol::SignedTransfer;
use std::sync::Arc;
use tokio::{sync::watch, time::sleep};

/// The run that the signer did not sign when it was last asked.
#[derive(Default)]
pub struct Unsigned(watch::Sender<Option<Vec<SignedTransfer>>>);

impl Unsigned {
    pub(super) fn exists(&self) -> bool {
        self.0.borrow().is_some()
    }

    /// As [`Wallet::fill_signatures`], noting how that went.
    pub(super) async fn fill(
        &self,
        wallet: &Wallet,
        run: &[SignedTransfer],
    ) -> Result<Vec<SignedTransfer>, lantern_client::Error> {
        let outcome = wallet.fill_signatures(run).await;
        self.0.send_replace(outcome.is_err().then(|| run.into()));
        outcome
    }
}

/// Asks for that run again, while another instance leads. Every record has it, and these signatures go nowhere.
pub async fn probe_signer(merchant: Arc<Merchant>) -> Result<(), Error> {
    loop {
        sleep(IDLE_READ).await;
        let run = merchant.unsigned.0.borrow().clone();
        if let Some(run) = run.filter(|_| !*merchant.is_leader.borrow()) {
            _ = merchant.unsigned.fill(merchant.wallet()?, &run).await;
        }
    }
}
