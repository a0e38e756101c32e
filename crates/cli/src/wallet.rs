//! `lantern wallet`: makes a wallet, or brings one back from its recovery phrase.

use crate::{
    files::cannot_write,
    options::{RESTORED, WalletOptions, choose_passphrase},
    output::Output,
};
use anyhow::{Context as _, Result, ensure};
use lantern_client::{Error, KeyFile, Phrase};
use serde_json::json;
use std::{
    fs::DirBuilder,
    io::{IsTerminal as _, read_to_string, stdin},
    os::unix::fs::DirBuilderExt as _,
};
use zeroize::Zeroizing;

const RESTORE_WARNING: &str = "\
    If you still have the old wallet, run `lantern finish` there, and then stop using it.\n\
    This one finishes the transfers that validators hold. One that was signed, but that no validator accepted,\n\
    cannot be found. Whoever kept it can still put it through until this wallet pays, and if the two collide, the\n\
    larger may be held for good, or the account may freeze on a network that cannot thaw. To rule that out, for\n\
    the price of the reserve, run `lantern thaw --lost-device`.\n\
    If someone else may have the key, do neither: run `lantern move-all --to NEW_FOLDER` now.\n\
    `lantern history` fetches its past payments, if it knows of an indexer.";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a new key, and show its recovery phrase
    Create(Setup),
    /// Bring a key back from its recovery phrase, which is asked for or read from standard input
    Restore(Setup),
    /// Use a key that stays in an HSM
    Hsm(crate::hsm::Args),
    /// Show the recovery phrase again
    Phrase(WalletOptions),
}

#[derive(clap::Args)]
pub struct Setup {
    #[command(flatten)]
    wallet: WalletOptions,
    /// Which of the phrase's accounts to use
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..1 << 31))]
    account: u32,
    /// Make a test key: it has no passphrase, and only a test network takes it
    #[arg(long)]
    test: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match args {
        Args::Create(setup) => {
            let phrase = Phrase::generate();
            show(&setup.create(&phrase, false)?, &phrase, out);
        }
        Args::Restore(setup) => {
            let prompt = || rpassword::prompt_password("Recovery phrase: ");
            let words = Zeroizing::new(if stdin().is_terminal() {
                prompt()
            } else {
                read_to_string(stdin())
            }?);
            let address = setup.create(&Phrase::parse(&words)?, true)?.address();
            let value = json!({ "address": address, "warning": RESTORE_WARNING });
            out.print(&value, format!("Restored {address}\n\n{RESTORE_WARNING}"));
        }
        Args::Hsm(args) => crate::hsm::run(args, out)?,
        Args::Phrase(wallet) => show(&wallet.key_file()?, &wallet.phrase()?, out),
    }
    Ok(())
}

impl Setup {
    fn create(&self, phrase: &Phrase, is_restored: bool) -> Result<KeyFile> {
        let folder = self.wallet.folder();
        ensure!(self.wallet.key_file().is_err(), Error::WalletExists(folder));
        let passphrase = (!self.test)
            .then(|| choose_passphrase(self.wallet.passphrase_file.as_deref()))
            .transpose()?;
        // The mark comes first, so that no crash leaves a restored key without it.
        if is_restored {
            let mark = folder.join(RESTORED);
            let made = DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&folder);
            made.and_then(|()| lantern_net::replace_file(&mark, b""))
                .with_context(|| cannot_write(&mark))?;
        }
        Ok(KeyFile::create(
            &folder,
            phrase,
            self.account,
            passphrase.as_ref().map(|text| text.as_str()),
        )?)
    }
}

pub fn show(file: &KeyFile, phrase: &Phrase, out: Output) {
    let address = file.address();
    let words = phrase.reveal();
    out.print(
        &json!({ "address": address, "phrase": *words }),
        format_args!(
            "Address: {address}\n\nRecovery phrase:\n\n  {}\n\nWrite it down, and keep it offline. It is the \
             only way back to this money, for you or for a thief.",
            *words
        ),
    );
}
