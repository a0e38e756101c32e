//! `lantern init`, `lantern validator`, `lantern recover` and `lantern trust`: the life of one validator.

use crate::{options::choose_passphrase, output::Output};
use lantern_net::KeyFile;
use lantern_node::{Config, Holding, Recovered, Word};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The validator's settings
    #[arg(long, default_value = "validator.toml")]
    config: PathBuf,
}

impl Args {
    pub fn load(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.config)?)
    }
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct RunArgs {
    #[command(flatten)]
    args: Args,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a validator.toml that explains every setting
    Template,
    /// Encrypt a validator's or a gateway's key, or change its passphrase. Commands then read that from the file that
    /// LANTERN_KEY_PASSPHRASE_FILE names
    EncryptKey {
        /// The key's file
        key: PathBuf,
        /// Read the new passphrase from this file, rather than ask for it
        #[arg(long, value_name = "FILE")]
        passphrase_file: Option<PathBuf>,
    },
    /// Leave an encrypted key in the clear, for a release that reads no other
    DecryptKey {
        /// The key's file
        key: PathBuf,
    },
}

pub async fn init(args: Args, out: Output) -> anyhow::Result<()> {
    let config = args.load()?;
    let validator = lantern_node::init(&config).await?;
    let store = config.store.display();
    out.print(
        &json!({ "validator": validator, "store": config.store }),
        format_args!(
            "Created the store of validator {validator} in {store}. Start it with `lantern validator`,\n\
             as this user and before a reboot, or it will doubt its disk.\n\
             Never run `init` for this key again. If the store is lost, just start: it recovers."
        ),
    );
    Ok(())
}

pub async fn run(RunArgs { args, command }: RunArgs, out: Output) -> anyhow::Result<()> {
    match command {
        Some(Command::Template) => out.template(include_str!("../../../deploy/validator.toml")),
        Some(Command::EncryptKey {
            key,
            passphrase_file,
        }) => {
            let passphrase = choose_passphrase(passphrase_file.as_deref())?;
            set_passphrase(&key, Some(&passphrase), out)
        }
        Some(Command::DecryptKey { key }) => set_passphrase(&key, None, out),
        None => {
            lantern_node::keep_heap_ready();
            Ok(lantern_node::run(&args.config).await?)
        }
    }
}

fn set_passphrase(key: &Path, passphrase: Option<&str>, out: Output) -> anyhow::Result<()> {
    let address = KeyFile::set_passphrase(key, passphrase)?.key().address();
    let state = match passphrase {
        Some(_) => "encrypted. Replace its backups, which are as they were",
        None => "no longer encrypted",
    };
    out.print(
        &json!({ "key": address }),
        format_args!("The key of {address} is {state}."),
    );
    Ok(())
}

pub fn recover(args: Args, out: Output) -> anyhow::Result<()> {
    let config = args.load()?;
    let Recovered {
        validator,
        repairs,
        holding,
    } = lantern_node::recover(&config)?;
    let mut lines = Vec::from_iter(repairs.iter().map(ToString::to_string));
    lines.push(holding.map_or_else(
        || "The store lacks blobs of its checkpoint, so it holds no ledger until a peer sends them.".into(),
        describe,
    ));
    out.print(
        &json!({ "validator": validator, "store": config.store, "ledger": holding, "repairs": repairs }),
        format_args!(
            "{}\nValidator {validator} will recover at its next start, and votes again once it has caught up.\n\
             Start it with `lantern validator`.",
            lines.join("\n")
        ),
    );
    Ok(())
}

fn describe(
    Holding {
        settled,
        checkpoint,
    }: Holding,
) -> String {
    match settled {
        0 => "The store holds no payment, only the balances of the genesis.".into(),
        _ => format!(
            "The store holds {settled} settled transfers, of which {checkpoint} are in its checkpoint."
        ),
    }
}

pub fn trust(args: Args, alone: bool, out: Output) -> anyhow::Result<()> {
    let config = args.load()?;
    let word = if alone { Word::Alone } else { Word::Disk };
    let validator = lantern_node::trust(&config, word)?;
    out.print(
        &json!({ "validator": validator, "store": config.store }),
        format_args!(
            "Validator {validator} will count its own disk at its next start, if this user starts it before a reboot.\n\
             If the disk may after all be an older copy, or another process may have voted or may yet start from a snapshot, run `lantern recover` first, or money could be spent twice."
        ),
    );
    Ok(())
}
