//! `lantern roster fetch`: brings a copy of the network folder up to date.
//!
//! A roster says where a validator may go, and not whether it has gone. So an address is replaced only by one at which
//! the validator's key has just answered.

use super::survey::{Survey, persist};
use crate::{options::FolderOptions, output::Output};
use anyhow::{Context as _, Result, bail};
use futures_util::future::join_all;
use lantern_net::{Dialer, Kept, NetworkFolder};
use lantern_protocol::{Rosters, ValidatorId};
use serde_json::json;
use std::fmt::Write as _;

pub async fn run(options: &FolderOptions, out: Output) -> Result<()> {
    let path = &options.network;
    let mut folder = options.load()?;
    let survey = Survey::take(&folder).await?;
    let rosters = folder.network.rosters();
    let mut pairs = rosters.open().iter().zip(survey.rosters.open());
    if let Some((saved, _)) = pairs.find(|(saved, open)| saved.roster != open.roster) {
        let files = Kept::of(path, &folder.network);
        let files = Vec::from_iter(
            files
                .files("rosters.json")
                .map(|it| it.display().to_string()),
        );
        bail!(
            "the validators have opened another roster {} than the one that is saved, as they can after accepting a loss; \
             if they did, delete {}, and fetch again",
            saved.roster.number,
            files.join(" and ")
        );
    }

    let seats = (0..).take(folder.network.size());
    let named =
        Vec::from_iter(seats.filter_map(|seat| Some((seat, rosters.endpoints(seat).next()?))));
    let found = join_all(named.iter().map(|(seat, _)| find(&folder, &rosters, *seat))).await;

    let before = folder.peers.clone();
    let mut not_moved = Vec::new();
    for ((seat, latest), found) in named.into_iter().zip(found) {
        let endpoint = &mut folder.peers.validators[usize::from(seat)];
        if let Some(found) = found {
            *endpoint = found;
        }
        if endpoint != latest {
            not_moved.push(seat);
        }
    }
    if folder.peers != before {
        folder.save_peers(path)?;
    }
    NetworkFolder::save_rosters(path, &rosters)?;
    (survey.check_is_newest(&folder.network)).context("what could be proved is saved")?;

    let (roster, protocol) = (rosters.number(), rosters.protocol());
    let mut prose = format!(
        "{} has roster {roster}, which runs version {protocol} of the rules.",
        path.display()
    );
    for seat in &not_moved {
        let kept = &folder.peers.validators[usize::from(*seat)];
        write!(
            prose,
            "\nValidator {seat} is listed at {kept}, and not at the roster's address. Fetch again once it has moved."
        )?;
    }
    let value = json!({
        "roster": roster, "id": rosters.id(), "protocol": protocol, "not_moved": not_moved
    });
    out.print(&value, prose);
    Ok(())
}

/// Where the validator in `seat` answers. The folder's own address comes first, since an operator may have chosen it.
async fn find(folder: &NetworkFolder, rosters: &Rosters, seat: ValidatorId) -> Option<String> {
    let listed = folder.peers.validators[usize::from(seat)].as_str();
    let dialer = Dialer::new(listed, *rosters.committee().key(seat)?, None);
    for place in std::iter::once(listed).chain(rosters.endpoints(seat)) {
        dialer.move_to(place);
        if persist(|| dialer.connect()).await.is_ok() {
            return Some(place.into());
        }
    }
    None
}
