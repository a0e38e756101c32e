//! The indexer and the merchant service, run beside the examiner on the network that it examines.
//!
//! Each is killed half way, and comes back as the new build if there is one. They are judged as `lantern-lab history` and
//! `lantern-lab merchant` judge them. `state` later sums up the indexer's rows as a ledger, which `merge` compares with a validator's.

use super::{Exam, PRIVATE, pocket};
use crate::{
    commands::merchant::{self, Customers, Report, Shop},
    history::{Indexer, keep_for_final_rows},
    measure::{Micros, SECOND},
    summary::ServicesSummary,
    testnet::{Files, Process, lantern, whole_network_at_rest},
    wallets::{self, Wallet},
};
use anyhow::{Result, ensure};
use lantern_checker::{Act, Event};
use lantern_protocol::{Receipt, Transfer, encode};
use serde_json::json;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::task::JoinSet;

/// Invoices a second.
const RATE: u64 = 100;
/// The shop's account, which nobody else pays.
const SHOP: Wallet = 2 * PRIVATE;

/// What it takes to run them.
pub struct Services {
    /// This machine's share of the network.
    pub files: Files,
    /// The `lantern` that they are upgraded to.
    pub upgrade_to: Option<PathBuf>,
}

/// Wallets of the examiner's shard, which its other clients do not use. Its checker hears all that they do.
struct Recorded<Tap> {
    exam: Arc<Exam>,
    on_confirmed: Tap,
}

impl<Tap: Fn(&Transfer, Micros) + Send + Sync> Customers for Recorded<Tap> {
    fn payer(&self, order: u64) -> (Wallet, u64) {
        let index = first_customer(&self.exam) + order;
        (index * self.exam.shard.count + self.exam.shard.index, 0)
    }

    fn sent(&self, transfer: &Transfer) {
        self.exam
            .record(&Event::Sent(transfer.to_bytes(), Act::Pay));
    }

    fn confirmed(&self, receipt: &Receipt, due: Micros) {
        self.exam.record(&Event::Receipt(encode(receipt)));
        (self.on_confirmed)(receipt.transfer(), due);
    }
}

fn first_customer(exam: &Exam) -> u64 {
    super::PAYERS + exam.span / SECOND * pocket::PER_SECOND
}

impl Services {
    /// Runs both beside the other `clients`, and judges them once the network has come to rest.
    pub(super) async fn examine(
        &self,
        exam: &Arc<Exam>,
        clients: impl Future<Output = ()>,
    ) -> Result<ServicesSummary> {
        let seconds = exam.span / SECOND;
        let needed = (first_customer(exam) + RATE * seconds) * exam.shard.count;
        ensure!(
            exam.spec.funds.wallets >= needed,
            "so long a run of a shop needs {needed} wallets"
        );
        let logs = self.files.root.join("logs");
        fs::create_dir_all(&logs)?;

        let indexer = Indexer::start(&self.files, &[], &logs).await?;
        let trial = indexer
            .upgrading_to(self.upgrade_to.as_deref())
            .put_on_trial(&self.files, exam.clock, exam.span)?;
        let customers = Recorded {
            exam: exam.clone(),
            on_confirmed: trial.tap(),
        };
        let (sold, ()) = tokio::join!(self.run_shop(exam, customers, &logs), clients);
        let sold = sold?;

        whole_network_at_rest(&self.files).await?;
        let found = trial.end().await?;
        let last_build = self.upgrade_to.clone().map_or_else(lantern, Ok)?;
        keep_for_final_rows(&self.files, &last_build)?;

        for (name, violations) in [
            ("a merchant counts each payment once", &sold.violations),
            ("an indexer holds each transfer once", &found.violations),
        ] {
            exam.check(name, violations.is_empty(), || violations.join("; "));
        }
        let figures = json!({ "merchant": sold, "indexer": found.figures });
        Ok(ServicesSummary {
            figures: figures.to_string(),
        })
    }

    async fn run_shop(
        &self,
        exam: &Exam,
        customers: impl Customers + 'static,
        logs: &Path,
    ) -> Result<Report> {
        let account = wallets::key(SHOP).address();
        let (config, hooks) = merchant::configure(&self.files, account, None).await?;
        let start = |program: PathBuf| merchant::start(program, &self.files.root, logs);
        let first_life = start(lantern()?)?;

        let shop = Shop::open(exam.client.clone(), config, Box::new(customers)).await?;
        let shop = Arc::new(shop.keeping_time_by(exam.clock));
        let mut listeners = JoinSet::new();
        listeners.spawn(shop.clone().take_webhooks(hooks));
        listeners.spawn(shop.clone().subscribe());

        let restart = async || -> Result<Process> {
            exam.clock.reach(exam.span / 2).await;
            drop(first_life);
            start(self.upgrade_to.clone().map_or_else(lantern, Ok)?)
        };
        let seconds = exam.span / SECOND;
        let ((), second_life) = tokio::join!(shop.sell_for(RATE, seconds), restart());
        let _second_life = second_life?;
        Report::new(&shop, RATE * seconds, 1, 0).await
    }
}
