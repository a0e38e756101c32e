//! `lantern holder`: an account for which several people must sign, on machines with no network.

use crate::{
    files::{create_json, read_json, write_json},
    options::{FolderOptions, WalletOptions, choose_passphrase},
    output::Output,
    sign::{confirm, describe, save_signed},
};
use anyhow::{Result, bail, ensure};
use lantern_client::Draft;
use lantern_custody::{Card, Ceremony, Holder, Joined, Move, Plan, Request, Signing};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a holder's folder, and the card that it shows the others
    Create {
        /// Your name, as the others will see it
        #[arg(long)]
        name: String,
        /// Where to save the card
        #[arg(long, default_value = "card.json", value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        wallet: WalletOptions,
    },
    /// Begin the ceremony that makes a new account. This needs no secret
    Plan {
        /// Every holder's card
        #[arg(required = true)]
        cards: Vec<PathBuf>,
        /// How many must sign: over half of them
        #[arg(long)]
        threshold: u16,
        /// Where to save the ceremony
        #[arg(long, default_value = "ceremony.json", value_name = "FILE")]
        out: PathBuf,
    },
    /// Begin the ceremony that hands an emptied account to its new holders, for what is still paid to it
    Replace {
        /// The name of a holder who leaves; may be repeated
        #[arg(long, required = true, value_name = "NAME")]
        leaving: Vec<String>,
        /// The card of the one who takes that place; may be repeated
        #[arg(long, required = true, value_name = "FILE")]
        joining: Vec<PathBuf>,
        /// The draft that moved the money to a new account, and its receipt
        #[arg(long, num_args = 2, action = clap::ArgAction::Set, value_names = ["DRAFT", "RECEIPT"])]
        moved: Vec<PathBuf>,
        #[command(flatten)]
        folder: FolderOptions,
        /// Where to save the ceremony
        #[arg(long, default_value = "ceremony.json", value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        wallet: WalletOptions,
    },
    /// Add your part to a ceremony
    Join(Turn),
    /// Approve a draft or a request, and add your part of its signature
    Sign {
        #[command(flatten)]
        turn: Turn,
        /// Where to save the signed transfer
        #[arg(long, default_value = "signed.json", value_name = "FILE")]
        out: PathBuf,
        /// You have checked that this order was not paid before the network was founded again
        #[arg(long)]
        not_paid_before: bool,
        #[command(flatten)]
        folder: FolderOptions,
    },
}

#[derive(clap::Args)]
pub struct Turn {
    /// The file that goes round
    file: PathBuf,
    /// Agree without being asked
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    wallet: WalletOptions,
}

pub fn run(args: Args, output: Output) -> Result<()> {
    match args {
        Args::Create { name, out, wallet } => {
            let passphrase = choose_passphrase(wallet.passphrase_file.as_deref())?;
            let card = Holder::create(&wallet.folder(), &name, &passphrase)?.card();
            write_json(&out, &card)?;
            output.print(
                &card,
                format!("Give {} to whoever makes the plan.", out.display()),
            );
            Ok(())
        }
        Args::Plan {
            cards,
            threshold,
            out,
        } => begin(Plan::new(threshold, read_cards(&cards)?)?, &out, output),
        Args::Replace {
            leaving,
            joining,
            moved,
            folder,
            out,
            wallet,
        } => {
            ensure!(
                leaving.len() == joining.len(),
                "give one --joining for each --leaving"
            );
            let [draft, receipt] = &moved[..] else {
                bail!(
                    "old shares sign for this address for ever, so only moving the money shuts a holder out. Make a \
                     new account, pay it everything, and then add --moved DRAFT RECEIPT. Nobody was replaced"
                );
            };
            let (draft, receipt) = (
                read_json(draft, "a draft")?,
                read_json(receipt, "a receipt")?,
            );
            let moved = Move::check(&folder.genesis()?, &draft, &receipt)?;
            let changes = leaving.into_iter().zip(read_cards(&joining)?);
            begin(open(&wallet)?.replace(&moved, changes)?, &out, output)
        }
        Args::Join(turn) => turn.join(output),
        Args::Sign {
            turn,
            out,
            not_paid_before,
            folder,
        } => turn.sign(&folder, &out, not_paid_before, output),
    }
}

fn read_cards(files: &[PathBuf]) -> Result<Vec<Card>> {
    files.iter().map(|it| read_json(it, "a card")).collect()
}

fn open(wallet: &WalletOptions) -> Result<Holder> {
    Ok(Holder::open(
        &wallet.folder(),
        &wallet.passphrase("Passphrase: ")?,
    )?)
}

fn begin(plan: Plan, path: &Path, output: Output) -> Result<()> {
    let value = json!({ "fingerprint": plan.fingerprint() });
    let prose = format!(
        "{}\nEach holder now runs `lantern holder join {}`, in turn.",
        describe_plan(&plan),
        path.display()
    );
    create_json(path, &Ceremony::from(plan))?;
    output.print(&value, prose);
    Ok(())
}

fn names<'a>(cards: impl IntoIterator<Item = &'a Card>) -> String {
    Vec::from_iter(cards.into_iter().map(|it| &*it.name)).join(", ")
}

fn describe_plan(plan: &Plan) -> String {
    let account = match plan.replaces() {
        Some((address, leavers)) => format!("{address}\n  leaving      {}", names(leavers)),
        None => "a new one".into(),
    };
    format!(
        "  account      {account}\n  signers      any {} of {}\n  fingerprint  {}\n\
         Check by voice that every one of them sees this fingerprint.",
        plan.threshold,
        names(&plan.holders),
        plan.fingerprint()
    )
}

impl Turn {
    fn join(&self, output: Output) -> Result<()> {
        let holder = open(&self.wallet)?;
        let mut ceremony = match holder.last_ceremony() {
            // The missing file may be that of a new ceremony, which this holder has never seen.
            Some(last) if !self.file.exists() && last.has_ended() => {
                let copy = self.file.with_file_name("ended-ceremony.json");
                write_json(&copy, &last)?;
                bail!(
                    "{} is missing, and nothing was done. If it began a new ceremony, find it or begin again. The last \
                     one, of {}, has ended: take {} to any holder who has not seen that",
                    self.file.display(),
                    names(&last.plan.holders),
                    copy.display()
                );
            }
            Some(last) if !self.file.exists() => {
                tracing::warn!(
                    "the file is missing, so it is made again from this holder's last ceremony"
                );
                last
            }
            _ => read_json(&self.file, "a ceremony")?,
        };
        ceremony.plan.check()?;
        if !self.yes && !holder.has_joined(&ceremony.plan) {
            confirm(&describe_plan(&ceremony.plan))?;
        }
        let joined = holder.join(&mut ceremony)?;
        write_json(&self.file, &ceremony)?;

        let path = self.file.display();
        let (address, news) = match joined {
            Joined::Awaits(names) => {
                let prose = format!("Take {path} to {}.", names.join(", then "));
                output.print(&json!({ "awaits": names }), prose);
                return Ok(());
            }
            Joined::Done(address) => (
                address,
                "Back up your folder, and destroy its older backups.",
            ),
            Joined::Over(address) => (
                address,
                "This ceremony had ended before, so nothing has changed.",
            ),
        };
        let holders = names(&ceremony.plan.holders);
        output.print(
            &json!({ "address": address }),
            format!(
                "You hold a share of {address}\nIts holders are {holders}. {news} Take {path} to any holder who has not \
                 seen the address."
            ),
        );
        Ok(())
    }

    fn sign(
        &self,
        folder: &FolderOptions,
        out: &Path,
        not_paid_before: bool,
        output: Output,
    ) -> Result<()> {
        let network = folder.genesis()?;
        let (mut request, file) = match read_json::<Draft>(&self.file, "a draft") {
            Ok(draft) => (
                Request::from(draft),
                self.file.with_file_name("request.json"),
            ),
            Err(_) => (
                read_json(&self.file, "a draft or a request")?,
                self.file.clone(),
            ),
        };
        request.draft.check(&network)?;
        let description = describe(&network, &request.draft.transfer);
        if !self.yes {
            confirm(&description)?;
        }
        let mut holder = open(&self.wallet)?;
        if not_paid_before {
            holder = holder.not_paid_before();
        }
        let signing = holder.sign(&network, &mut request)?;
        write_json(&file, &request)?;

        let path = file.display();
        let (value, next) = match signing {
            Signing::Approvals(count) => (
                json!({ "approvals_needed": count }),
                format!(
                    "Approved. Take {path} to {count} more of the holders, and then back here."
                ),
            ),
            Signing::Awaits(names) => (
                json!({ "awaits": names }),
                format!("Take {path} back to {}.", names.join(", then ")),
            ),
            Signing::Done(signed) => {
                save_signed(out, &signed)?;
                (
                    json!(signed),
                    format!(
                        "Signed. Run `lantern finish {}` on a machine with a network.",
                        out.display()
                    ),
                )
            }
        };
        output.print(&value, format!("{description}\n{next}"));
        Ok(())
    }
}
