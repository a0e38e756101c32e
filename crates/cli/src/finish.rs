//! `lantern finish`: gets receipts for transfers that are already signed. It needs no key.

use crate::{
    options::{ClientOptions, WalletOptions, read_json},
    output::Output,
    prose,
};
use anyhow::{Result, ensure};
use lantern_client::Fate;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Anyone's signed transfer, as JSON [default: all that the wallet has pending]
    transfer: Option<PathBuf>,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    if let Some(path) = args.transfer {
        let receipt = client.pay(&read_json(&path, "a signed transfer")?).await?;
        let prose = format!(
            "Finished. The receipt is verified.\n{}",
            prose::receipt(client.network(), &receipt)
        );
        out.print(&*receipt, prose);
        return Ok(());
    }

    let wallet = args.wallet.open(client)?;
    let finished = wallet.finish().await?;
    let beaten = wallet
        .sent(finished)
        .await?
        .iter()
        .filter(|sent| sent.fate == Fate::Beaten)
        .count();
    let prose = format!(
        "Finished {finished}. Nothing is pending in this wallet, or at any validator in reach."
    );
    out.print(&json!({ "finished": finished, "beaten": beaten }), prose);
    ensure!(
        beaten == 0,
        "{beaten} of those were NOT PAID: other transfers took their slots. See `lantern history`"
    );
    Ok(())
}
