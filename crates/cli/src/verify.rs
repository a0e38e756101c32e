//! `lantern verify`: checks receipts against the network folder alone, with no connection to anything.

use crate::{
    options::FolderOptions,
    output::Output,
    prose,
    scanned::{self, Scanned},
    short_keys,
};
use anyhow::{Context as _, Result, anyhow, ensure};
use lantern_client::{Client, short::ShortReceipt};
use lantern_protocol::{Genesis, Invalid, Network, Receipt, Transfer, Verified, Verify as _};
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
    let details = prose::receipt(&network, &receipt);
    print_valid(&network, receipt.transfer(), &details, out);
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
    let details = prose::proved(network, &settled.transfer, short.signers.seats().count());
    print_valid(network, &settled.transfer, &details, out);
    Ok(())
}

/// The default network folder is a local network's, so goods could be handed over for test money.
fn print_valid(network: &Network, transfer: &Transfer, details: &str, out: Output) {
    let Genesis { name, test, .. } = network.genesis();
    let verdict = match test {
        true => format!("Valid, but only on the test network {name:?}. This is not real money."),
        false => "Valid. This transfer is final.".into(),
    };
    out.print(
        &json!({ "valid": true, "test": test, "network": network.id(), "network_name": name, "transfer": transfer }),
        format!("{verdict}\n{details}"),
    );
}

/// The receipt in the file at `path`, if it is valid. The `client` fetches any rosters that it needs.
pub async fn read(client: &Client, path: &Path) -> Result<Verified<Receipt>> {
    let receipt: Receipt = crate::files::read_json(path, "a receipt")?;
    (client.verify(receipt).await).map_err(|invalid| refusal(client.network(), invalid))
}

fn check(network: &Network, receipt: Receipt) -> Result<Receipt> {
    (receipt.verify(network)).map_err(|invalid| refusal(network, invalid))?;
    Ok(receipt)
}

/// What to tell the holder of a receipt that is `invalid`.
fn refusal(network: &Network, invalid: Invalid) -> anyhow::Error {
    let name = &network.genesis().name;
    match invalid {
        Invalid::Committee => anyhow!(
            "this receipt cannot be checked yet, since it names validators that are newer than the network folder. Hand nothing \
             over for it. Run `lantern deliver` on it, which also fetches the rosters"
        ),
        _ => anyhow!(invalid).context(format!(
            "this receipt proves nothing on {name:?}: it was altered, or is from another network. Hand nothing over for it"
        )),
    }
}
