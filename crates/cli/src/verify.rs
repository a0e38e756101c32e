//! `lantern verify`: checks receipts against the genesis alone, with no connection to anything.

use crate::{
    export::{Line, Seen, check_whole},
    options::{FolderOptions, cannot_read},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, ensure};
use lantern_protocol::{Network, Receipt, Verify as _};
use serde_json::{Deserializer, json};
use std::{
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    /// The receipt, as JSON
    file: PathBuf,
    /// The file is one that `lantern export` wrote
    #[arg(long)]
    export: bool,
    #[command(flatten)]
    folder: FolderOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let network = args.folder.genesis()?;
    if args.export {
        let seen = verify_export(&network, &args.file)?;
        check_whole(&args.file, &seen).with_context(|| {
            format!(
                "the {} transfers in this file are final, but it lacks others",
                seen.count()
            )
        })?;
        let prose = format!(
            "Each of the {} transfers in this file is final, and no sender's sequence has a hole.\n\
             No file can prove that it lacks nothing: a validator may have left out the latest of any sender.",
            seen.count()
        );
        out.print(&json!({ "valid": true, "transfers": seen.count() }), prose);
    } else {
        let receipt = read(&network, &args.file)?;
        let prose = format!(
            "Valid. This transfer is final.\n{}",
            prose::receipt(&network, &receipt)
        );
        out.print(
            &json!({ "valid": true, "transfer": receipt.transfer() }),
            prose,
        );
    }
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

fn verify_export(network: &Network, path: &Path) -> Result<Seen> {
    let file = BufReader::new(File::open(path).with_context(|| cannot_read(path))?);
    let mut seen = Seen::default();
    for (line, number) in Deserializer::from_reader(file)
        .into_iter::<Line>()
        .zip(1u64..)
    {
        let line = line.with_context(|| cannot_read(path))?;
        ensure!(
            line.is_proved(network),
            "line {number} proves nothing: it was altered, or is from another network"
        );
        let all_new = line
            .transfers
            .iter()
            .all(|transfer| seen.insert(transfer.slot()));
        ensure!(
            all_new,
            "line {number} repeats a transfer, so sums taken from this file would be wrong"
        );
    }
    Ok(seen)
}
