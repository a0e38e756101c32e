//! `lantern cancel`: calls off a pending payment. It says "cancelled" only with the receipt that proves it.

use crate::{
    options::{ClientOptions, WalletOptions},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, bail};
use lantern_client::{Cancellation, Error, Wallet, is_marker};
use lantern_protocol::MAX_RUN;
use serde_json::json;

const NO_SUCH_ID: &str = "this wallet has no payment with that id";

const UNSURE: &str = "what this folder signed moved no money, but another copy of the wallet may have made the same payment";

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
    let sequence = match (&args.id, args.sequence) {
        (None, None) => Some(only_pending(&wallet).await?),
        (_, sequence) => sequence,
    };
    let wallet = args.wallet.unlock(wallet)?;
    let network = wallet.client().network();

    let outcome = match sequence {
        Some(sequence) => wallet.cancel(sequence).await.map(Some),
        None => wallet.cancel_named(&args.id.unwrap_or_default()).await,
    };
    let outcome = match outcome {
        Err(shared @ Error::MayBeShared(_)) => return Err(shared.into()),
        Err(error) if error.code() == "unsure" => return Err(error).context(UNSURE),
        outcome => outcome?,
    };
    match outcome.context(NO_SUCH_ID)? {
        Cancellation::Cancelled(receipt) => {
            let text = format!(
                "Cancelled: it was not paid, and never will be. This transfer took its slot:\n{}",
                prose::receipt(network, &receipt)
            );
            out.print(&json!({ "cancelled": true, "receipt": receipt }), text);
            Ok(())
        }
        Cancellation::Paid(receipt) if is_marker(receipt.transfer()) => {
            bail!(
                "that was only a marker, which pays nobody; see `lantern history` for any payment after it"
            )
        }
        Cancellation::Paid(receipt) => {
            let text = prose::receipt(network, &receipt);
            out.print(&json!({ "cancelled": false, "receipt": *receipt }), text);
            bail!("it was too late to cancel: the payment is PAID. Ask the recipient for a refund")
        }
    }
}

async fn only_pending(wallet: &Wallet) -> Result<u64> {
    let mut pending = wallet.pending(MAX_RUN).await?;
    // A marker pays nobody, and its payment is signed only once it is confirmed.
    pending.retain(|it| !is_marker(&it.signed.transfer));
    match &pending[..] {
        [] => bail!("this wallet has no payment to send; see `lantern history`"),
        [only] => Ok(only.signed.transfer.sequence),
        _ => {
            bail!("several payments are pending; name one by its sequence, from `lantern history`")
        }
    }
}
