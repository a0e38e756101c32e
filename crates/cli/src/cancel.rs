//! `lantern cancel`: calls off a pending payment. It says "cancelled" only with the receipt that proves it.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, bail};
use lantern_client::{Cancellation, Wallet};
use serde_json::json;

const NO_SUCH_ID: &str = "this wallet has no payment with that id";

#[derive(clap::Args)]
pub struct Args {
    /// The payment's sequence [default: that of the only pending payment]
    sequence: Option<u64>,
    /// The name that the payment was given
    #[arg(long, value_name = "NAME", conflicts_with = "sequence")]
    id: Option<String>,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let wallet = args.wallet.open(args.client.connect()?)?;
    let sequence = args.sequence(&wallet).await?;
    let wallet = args.wallet.unlock(wallet)?;
    let network = wallet.client().network();

    let outcome = match &args.id {
        Some(id) => wallet.cancel_named(id).await?.context(NO_SUCH_ID)?,
        None => wallet.cancel(sequence).await?,
    };
    match outcome {
        Cancellation::Cancelled(receipt) => {
            let text = format!(
                "Cancelled: it was not paid, and never will be. This transfer took its slot:\n{}",
                prose::receipt(network, &receipt)
            );
            out.print(&json!({ "cancelled": true, "receipt": receipt }), text);
            Ok(())
        }
        Cancellation::Paid(receipt) => {
            let text = prose::receipt(network, &receipt);
            out.print(&json!({ "cancelled": false, "receipt": *receipt }), text);
            bail!("it was too late to cancel: the payment is PAID. Ask the recipient for a refund")
        }
    }
}

impl Args {
    async fn sequence(&self, wallet: &Wallet) -> Result<u64> {
        if let Some(sequence) = self.sequence {
            return Ok(sequence);
        }
        let sent = match &self.id {
            Some(id) => (wallet.find(id).await?).context(NO_SUCH_ID)?,
            None => match &wallet.pending(2).await?[..] {
                [] => bail!("this wallet has no payment to send; see `lantern history`"),
                [only] => only.clone(),
                _ => bail!(
                    "several payments are pending; name one by its sequence, from `lantern history`"
                ),
            },
        };
        Ok(sent.signed.transfer.sequence)
    }
}
