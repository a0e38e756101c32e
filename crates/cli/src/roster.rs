//! `lantern roster`: how operators switch on a new version of the rules together, move their validators, and replace keys.

mod describe;
mod fetch;
mod status;
pub mod survey;

use crate::{
    files::{read_json, write_json},
    options::FolderOptions,
    output::Output,
    validator,
};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_net::NetworkFolder;
use lantern_protocol::{Descriptor, Member, Network, Protocol, Roster, Rosters, Verify as _};
use serde_json::json;
use std::{
    fmt::Write as _,
    path::{Path, PathBuf},
};
use survey::Survey;

/// No draft or descriptor is longer, as JSON.
const MAX_FILE: u64 = 1 << 20;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Sign your validator's new address, or a new key's claim to a seat, for the next draft
    Describe(describe::DescribeArgs),
    /// Write a draft of the next roster, and print its id
    Draft(DraftArgs),
    /// Have your validator back a draft, in place of any other
    Approve {
        /// The draft
        file: PathBuf,
        #[command(flatten)]
        validator: validator::Args,
    },
    /// Have your validator back no draft
    Revoke(validator::Args),
    /// Show the open roster, how far the next has got, and who is awaited
    Status(status::Args),
    /// Save the open rosters in the network folder, and in its peers.toml the addresses of validators that have moved
    Fetch(FolderOptions),
}

#[derive(clap::Args)]
pub struct DraftArgs {
    /// The files that operators wrote with `lantern roster describe`
    descriptors: Vec<PathBuf>,
    /// Raise the version of the rules
    #[arg(long, value_name = "VERSION")]
    protocol: Option<u32>,
    /// Write the draft that validators are bound to, and not a new one
    #[arg(long, conflicts_with_all = ["descriptors", "protocol"])]
    bound: bool,
    /// The file to write
    #[arg(long, default_value = "roster.json", value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    folder: FolderOptions,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    match args {
        Args::Describe(args) => describe::run(args, output).await,
        Args::Draft(args) => draft(args, output).await,
        Args::Approve { file, validator } => approve(&file, &validator, output).await,
        Args::Revoke(validator) => revoke(&validator, output),
        Args::Status(args) => status::run(args, output).await,
        Args::Fetch(folder) => fetch::run(&folder, output).await,
    }
}

async fn draft(args: DraftArgs, out: Output) -> Result<()> {
    let folder = args.folder.load()?;
    let rosters = Survey::take(&folder).await?.rosters;
    let draft = match (args.bound, rosters.next()) {
        (true, Some(next)) => next.roster.clone(),
        (true, None) => bail!("no validator is bound to a draft"),
        (false, _) => compose(&args, &folder.network, &rosters)?,
    };
    check(&draft, &folder.network, &rosters)?;
    write_json(&args.out, &draft)?;

    let prose = format!(
        "{}\nWrote {}. Each operator now runs `lantern roster approve` on it, and compares the id.",
        summary(&draft, &rosters),
        args.out.display()
    );
    out.print(&json!({ "id": draft.id(), "draft": draft }), prose);
    Ok(())
}

fn compose(args: &DraftArgs, network: &Network, rosters: &Rosters) -> Result<Roster> {
    let mut draft = Roster {
        number: (rosters.number().checked_add(1)).context("the rosters' numbers are used up")?,
        previous: rosters.id(),
        protocol: args.protocol.map_or(rosters.protocol(), Protocol),
        descriptors: Vec::new(),
    };
    let mut descriptors: Vec<Descriptor> = Vec::new();
    for path in &args.descriptors {
        let descriptor: Descriptor =
            read_short(path, "a descriptor from `lantern roster describe`")?;
        draft.descriptors = vec![descriptor.clone()];
        draft.verify(network).with_context(|| {
            let (path, number) = (path.display(), draft.number);
            format!("{path} is not for roster {number} of this network; have its operator describe it again")
        })?;
        let is_new = descriptors.iter().all(|it| it.seat != descriptor.seat);
        ensure!(is_new, "{} is described twice", descriptor.member.name);
        descriptors.push(descriptor);
    }
    descriptors.sort_by_key(|descriptor| descriptor.seat);
    draft.descriptors = descriptors;

    ensure!(
        draft.protocol != rosters.protocol() || !draft.descriptors.is_empty(),
        "this draft would change nothing, since the network runs version {} already; give it a descriptor, or a higher --protocol",
        draft.protocol
    );
    Ok(draft)
}

fn read_short<T: serde::de::DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let is_long = path.metadata().is_ok_and(|file| file.len() > MAX_FILE);
    ensure!(!is_long, "{} is too long to be {what}", path.display());
    read_json(path, what)
}

/// Fails unless a validator of this build would back `draft`.
fn check(draft: &Roster, network: &Network, rosters: &Rosters) -> Result<()> {
    let (open, protocol) = (rosters.number(), rosters.protocol());
    ensure!(
        draft.previous == rosters.id() && draft.number.checked_sub(1) == Some(open),
        "this draft does not follow roster {open} of this network, which is open; see `lantern roster status`"
    );
    ensure!(
        draft.protocol >= protocol,
        "the network runs version {protocol} of the rules, and that never falls"
    );
    ensure!(
        draft.protocol <= Protocol::NEWEST,
        "this build knows the rules only up to version {}; upgrade first",
        Protocol::NEWEST
    );
    draft.verify(network).context("the draft is invalid")?;
    rosters.committee_after(draft)?;
    if let Some(next) = rosters.next().filter(|next| next.roster != *draft) {
        bail!(
            "a quorum has backed the draft {}, so that must open first; get it with `lantern roster draft --bound`",
            next.roster.id()
        );
    }
    Ok(())
}

/// What `draft` changes.
fn summary(draft: &Roster, rosters: &Rosters) -> String {
    let mut text = format!("Draft {} of roster {}:", draft.id(), draft.number);
    if draft.protocol != rosters.protocol() {
        let (from, to) = (rosters.protocol(), draft.protocol);
        _ = write!(
            text,
            "\n  The rules go from version {from} to {to}, for good."
        );
    }
    for descriptor in &draft.descriptors {
        _ = write!(text, "\n  {}", change(descriptor, rosters));
    }
    if rosters.committee().number() == 0 && rosters.newcomers(draft).next().is_some() {
        text += "\n  Wallets, shops, tills and indexers older than 0.3.0 stop working, for good.";
    }
    text
}

/// What `descriptor` changes.
fn change(descriptor: &Descriptor, rosters: &Rosters) -> String {
    let (seat, endpoint) = (descriptor.seat, &descriptor.endpoint);
    let Member { name, key } = &descriptor.member;
    match &rosters.committee().members()[usize::from(seat)] {
        holder if holder.key == *key => format!("{name} moves to {endpoint}."),
        holder => format!(
            "Seat {seat} goes from {} to {name}, at {endpoint}, with the new key {key}.",
            holder.name
        ),
    }
}

async fn approve(file: &Path, args: &validator::Args, out: Output) -> Result<()> {
    let draft: Roster = read_short(file, "a draft from `lantern roster draft`")?;
    let config = args.load()?;
    let folder = NetworkFolder::load(&config.network)?;
    let survey = Survey::take(&folder).await?;
    let rosters = &survey.rosters;

    let is_open = rosters.open().iter().any(|open| open.roster == draft);
    let value = json!({ "id": draft.id(), "open": is_open });
    if is_open {
        out.print(
            &value,
            "That roster is open already, so it needs no approval.",
        );
        return Ok(());
    }

    check(&draft, &folder.network, rosters)?;
    survey.check_can_admit(&draft, &folder.network)?;
    let me = describe::own_seat(&config, &folder.network)?;
    lantern_node::approve(&config, &draft)?;
    if !survey::shows_approval(&folder, rosters, me, &draft).await {
        tracing::warn!(
            "your validator does not show the approval yet; check that it runs this build, and can read the file"
        );
    }
    let prose = format!(
        "{}\nYour validator backs it from now on. Once a quorum has, it may be too late to revoke.",
        summary(&draft, rosters)
    );
    out.print(&value, prose);
    Ok(())
}

fn revoke(args: &validator::Args, out: Output) -> Result<()> {
    let was_approved = lantern_node::revoke(&args.load()?)?;
    let prose = match was_approved {
        true => {
            "Your validator signs for no draft from now on. If it has seen a quorum's backings, the draft may open all the same:\n\
             `lantern roster status` then says `bound` or `final`."
        }
        false => "No draft was approved.",
    };
    out.print(&json!({ "revoked": was_approved }), prose);
    Ok(())
}
