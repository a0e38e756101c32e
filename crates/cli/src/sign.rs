//! `lantern sign`: signs a draft, on a machine that has only the wallet and the genesis.

use crate::{
    files::{check_writable, read_json, write_json},
    options::{FolderOptions, WalletOptions},
    output::{Incomplete, Output},
};
use anyhow::{Context as _, Result, ensure};
use lantern_client::{Draft, Error, OfflineWallet, format_money, short::Code as _};
use lantern_protocol::{Network, SignedTransfer, Transfer};
use std::{
    io::{IsTerminal as _, stdin},
    path::{Path, PathBuf},
};

#[derive(clap::Args)]
pub struct Args {
    /// The file that `lantern draft` wrote
    draft: PathBuf,
    /// Where to save the signed transfer
    #[arg(long, default_value = "signed.json", value_name = "FILE")]
    out: PathBuf,
    /// Sign without asking
    #[arg(long)]
    yes: bool,
    /// You have checked that its reference was not paid from another copy of the wallet, or before a restore
    #[arg(long)]
    not_paid_before: bool,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    folder: FolderOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let network = args.folder.genesis()?;
    let draft: Draft = read_json(&args.draft, "a draft")?;
    draft.check(&network)?;
    let description = describe(&network, &draft.transfer);
    let mut wallet = OfflineWallet::open(&args.wallet.folder(), network)?;
    if args.not_paid_before {
        wallet = wallet.not_paid_before();
    }
    check_writable::<SignedTransfer>(&args.out).context("nothing was signed")?;

    // The machine that made the draft may have been broken into, and only a person can tell.
    if !args.yes {
        confirm(&description)?;
    }
    let passphrase = wallet
        .is_locked()
        .then(|| args.wallet.passphrase("Passphrase: "));
    let passphrase = passphrase.transpose()?.unwrap_or_default();

    let path = args.out.display();
    let signed = match wallet.sign(&draft, &passphrase) {
        // Its owner may have lost the file, and the account can do nothing until that transfer is finished.
        Err(Error::SlotTaken(earlier)) => {
            let file = args
                .out
                .with_file_name(format!("earlier-{}.json", earlier.transfer.sequence));
            write_json(&file, &*earlier)?;
            let advice = format!("the earlier transfer is in {}", file.display());
            return Err(anyhow::Error::from(Error::SlotTaken(earlier)).context(advice));
        }
        signed => signed?,
    };
    save_signed(&args.out, &signed)?;

    let prose = format!(
        "{description}\nSigned. Take {path} to a machine with a network, and run `lantern finish {path}` there.\n\
         Or show a till this, in a QR code: {}",
        signed.to_code()
    );
    out.print(&signed, prose);
    Ok(())
}

/// Saves a transfer. It is signed whether or not this works, so a failure must not look as if it were not.
pub fn save_signed(path: &Path, signed: &SignedTransfer) -> Result<()> {
    write_json(path, signed).map_err(|error| {
        let code = signed.to_code();
        Incomplete(format!("it is SIGNED, but {error:#}. Run this again with another --out, or use its code: {code}")).into()
    })
}

/// Shows what is about to be signed, and fails unless a person agrees.
pub fn confirm(description: &str) -> Result<()> {
    ensure!(
        stdin().is_terminal(),
        "cannot ask whether to sign; without a terminal, check the file and add --yes"
    );
    eprint!("{description}\nA signature cannot be taken back. Type yes to sign: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was signed");
    Ok(())
}

/// All that a signature would cover.
pub fn describe(network: &Network, transfer: &Transfer) -> String {
    let Transfer {
        sender,
        sequence,
        recipient,
        amount,
        reference,
    } = transfer;
    if let Some(base) = transfer.base() {
        let (lane, base) = (transfer.lane().number, format_money(base, network));
        return format!(
            "  opens      lane {lane}, which pays nobody and costs the reserve
  of         {sender}
  base       {base}, \
             which is all that earlier lanes have spent or keep"
        );
    }
    let amount = format_money(*amount, network);
    format!(
        "  amount     {amount}\n  to         {recipient}\n  from       {sender}\n  sequence   {sequence}\n  reference  {reference}"
    )
}
