//! `lantern verify`: checks receipts against the network folder alone, with no connection to anything.

use crate::{
    options::FolderOptions,
    output::Output,
    prose,
    scanned::{self, Scanned},
    short_keys,
};
use anyhow::{Context as _, Result, ensure};
use lantern_client::short::ShortReceipt;
use lantern_protocol::{Invalid, Network, Receipt, Verify as _};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON, or the text of a short receipt
    file: PathBuf,
    #[command(flatten)]
    folder: FolderOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let network = args.folder.genesis()?;
    let receipt = match scanned::read(&args.file, "a receipt")? {
        Scanned::Code(short) => return run_short(&network, &args.folder.network, &short, out),
        Scanned::Json(receipt) => check(&network, receipt)?,
    };
    let prose = format!(
        "Valid. This transfer is final.\n{}",
        prose::receipt(&network, &receipt)
    );
    out.print(
        &json!({ "valid": true, "transfer": receipt.transfer() }),
        prose,
    );
    Ok(())
}

fn run_short(network: &Network, folder: &Path, short: &ShortReceipt, out: Output) -> Result<()> {
    let keys = short_keys::saved(network, folder)?;
    ensure!(
        keys.seats() > 0,
        "a short receipt cannot be checked until `lantern short-keys` has been run, with a connection"
    );
    let settled = keys.verify(network, short).with_context(|| {
        let name = &network.genesis().name;
        format!("this short receipt proves nothing on {name:?}. Hand nothing over for it")
    })?;
    let transfer = settled.transfer;
    let prose = format!(
        "Valid. This transfer is final.\n{}",
        prose::proved(network, &transfer, short.signers.seats().count())
    );
    out.print(&json!({ "valid": true, "transfer": transfer }), prose);
    Ok(())
}

/// The receipt in the file at `path`, if it is valid.
pub fn read(network: &Network, path: &Path) -> Result<Receipt> {
    check(network, crate::options::read_json(path, "a receipt")?)
}

pub fn check(network: &Network, receipt: Receipt) -> Result<Receipt> {
    let verdict = receipt.verify(network);
    ensure!(
        verdict != Err(Invalid::Committee),
        "this receipt cannot be checked yet: it names validators that are newer than the network folder. Run \
         `lantern roster fetch`, and verify it again"
    );
    verdict.with_context(|| {
        format!(
            "this receipt proves nothing on {:?}: it was altered, or is from another network. Hand nothing \
             over for it",
            network.genesis().name
        )
    })?;
    Ok(receipt)
}
