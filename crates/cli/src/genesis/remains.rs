//! `lantern genesis balances`: the opening balances of a network that takes the place of one that has lost too many disks.

use super::balances::{address_after, unspendable};
use crate::{
    files::cannot_write,
    options::FolderOptions,
    output::{Incomplete, Output},
    prose,
};
use anyhow::{Context as _, Result, ensure};
use lantern_client::format_amount;
use lantern_net::NetworkFolder;
use lantern_protocol::{Address, Network};
use lantern_remains::{Remains, Unread};
use serde_json::json;
use std::{
    io::{self, BufWriter, Write as _},
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct Args {
    /// What is left: stopped validators' stores, unpacked backups, folders of vaults, and receipts as JSON. They are only read
    #[arg(required = true)]
    sources: Vec<PathBuf>,
    #[command(flatten)]
    folder: FolderOptions,
    /// The file to make, for `genesis assemble --balances`
    #[arg(long, default_value = "balances.csv", value_name = "CSV")]
    out: PathBuf,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    // The sources may hold rosters that must not be kept, such as those of another history.
    let network = args.folder.genesis()?.apart();
    let file = args.out.display();
    ensure!(!args.out.exists(), "{file} exists; give another --out");

    let bar = out.progress("merging", args.sources.len() as u64);
    let state = NetworkFolder::state(&args.folder.network);
    let mut remains = lantern_remains::merge(&network, &state, &args.sources, || bar.inc(1))?;
    bar.finish_and_clear();

    let sum = |rows: &[(Address, u64)]| rows.iter().map(|(_, balance)| balance).sum::<u64>();
    let supply = network.genesis().supply;
    assert_eq!(sum(&remains.balances), supply, "no money is made or lost");
    let keyless = unspendable(&remains.balances);
    (remains.balances).retain(|(address, _)| !keyless.contains(address));
    let burnt = supply - sum(&remains.balances);
    write(&args.out, &remains.balances, &network).with_context(|| cannot_write(&args.out))?;

    let is_whole = remains.seems_whole();
    out.print(
        &json!({ "file": args.out, "accounts": remains.balances.len(), "unspendable": burnt.to_string(), "complete": is_whole, "found": remains }),
        describe(&network, &remains, burnt, &args.out),
    );
    let reason = "payments may be missing or forged, so mend or leave out what is named, and look for more stores, backups and receipts";
    ensure!(is_whole, Incomplete(reason.into()));
    Ok(())
}

fn write(path: &Path, balances: &[(Address, u64)], network: &Network) -> io::Result<()> {
    let decimals = network.genesis().decimals;
    let draft = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
    let mut file = BufWriter::new(draft.as_file());
    writeln!(file, "address,amount")?;
    for (address, balance) in balances.iter().chain(&[(address_after(&network.id()), 0)]) {
        writeln!(file, "{address},{}", format_amount(*balance, decimals))?;
    }
    file.into_inner()?.sync_all()?;
    draft.persist_noclobber(path)?;
    Ok(())
}

fn describe(network: &Network, remains: &Remains, burnt: u64, file: &Path) -> String {
    let amount = |units| prose::amount(network, units);
    let mut lines = vec![format!(
        "The newest whole checkpoint has {} transfers.",
        remains.checkpoint
    )];
    for source in &remains.sources {
        let (path, added) = (source.path.display(), source.added);
        lines.push(match source.refused {
            0 => format!("  {path} adds {added}."),
            refused => format!("  {path} adds {added}, and {refused} of its proofs are invalid."),
        });
    }
    for Unread { path, why } in &remains.unread {
        lines.push(format!("In doubt: {path:?}: {why}."));
    }
    if let Some(transfers) = remains.lost_checkpoint {
        lines.push(format!(
            "A checkpoint of {transfers} transfers was signed, but no source has all of it."
        ));
    }
    if remains.missing > 0 {
        lines.push(format!(
            "At least {} transfers are missing.",
            remains.missing
        ));
    }
    for (transfers, why) in [
        (&remains.unfunded, "its funding is missing"),
        (
            &remains.unfinished,
            "it has votes, and no source has its receipt",
        ),
    ] {
        lines.extend(transfers.iter().map(|it| {
            let (amount, from, to) = (amount(it.amount), it.sender, it.recipient);
            format!("Not paid, since {why}: {amount} from {from} to {to}.")
        }));
    }
    if burnt > 0 {
        let burnt = amount(burnt);
        lines.push(format!("Left out: {burnt} at addresses that have no key."));
    }
    lines.push(format!(
        "Wrote {} balances to {}, after {} transfers. A payment that no source knows of is undone.",
        remains.balances.len(),
        file.display(),
        remains.transfers
    ));
    lines.join("\n")
}
