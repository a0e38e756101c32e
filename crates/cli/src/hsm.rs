//! `lantern wallet hsm`: makes a wallet for a key that stays in an HSM.

use crate::{
    files::{create_folder, create_json},
    options::{HSM, RESTORED, WalletOptions},
    output::Output,
};
use anyhow::Result;
use lantern_client::{KeyFile, OutsideSigner as _};
use lantern_pkcs11::{Hsm, Place};
use serde_json::json;
use std::{fs, os::unix::fs::PermissionsExt as _, path::PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The HSM's PKCS #11 library
    #[arg(long, value_name = "FILE")]
    module: PathBuf,
    /// The token's label. Its PIN is this wallet's passphrase
    #[arg(long)]
    token: String,
    /// The label of the Ed25519 key
    #[arg(long)]
    label: String,
    /// Have the HSM make the key, which can never be read out of it
    #[arg(long)]
    generate: bool,
    #[command(flatten)]
    wallet: WalletOptions,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let place = Place {
        module: std::path::absolute(args.module)?,
        token: args.token,
        label: args.label,
    };
    let address = create_folder(&args.wallet.folder(), |folder| {
        fs::set_permissions(folder, fs::Permissions::from_mode(0o700))?;
        let pin = args.wallet.passphrase("PIN: ")?;
        match args.generate {
            true => place.generate(&pin)?,
            false => fs::write(folder.join(RESTORED), "")?,
        }
        let address = Hsm::open(place.clone(), &pin)?.address();
        create_json(&folder.join(HSM), &place)?;
        Ok(KeyFile::create_outside(folder, address)?.address())
    })?;
    out.print(
        &json!({ "address": address }),
        format_args!(
            "Address: {address}\nIt has no recovery phrase. Only the HSM's own backup can bring this key back."
        ),
    );
    Ok(())
}
