//! `lantern reserves`: signs an auditor's challenge, writes a dated proof of some accounts' balances, and checks one offline.

mod stakes;

use crate::{
    audit::{self, Fetched},
    files::{cannot_read, cannot_write, read_json},
    options::{FolderOptions, HSM, WalletOptions},
    output::{Incomplete, Output},
    prose,
    roster::survey::Survey,
};
use anyhow::{Context as _, Result, anyhow, bail, ensure};
use jiff::{SignedDuration, Timestamp, civil::Date, tz::TimeZone};
use lantern_client::{Branch, Challenge, Listing, OutsideSigner as _, Reserves};
use lantern_pkcs11::Hsm;
use lantern_protocol::{Address, MAX_BATCH, Network, Signature};
use lantern_table::read_signed_addresses;
use rayon::prelude::*;
use serde_json::json;
use stakes::Spool;
use std::{
    fs::File,
    io::{BufReader, BufWriter, Seek as _, Write as _},
    os::unix::fs::PermissionsExt as _,
    path::{Path, PathBuf},
};
use tempfile::NamedTempFile;

/// A network makes a checkpoint at least daily, and an auditor may take another day.
const FRESH: SignedDuration = SignedDuration::from_hours(48);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Sign an auditor's challenge, offline. The signature can move no money
    Sign(Sign),
    /// Write a proof of what some accounts held at the newest checkpoint
    Prove(Prove),
    /// Check such a proof, offline
    Verify(Verify),
}

#[derive(clap::Args)]
pub struct Sign {
    /// The auditor's words
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    challenge: String,
    /// Sign with the first so many accounts of the wallet's phrase, as for a keyring
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=1 << 26))]
    accounts: Option<u32>,
    /// The new file, which gets each address and its signature
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    folder: FolderOptions,
}

#[derive(clap::Args)]
pub struct Prove {
    /// Files that `sign` wrote, or any text or CSV files with one address on each line
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The new file for the proof
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    folder: FolderOptions,
}

#[derive(clap::Args)]
pub struct Verify {
    /// The proof
    file: PathBuf,
    /// The words that you asked to have signed. Without them, it does not show whose the accounts are
    #[arg(long, value_name = "TEXT")]
    challenge: Option<String>,
    /// The earliest day whose balances answer your challenge, in UTC [default: the last 48 hours]
    #[arg(long, value_name = "YYYY-MM-DD", requires = "challenge")]
    since: Option<Date>,
    /// Also write each account's balance, in the smallest unit, to this new CSV file
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    #[command(flatten)]
    folder: FolderOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    match args {
        Args::Sign(args) => sign(&args, out),
        Args::Prove(args) => prove(&args, out).await,
        Args::Verify(args) => verify(&args, out),
    }
}

fn sign(args: &Sign, out: Output) -> Result<()> {
    let signable = Challenge::new(&args.folder.genesis()?, &args.challenge).signable();
    let line = |address: Address, signature: Signature| format!("{address},{signature}\n");
    let (mut file, place) = (draft(&args.out)?, args.wallet.folder().join(HSM));
    match args.accounts {
        Some(count) => {
            let branch = Branch::of(&args.wallet.phrase()?);
            let bar = out.progress("signing", count.into());
            for first in (0..count).step_by(8 * MAX_BATCH) {
                let keys = (first..count.min(first + 8 * MAX_BATCH as u32)).into_par_iter();
                let keys = keys.map(|account| branch.key(account));
                let lines: Vec<_> = keys
                    .map(|it| line(it.address(), signable.sign(&it)))
                    .collect();
                file.write_all(lines.concat().as_bytes())?;
                bar.inc(lines.len() as u64);
            }
        }
        None if place.exists() => {
            let place = read_json(&place, "the place of a key")?;
            let mut hsm = Hsm::open(place, &args.wallet.passphrase("PIN: ")?)?;
            let signature = Signature(hsm.sign(&signable.to_bytes()).map_err(|it| anyhow!(it))?);
            let is_good = signable.is_signed(&hsm.address(), &signature);
            ensure!(is_good, "the HSM's signature is wrong");
            file.write_all(line(hsm.address(), signature).as_bytes())?;
        }
        None => {
            let key = args.wallet.key()?;
            file.write_all(line(key.address(), signable.sign(&key)).as_bytes())?;
        }
    }
    keep(file, &args.out)?;
    let count = args.accounts.unwrap_or(1);
    let mut text = format!("Wrote {count} signatures to {}.", args.out.display());
    let tidy = Challenge::tidy(&args.challenge);
    if tidy != args.challenge {
        text += &format!(
            "\nThe words were tidied. An auditor on release 0.3.0 must give them as:\n{tidy}"
        );
    }
    out.print(&json!({ "accounts": count }), text);
    Ok(())
}

async fn prove(args: &Prove, out: Output) -> Result<()> {
    drop(draft(&args.out)?);
    let mut accounts = Vec::new();
    for path in &args.files {
        let file = File::open(path).with_context(|| cannot_read(path))?;
        let bar = out.progress("reading", file.metadata()?.len());
        let listed = read_signed_addresses(bar.wrap_read(file));
        accounts.extend(listed.with_context(|| path.display().to_string())?);
    }
    accounts.par_sort_unstable_by_key(|it| (it.0, it.1.is_none()));
    accounts.dedup_by_key(|it| it.0);

    let folder = args.folder.load()?;
    _ = Survey::take(&folder).await;
    let (mut spool, beside) = (None, std::path::absolute(&args.out)?.with_file_name(""));
    let write = |fetched: Fetched<'_>| match (fetched, &mut spool) {
        (Fetched::Manifest(None, _), _) => bail!(
            "the network has made no checkpoint yet, so nothing can be dated. It makes one at least daily. For a new local \
             one, add `--checkpoint-bytes 1`"
        ),
        (Fetched::Manifest(Some(checkpoint), manifest), spool) => {
            ensure!(
                !folder
                    .network
                    .could_be_forged(checkpoint.claim.lineup.committee),
                "too many keys have been replaced since the newest checkpoint; try again after the next, which comes within a day"
            );
            *spool = Some(Spool::new(
                checkpoint,
                manifest,
                tempfile::tempfile_in(&beside)?,
            ));
            Ok(())
        }
        (Fetched::Chunk(chunk), spool) => {
            spool.as_mut().expect("it has begun").add(chunk, &accounts)
        }
    };
    audit::audit_newest(&folder, out, write).await?;
    let proof = spool
        .expect("it has begun")
        .prove(accounts, draft(&args.out)?);
    keep(proof.with_context(|| cannot_write(&args.out))?, &args.out)?;

    let (reserves, staked) = read(&folder.network, &args.out, out)?;
    let (value, text) = describe(&folder.network, &reserves, staked);
    out.print(&value, format!("{text}\nWrote {}.", args.out.display()));
    Ok(())
}

fn verify(args: &Verify, out: Output) -> Result<()> {
    let network = args.folder.genesis()?;
    let list = args.list.as_deref().map(draft).transpose()?;
    let (reserves, staked) = read(&network, &args.file, out)?;
    let (mut value, mut text) = describe(&network, &reserves, staked);

    let rows = || reserves.accounts.iter().zip(&reserves.holdings);
    let is_proved = |listing: &Listing| args.challenge.is_some() && listing.1.is_some();
    if let Some(words) = &args.challenge {
        let bar = out.progress("checking", reserves.accounts.len() as u64);
        let challenge = Challenge::new(&network, words);
        let check = |some: &[_]| {
            bar.inc(some.len() as u64);
            challenge.first_forged(some)
        };
        if let Some(forged) = reserves.accounts.par_chunks(MAX_BATCH).find_map_any(check) {
            bail!("{forged} did not sign these very words, so control is NOT proved");
        }
    }
    let signed = rows().filter(|it| is_proved(it.0));
    let (count, sum) = signed.fold((0, 0), |(count, sum), it| (count + 1, sum + it.1.balance));
    value["controlled_accounts"] = count.into();
    value["controlled"] = sum.to_string().into();
    text += &match args.challenge {
        Some(_) => format!(
            "\n{count} of them signed your challenge. Those held {}.",
            prose::amount(&network, sum)
        ),
        None => "\nThis does not show whose they are. For that, give --challenge.".into(),
    };

    if let Some((mut file, path)) = list.zip(args.list.as_ref()) {
        writeln!(
            file,
            "address,balance_minor_units,spendable_minor_units,controlled"
        )?;
        for (listing, it) in rows() {
            writeln!(
                file,
                "{},{},{},{}",
                listing.0,
                it.balance,
                it.spendable,
                is_proved(listing)
            )?;
        }
        keep(file, path)?;
    }
    out.print(&value, text);
    let unsigned = reserves.accounts.len() - count;
    let reason =
        format!("{unsigned} of the accounts did not sign the challenge, and may be anyone's");
    ensure!(
        unsigned == 0 || args.challenge.is_none(),
        Incomplete(reason)
    );

    // A new signature can be put beside any old checkpoint, from a day when the accounts were fuller.
    let since = match args.since {
        Some(day) => TimeZone::UTC.to_timestamp(day.into())?,
        None => Timestamp::now() - FRESH,
    };
    let is_fresh = i128::from(reserves.checkpoint.claim.time) >= since.as_millisecond().into();
    let reason = format!(
        "these balances are from before {since:.0}, and the money may have left since. Ask for a new proof, or give the day that you asked about as --since"
    );
    ensure!(is_fresh || args.challenge.is_none(), Incomplete(reason));
    Ok(())
}

/// The proof at `path`, and apart from that the sum of its accounts' stakes.
fn read(network: &Network, path: &Path, out: Output) -> Result<(Reserves, u128)> {
    let mut file = &File::open(path).with_context(|| cannot_read(path))?;
    let bar = out.progress("verifying", 2 * file.metadata()?.len());
    let (name, path) = (&network.genesis().name, path.display());
    let mut reserves = Reserves::verify(network, BufReader::new(bar.wrap_read(file)))
        .with_context(|| format!("{path} proves nothing on {name:?}"))?;
    file.rewind()
        .with_context(|| format!("{path} must be a file, and not a pipe"))?;
    let staked = stakes::take(&mut reserves, network, BufReader::new(bar.wrap_read(file)))?;
    Ok((reserves, staked))
}

fn describe(network: &Network, reserves: &Reserves, staked: u128) -> (serde_json::Value, String) {
    let (genesis, claim) = (network.genesis(), reserves.checkpoint.claim);
    let total: u128 = reserves.holdings.iter().map(|it| it.balance).sum();
    let spendable: u64 = reserves.holdings.iter().map(|it| it.spendable).sum();
    let (count, elsewhere) = (
        reserves.accounts.len(),
        u128::from(genesis.supply).saturating_sub(total + staked),
    );
    let value = json!({
        "valid": true, "test": genesis.test, "network": network.id(), "time": claim.time, "transfers": claim.state.transfers,
        "accounts": count, "total": total.to_string(), "spendable": spendable.to_string(), "elsewhere": elsewhere.to_string(),
        "staked": staked.to_string(),
    });
    let [total, spendable, elsewhere] =
        [total, spendable.into(), elsewhere].map(|it| prose::amount(network, it));
    let test = (genesis.test).then(|| {
        format!(
            " This is the test network {:?}, and not real money.",
            genesis.name
        )
    });
    let stakes =
        (staked > 0).then(|| format!(" They had also staked {}.", prose::amount(network, staked)));
    let text = format!(
        "At the checkpoint of {}, these {count} accounts held {total}, and could spend {spendable}.{}\n\
         All others held {elsewhere}.{}",
        prose::time(claim.time / 1_000),
        stakes.unwrap_or_default(),
        test.unwrap_or_default(),
    );
    (value, text)
}

/// A file that [`keep`] makes appear whole at `path`, where there must be nothing.
fn draft(path: &Path) -> Result<BufWriter<NamedTempFile>> {
    ensure!(
        !path.exists(),
        "{} exists, and was left alone",
        path.display()
    );
    let parent = std::path::absolute(path)?.with_file_name("");
    let ordinary = std::fs::Permissions::from_mode(0o666);
    let file = tempfile::Builder::new()
        .permissions(ordinary)
        .tempfile_in(parent);
    Ok(BufWriter::new(file.with_context(|| cannot_write(path))?))
}

fn keep(file: BufWriter<NamedTempFile>, path: &Path) -> Result<()> {
    let keep = || {
        let file = file.into_inner()?;
        file.as_file().sync_data()?;
        file.persist_noclobber(path)?;
        lantern_net::sync_name(path)
    };
    keep().with_context(|| cannot_write(path))
}
