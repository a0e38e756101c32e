//! The ledgers that the checker compares: the opening one, and each honest validator's final one.
//!
//! A final ledger is taken once the machine's validators agree and have come to rest, and is kept only if
//! nothing settled while it was being read. If they never agree, it is taken anyway, for the checker to judge.

use super::{Conduct, Files, Monitor, Node, Note};
use crate::{line::Line, summary::StateSummary, wallets::Opening};
use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lantern_checker::{Comparison, Ledger};
use lantern_protocol::{Manifest, ValidatorId, decode, decode_chunk, encode, wire::Phase};
use rayon::prelude::*;
use std::{
    fs,
    time::{Duration, Instant},
};
use tokio::task::JoinSet;

/// The size of an account in a validator's dump.
const ACCOUNT: usize = 64;
/// A dump is added up in parts of this size, on every core. Hashing each address is what takes the time.
const PART: usize = 4 << 20;
/// How long nothing must settle: when no lock is open, when one may yet be finished, and when validators differ.
const REST: [Duration; 3] = [
    Duration::from_millis(500),
    Duration::from_secs(5),
    Duration::from_secs(45),
];
/// How long validators that keep changing are waited for.
const LONGEST: Duration = Duration::from_secs(240);

/// How long the whole network is waited for. A validator that was away is allowed as long to catch up.
const LONGEST_FOR_ALL: Duration = Duration::from_secs(180);

/// The ledger of the genesis.
pub fn opening_ledger(opening: &Opening, comparison: Comparison) -> Result<Ledger> {
    let blob = |name: &lantern_protocol::Digest| fs::read(opening.blobs.join(name.to_string()));
    let chunks = decode::<Manifest>(&blob(&opening.state.manifest)?)?;
    let empty = || Ledger::new(comparison);
    let add = |mut ledger, name| add_chunk(&mut ledger, &blob(name)?).map(|()| ledger);
    chunks
        .par_iter()
        .try_fold(empty, add)
        .try_reduce(empty, |mut ledger, part| {
            ledger.absorb(&part);
            Ok(ledger)
        })
}

/// Adds the accounts in one `chunk` of a state to `ledger`.
pub fn add_chunk(ledger: &mut Ledger, chunk: &[u8]) -> Result<()> {
    // Skips the length of the list.
    ledger.add(&encode(&decode_chunk(chunk)?)[4..]);
    Ok(())
}

/// Lets the validators of `files` come to rest, and sums up what became of the machine's nodes.
pub async fn final_state(files: &Files, comparison: Comparison) -> Result<StateSummary> {
    let folder = files.folder()?;
    let local = files.nodes();
    let mut honest = files.spec.with(Conduct::Honest);
    honest.retain(|&id| local.contains(&Node::Validator(id)));

    let lines: Vec<_> = honest.iter().map(|&id| Line::open(&folder, id)).collect();
    let give_up = Instant::now() + LONGEST;
    let dumps = loop {
        let began = Instant::now();
        let before = rest(&lines, give_up).await;
        let rested = began.elapsed();
        let dumps = honest
            .iter()
            .map(|&id| tokio::spawn(dump(url(files, id), comparison)));
        let dumps = join_all(dumps).await;
        eprintln!(
            "the ledgers came to rest in {rested:.1?}, and were read in {:.1?}",
            began.elapsed() - rested
        );
        let after = join_all(lines.iter().map(Line::status)).await;
        if after
            .iter()
            .map(|status| Some(status.as_ref()?.settled))
            .eq(before)
            || Instant::now() > give_up
        {
            break dumps;
        }
    };

    let mut notes = Monitor::read(files)?;
    let voting = files.successors_voting().await?;
    notes.extend(voting.map(|count| Note::Replaced(count as u16)));
    let mut ledgers = Vec::new();
    for (&id, line) in honest.iter().zip(&lines) {
        // A store's incarnation is zero until it has recovered.
        let lost_data = |note: &Note| matches!(note, Note::Mark(mark) if mark.node == Node::Validator(id) && mark.fault.loses_data());
        if notes.iter().any(lost_data)
            && line
                .status()
                .await
                .is_none_or(|status| status.position.incarnation == 0)
        {
            notes.push(Note::Failure(format!(
                "validator-{id} lost data, and never recovered"
            )));
        }
    }

    for (id, dump) in honest.into_iter().zip(dumps) {
        match dump? {
            Ok(ledger) => ledgers.push((id, ledger)),
            Err(error) => notes.push(Note::Failure(format!(
                "validator-{id} gave no final state: {error:#}"
            ))),
        }
    }

    Ok(StateSummary {
        spec: files.spec.id(),
        notes,
        ledgers,
        indexed: None,
    })
}

/// Waits until every honest validator votes, and all have stayed at the same count of transfers for a while.
///
/// Machines that all wait for this read their ledgers at the same point. If it never comes, they are read anyway.
pub async fn whole_network_at_rest(files: &Files) -> Result<()> {
    const POLL: Duration = Duration::from_millis(500);

    let folder = files.folder()?;
    let honest = files.spec.with(Conduct::Honest);
    let lines: Vec<_> = honest.iter().map(|&id| Line::open(&folder, id)).collect();
    let began = Instant::now();
    let mut last = Vec::new();
    let mut since = began;
    while began.elapsed() < LONGEST_FOR_ALL {
        let statuses = join_all(lines.iter().map(Line::status)).await;
        let counts: Vec<_> = statuses
            .into_iter()
            .map(|status| status.filter(|status| status.phase == Phase::Voting))
            .map(|status| Some(status?.settled))
            .collect();
        let agreed = counts
            .iter()
            .all(|count| count.is_some() && *count == counts[0]);
        if !agreed || counts != last {
            since = Instant::now();
        }
        if since.elapsed() >= REST[1] {
            eprintln!("the network came to rest in {:.1?}", began.elapsed());
            return Ok(());
        }
        last = counts;
        tokio::time::sleep(POLL).await;
    }

    let most = last.iter().max().copied().flatten();
    let counts = honest.iter().zip(&last);
    let behind: Vec<_> = counts.filter(|(_, count)| **count != most).collect();
    eprintln!("the network did not come to rest: {most:?} had settled, but these had {behind:?}");
    Ok(())
}

/// Waits until nothing changes. Returns how many transfers each validator has settled.
async fn rest(lines: &[Line], give_up: Instant) -> Vec<Option<u64>> {
    let mut last = Vec::new();
    let mut since = Instant::now();
    loop {
        let statuses = join_all(lines.iter().map(Line::status)).await;
        let progress: Vec<_> = statuses
            .iter()
            .map(|status| {
                status
                    .as_ref()
                    .map(|status| (status.settled, status.fetching))
            })
            .collect();

        let voting = statuses.iter().all(|status| {
            status
                .as_ref()
                .is_some_and(|status| matches!(status.phase, Phase::Voting | Phase::Full))
        });
        let agreed = voting && progress.windows(2).all(|pair| pair[0] == pair[1]);
        let open = statuses
            .iter()
            .flatten()
            .any(|status| status.locked + status.parked > 0);
        if progress != last {
            last = progress;
            since = Instant::now();
        }

        if since.elapsed() >= REST[if agreed { usize::from(open) } else { 2 }]
            || Instant::now() > give_up
        {
            return last.into_iter().map(|status| Some(status?.0)).collect();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn url(files: &Files, validator: ValidatorId) -> String {
    let admin = match lantern_node::Config::load(&files.successor(validator)) {
        Ok(successor) => successor.admin,
        Err(_) => files.admin(Node::Validator(validator)),
    };
    format!("http://{admin}/accounts")
}

async fn dump(url: String, comparison: Comparison) -> Result<Ledger> {
    let http = reqwest::Client::builder()
        .no_proxy()
        .read_timeout(Duration::from_secs(60))
        .build()?;
    let mut response = http.get(url).send().await?.error_for_status()?;
    let mut ledger = Ledger::new(comparison);
    let mut bytes = Vec::new();
    let mut parts = JoinSet::new();
    while let Some(chunk) = response.chunk().await? {
        bytes.extend_from_slice(&chunk);
        if bytes.len() >= PART {
            let rest = bytes.split_off(bytes.len() / ACCOUNT * ACCOUNT);
            let accounts = std::mem::replace(&mut bytes, rest);
            let mut part = Ledger::new(comparison);
            parts.spawn_blocking(move || {
                part.add(&accounts);
                part
            });
        }

        if parts.len() > rayon::current_num_threads()
            && let Some(part) = parts.join_next().await
        {
            ledger.absorb(&part?);
        }
    }

    parts
        .join_all()
        .await
        .iter()
        .for_each(|part| ledger.absorb(part));
    ensure!(
        bytes.len().is_multiple_of(ACCOUNT),
        "the dump ends in the middle of an account"
    );
    ledger.add(&bytes);
    Ok(ledger)
}
