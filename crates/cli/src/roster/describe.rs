//! `lantern roster describe`: an operator signs where their seat is to be, and which key is to hold it.

use super::survey::Survey;
use crate::{files::write_json, output::Output, validator};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_net::{KeyFile, NetworkFolder};
use lantern_node::Config;
use lantern_protocol::{Descriptor, Network, Rosters, ValidatorId};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct DescribeArgs {
    #[command(flatten)]
    validator: validator::Args,
    /// Where others will reach it. With --new-key, the default is where the seat is now
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "new_key")]
    endpoint: Option<String>,
    /// Give the seat to the key in this file, which is made if it is missing
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    /// The seat that the new key is to take, counting from 0. The default is that of the key in the settings
    #[arg(long, requires = "new_key", value_name = "N")]
    seat: Option<ValidatorId>,
    /// The name of the new key's operator, if it is to change
    #[arg(long, requires = "new_key")]
    name: Option<String>,
    /// The file to write
    #[arg(long, default_value = "seat.json", value_name = "FILE")]
    out: PathBuf,
}

pub async fn run(args: DescribeArgs, out: Output) -> Result<()> {
    ensure!(
        args.endpoint.as_deref().is_none_or(Descriptor::is_endpoint),
        "--endpoint must be of the form host:port"
    );
    ensure!(
        args.name.as_deref().is_none_or(Descriptor::is_name),
        "--name must be one short line of plain text"
    );
    let config = args.validator.load()?;
    let folder = NetworkFolder::load(&config.network)?;
    let network = &folder.network;
    let rosters = Survey::take(&folder).await?.rosters;

    let seat = match args.seat {
        Some(seat) => seat,
        None => own_seat(&config, network)?,
    };
    let holder = (rosters.committee().members().get(usize::from(seat)))
        .with_context(|| format!("the seats go from 0 to {}", network.size() - 1))?;
    let key = match &args.new_key {
        Some(path) => new_key(path, &config, network, &rosters)?,
        None => KeyFile::load_for(&config.key, network)?,
    };
    let listed = &folder.peers.validators[usize::from(seat)];
    let endpoint = (args.endpoint.as_deref().or(rosters.endpoints(seat).next())).unwrap_or(listed);
    let name = args.name.as_ref().unwrap_or(&holder.name);

    let descriptor = Descriptor::taking(seat, name, network, &key, rosters.id(), endpoint)?;
    write_json(&args.out, &descriptor)?;
    let prose = format!(
        "Wrote {}: {}\nIt is good only for the draft that follows roster {}.",
        args.out.display(),
        super::change(&descriptor, &rosters),
        rosters.number()
    );
    out.print(&descriptor, prose);
    Ok(())
}

/// The seat that the key in the settings holds.
pub fn own_seat(config: &Config, network: &Network) -> Result<ValidatorId> {
    let key = KeyFile::load_for(&config.key, network)?.address();
    let committee = network.committee();
    match (committee.validator(&key), committee.holder_of(&key)) {
        (Some(seat), _) => Ok(seat),
        (None, Some(_)) => bail!(lantern_node::Error::Retired(key)),
        (None, None) => bail!(lantern_node::Error::NotInCommittee(key)),
    }
}

/// Reads the key at `path`, or makes it.
fn new_key(
    path: &Path,
    config: &Config,
    network: &Network,
    rosters: &Rosters,
) -> Result<lantern_protocol::SecretKey> {
    if !path.exists() {
        KeyFile::generate(network.genesis().test).create(path)?;
        lantern_node::note_volume(config, path)?;
    }
    let key = KeyFile::load_for(path, network)?;
    ensure!(
        rosters.committee().holder_of(&key.address()).is_none(),
        "the key in {} has had a seat already; name another file for --new-key",
        path.display()
    );
    Ok(key)
}
