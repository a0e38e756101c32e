//! `lantern shorten`: turns a receipt into a short one, which fits in a QR code.

use crate::{options::ClientOptions, output::Output, verify};
use anyhow::Result;
use lantern_client::short::{Code as _, KeyHints, Shortened};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON
    receipt: PathBuf,
    /// The `keys` of the till's link, so that the keys which it has saved are enough
    #[arg(long, value_parser = KeyHints::from_code, allow_hyphen_values = true)]
    keys: Option<KeyHints>,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let receipt = verify::read(&client, &args.receipt).await?;
    let short = client.shorten(&receipt, args.keys.as_ref()).await?;
    let code = short.to_code();
    out.print(&Shortened { code: code.clone() }, code);
    Ok(())
}
