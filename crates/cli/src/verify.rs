//! `lantern verify`: checks receipts against the genesis alone, with no connection to anything.

use crate::{options::FolderOptions, output::Output, prose};
use anyhow::{Context as _, Result};
use lantern_protocol::{Network, Receipt, Verify as _};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON
    file: PathBuf,
    #[command(flatten)]
    folder: FolderOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let network = args.folder.genesis()?;
    let receipt = read(&network, &args.file)?;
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

/// The receipt in the file at `path`, if it is valid.
pub fn read(network: &Network, path: &Path) -> Result<Receipt> {
    let receipt: Receipt = crate::options::read_json(path, "a receipt")?;
    receipt.verify(network).with_context(|| {
        format!(
            "this receipt proves nothing on {:?}: it was altered, or is from another network. Hand nothing \
             over for it",
            network.genesis().name
        )
    })?;
    Ok(receipt)
}
