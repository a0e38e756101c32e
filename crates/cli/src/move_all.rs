//! `lantern move-all`: leaves a stolen key for a new one.

use crate::{
    options::{ClientOptions, WalletOptions, choose_passphrase, passphrase},
    output::Output,
    prose,
};
use anyhow::{Result, ensure};
use lantern_client::{Error, KeyFile, Moved, Phrase, Wallet};
use lantern_protocol::Address;
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("new").required(true))]
pub struct Args {
    /// The new wallet's folder. If it holds none, one is made, with a new recovery phrase
    #[arg(long, group = "new", value_name = "FOLDER")]
    to: Option<PathBuf>,
    /// The address of a new key that is kept elsewhere. It must not come from the old phrase
    #[arg(long, group = "new", value_name = "ADDRESS")]
    to_address: Option<Address>,
    /// Read the new wallet's passphrase from this file [default: that of --passphrase-file]
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
    /// Then keep running, and move whatever arrives
    #[arg(long)]
    sweep: bool,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let old = args.wallet.key_file()?;
    let wallet = args.wallet.open_to_pay(&args.client).await?;
    let wallet = args.wallet.unlock(wallet)?;
    let to = match &args.to {
        Some(folder) => args.new_wallet(folder, &old, &wallet, out)?,
        None => args.to_address.expect("one of the two is required"),
    };

    let moved = wallet.move_all(to).await.inspect_err(|_| {
        tracing::warn!(
            "the money may not have moved, and a thief can still take it. Run this again"
        );
    })?;
    let advice = match args.sweep {
        true => "Sweeping whatever arrives, until you stop this.",
        false => {
            "Run this again to sweep what has arrived since, or leave it running with --sweep."
        }
    };
    report(
        &wallet,
        to,
        &moved,
        &format!("\n\n{}\n{advice}", Moved::WARNING),
        out,
    );
    while args.sweep && !out.is_cut_off() {
        report(&wallet, to, &wallet.sweep(to).await?, "", out);
    }
    Ok(())
}

impl Args {
    /// The address of the wallet in `folder`, once its owner has shown that they can open it.
    fn new_wallet(
        &self,
        folder: &Path,
        old: &KeyFile,
        wallet: &Wallet,
        out: Output,
    ) -> Result<Address> {
        let secret =
            (self.new_passphrase_file.as_deref()).or(self.wallet.passphrase_file.as_deref());
        let file = match KeyFile::load(folder) {
            Err(Error::NoWallet(_)) => {
                let chosen = (!old.is_test())
                    .then(|| choose_passphrase(secret))
                    .transpose()?;
                let phrase = Phrase::generate();
                let file =
                    KeyFile::create(folder, &phrase, 0, chosen.as_ref().map(|it| it.as_str()))?;
                crate::wallet::show(&file, &phrase, out);
                return Ok(file.address());
            }
            file => file?,
        };
        let is_real = !wallet.client().network().genesis().test;
        ensure!(!(file.is_test() && is_real), Error::TestKey);
        if folder.join(crate::options::HSM).exists() {
            return Ok(file.address());
        }
        let typed = (!file.is_test()).then(|| passphrase(secret, "The new wallet's passphrase: "));
        let typed = typed.transpose()?.unwrap_or_default();
        ensure!(!old.is_of(&file.phrase(&typed)?), Error::SameKey);
        Ok(file.key(&typed)?.address())
    }
}

fn report(wallet: &Wallet, to: Address, moved: &Moved, ending: &str, out: Output) {
    let network = wallet.client().network();
    let mut text = match moved.amount() {
        0 => format!(
            "There was nothing more to move to {to}. `lantern history` shows where the rest went."
        ),
        amount => format!("Moved {} to {to}.", prose::amount(network, amount)),
    };
    if moved.left > 0 {
        let left = prose::amount(network, moved.left);
        text += &format!("\n{left} stays, since that is too little to open the new account.");
    }
    text += &prose::holds(network, &moved.holds);
    let held: u128 = moved.holds.iter().map(|hold| hold.amount).sum();
    let value = json!({
        "to": to, "moved": moved.amount().to_string(), "left": moved.left.to_string(), "held": held.to_string(),
        "receipt": moved.receipt.as_deref(), "warning": Moved::WARNING,
    });
    out.print(&value, text + ending);
}
