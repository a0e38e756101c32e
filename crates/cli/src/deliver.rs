//! `lantern deliver`: hands a receipt to the validators, however late or often.

use crate::{
    options::ClientOptions,
    output::{Incomplete, Output},
    verify,
};
use anyhow::{Result, ensure};
use lantern_protocol::{api::Delivered, wire::Delivery};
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
    let receipt = verify::read(&client, &args.receipt).await?;
    let state = client.deliver(&receipt).await?;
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
