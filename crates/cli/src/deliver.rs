//! `lantern deliver`: hands a receipt to the validators, however late or often.

use crate::{
    options::ClientOptions,
    output::{Incomplete, Output},
};
use anyhow::{Result, ensure};
use lantern_protocol::{Receipt, api::Delivered, wire::Delivery};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON
    receipt: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let receipt: Receipt = crate::options::read_json(&args.receipt, "a receipt")?;
    // This fetches the rosters that the check may need.
    _ = client.verify(receipt.clone()).await;
    let state = client
        .deliver(&crate::verify::check(client.network(), receipt)?)
        .await?;
    let prose = match state {
        Delivery::Settled => "Delivered and settled: a quorum read counts it.",
        Delivery::Parked => {
            "Delivered, says a gateway. It settles once validators fetch what came before it."
        }
    };
    out.print(&Delivered { state }, prose);
    ensure!(
        state == Delivery::Settled,
        Incomplete("no quorum read counts it yet; keep the receipt, and run this again".into())
    );
    Ok(())
}
