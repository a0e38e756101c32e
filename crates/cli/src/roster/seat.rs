//! What an operator does for their own seat: `lantern roster describe` and `retire`.

use super::survey::Survey;
use crate::{options::write_json, output::Output, validator};
use anyhow::{Context as _, Result, ensure};
use lantern_net::{KeyFile, NetworkFolder};
use lantern_protocol::{Descriptor, ValidatorId};
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct DescribeArgs {
    #[command(flatten)]
    validator: validator::Args,
    /// Where others will reach it
    #[arg(long, value_name = "HOST:PORT")]
    endpoint: String,
    /// Make the key and the store that the settings name, to take over a seat
    #[arg(long, requires = "seat")]
    new_key: bool,
    /// The seat that the new key is to take, counting from 0
    #[arg(long, requires = "new_key", value_name = "N")]
    seat: Option<ValidatorId>,
    /// A new key's operator, if the name is to change
    #[arg(long)]
    name: Option<String>,
    /// The file to write
    #[arg(long, default_value = "seat.json", value_name = "FILE")]
    out: PathBuf,
}

pub async fn describe(args: DescribeArgs, out: Output) -> Result<()> {
    let (endpoint, file) = (&args.endpoint, args.out.display());
    ensure!(
        Descriptor::is_endpoint(endpoint),
        "--endpoint must be of the form host:port"
    );
    ensure!(
        args.name.as_deref().is_none_or(Descriptor::is_name),
        "--name must be one short line"
    );
    let config = args.validator.load()?;
    let folder = NetworkFolder::load(&config.network)?;
    let (network, rosters) = (&folder.network, Survey::take(&folder).await?.rosters);

    if let Some(seat) = args.seat {
        ensure!(
            network.validators().contains(&seat),
            "the seats go from 0 to {}",
            network.size() - 1
        );
        ensure!(
            !config.key.exists(),
            "{} exists. A new key needs settings of its own, with another key file and store. To describe this one again, leave out --new-key and --seat",
            config.key.display()
        );
        lantern_node::found_newcomer(&config, seat).await?;
    }

    let key = KeyFile::load_for(&config.key, network)?;
    let held = rosters.committee().validator(&key.address());
    ensure!(
        held == rosters.seat_of(&key.address()),
        "this key has lost its seat, and no key returns"
    );
    let seat = held.or(KeyFile::load(&config.key)?.seat());
    let seat = seat.ok_or(lantern_node::Error::NotInCommittee(key.address()))?;
    let holder = rosters.committee().members().get(usize::from(seat));
    let holder = &holder
        .context("the key file names no seat of this network")?
        .name;
    let name = args.name.as_ref().unwrap_or(holder);
    ensure!(
        held.is_none() || name == holder,
        "a name changes only with its key"
    );

    let descriptor = Descriptor::taking(seat, name, network, &key, rosters.id(), endpoint)?;
    write_json(&args.out, &descriptor)?;
    let lasts = format!(
        "It is good only for the draft that follows roster {}.",
        rosters.number()
    );
    let prose = match held {
        Some(_) => format!("Wrote {file}, which moves {name} to {endpoint}. {lasts}"),
        None => format!(
            "Wrote {file}, which gives the seat of {holder} to the key {}. {lasts}\n\
             Start it with `lantern validator`, as this user and before a reboot. Never run `lantern init` for it.",
            key.address()
        ),
    };
    out.print(&descriptor, prose);
    Ok(())
}

pub async fn retire(args: &validator::Args, out: Output) -> Result<()> {
    let config = args.load()?;
    let folder = NetworkFolder::load(&config.network)?;
    let key = KeyFile::load_for(&config.key, &folder.network)?.address();
    let survey = Survey::take(&folder).await?;
    ensure!(
        survey.rosters.seat_of(&key).is_some(),
        "this key has never held a seat"
    );
    ensure!(
        survey.rosters.committee().validator(&key).is_none(),
        "this key still holds its seat; see `lantern roster status`"
    );
    let awaited = survey.newcomers_awaited();
    ensure!(
        awaited.is_empty(),
        "the newcomers in seats {awaited:?} do not vote yet, and may need this validator; keep it running"
    );

    lantern_node::retire(&config).await?;
    let prose = format!(
        "Deleted {}. Destroy its backups too. The store is of no more use.",
        config.key.display()
    );
    out.print(&json!({ "retired": key }), prose);
    Ok(())
}
