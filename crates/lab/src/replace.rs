//! `--replace`: operators give seats to new keys under load.
//!
//! The keys follow from the seed, so every machine drafts the same roster. Predecessors run to the end. An honest
//! seat's ledger is then read from its successor.

use crate::{
    faults::spread,
    load::Record,
    measure::{Clock, SECOND},
    testnet::{Conduct, Files, Node, Process, Spec, lantern},
    wan::Namespace,
};
use anyhow::{Context, Result, ensure};
use lantern_checker::{Event, Fault};
use lantern_net::{KeyFile, NetworkFolder, reserve_ports};
use lantern_node::Config;
use lantern_protocol::{Descriptor, Digest, Roster, ValidatorId, api::RosterList, encode};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::time::sleep;

/// How soon the load's wallets learn of the roster. Real ones ask once a proof names its committee.
const ASK_EVERY: Duration = Duration::from_millis(50);

/// One replacement of seats.
pub struct Replacement {
    files: Files,
    /// The load's wallets share its network.
    folder: NetworkFolder,
    /// When the operators approve it, in seconds.
    at: u64,
    draft: Roster,
    http: reqwest::Client,
}

/// The `count` seats to replace: dark ones, and then honest ones.
pub fn seats(spec: &Spec, count: usize) -> Result<Vec<ValidatorId>> {
    ensure!(
        (1..=spec.faults()).contains(&count),
        "one roster replaces from 1 to {} seats",
        spec.faults()
    );
    let mut seats = spec.with(Conduct::Dark);
    seats.truncate(count);
    seats.extend(spread(&spec.with(Conduct::Honest), count - seats.len()));
    seats.sort_unstable();
    Ok(seats)
}

fn key(spec: &Spec, seat: ValidatorId) -> KeyFile {
    KeyFile::for_test(Digest::of(&[b"lantern-lab/successor", &encode(&(spec.seed, seat))]).0)
}

fn name(seat: ValidatorId) -> String {
    format!("successor-{seat}")
}

impl Replacement {
    /// Drafts new keys for so many seats, to be approved `at` that second.
    pub fn new(files: Files, folder: NetworkFolder, (count, at): (usize, u64)) -> Result<Self> {
        let (spec, network) = (&files.spec, &folder.network);
        let rosters = network.rosters();
        let describe = |seat| {
            let port = if spec.has_one_host() || spec.is_emulated {
                reserve_ports(2)?
            } else {
                spec.floor_port(spec.validators + 2 * seat + 1)? - 1
            };
            let endpoint = format!("{}:{port}", spec.host(Node::Validator(seat)));
            let (name, key, previous) = (name(seat), key(spec, seat).key(), rosters.id());
            Ok(Descriptor::taking(
                seat, &name, network, &key, previous, &endpoint,
            )?)
        };
        let descriptors = seats(spec, count)?.into_iter().map(describe);
        let draft = Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: descriptors.collect::<Result<_>>()?,
        };
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(5));
        Ok(Self {
            files,
            folder,
            at,
            draft,
            http: http.build()?,
        })
    }

    /// Plays the wallets' part: tells their `records` of the new keys, and learns the roster once it is open. It ends
    /// only if that fails.
    pub async fn follow(&self, clock: Clock, records: &[Record]) -> Result<Infallible> {
        let committee = self.folder.network.rosters().committee_after(&self.draft)?;
        for record in records {
            let keys = committee.members().iter().map(|member| member.key.0);
            record.add(Event::Committee(self.draft.number, keys.collect()));
        }
        clock.reach(self.at * SECOND).await;
        self.await_roster().await;
        for record in records {
            (self.draft.descriptors.iter())
                .for_each(|new| record.add(Event::Fault(new.seat, Fault::Amnesia)));
        }
        std::future::pending().await
    }

    /// Plays the part of this machine's operators: approves the roster, and starts the successors once it is open. It
    /// ends only if that fails, and they stop when it is dropped.
    pub async fn operate(
        &self,
        clock: Clock,
        namespaces: &BTreeMap<Node, Namespace>,
        logs: &Path,
    ) -> Result<Infallible> {
        let say = |news| eprintln!("{:7.1} {news}", clock.now() as f64 / SECOND as f64);
        let (files, spec) = (&self.files, &self.files.spec);
        clock.reach(self.at * SECOND).await;
        for node in files.nodes() {
            if let Node::Validator(_) = node {
                lantern_node::approve(&Config::load(&files.config(node))?, &self.draft)?;
            }
        }

        self.await_roster().await;
        say("the roster is open");
        let mut successors = Vec::new();
        for new in &self.draft.descriptors {
            let node = Node::Validator(new.seat);
            if spec.is_emulated || spec.host(node) == files.host {
                let command = [
                    lantern()?.into(),
                    "validator".into(),
                    "--config".into(),
                    self.configure(new)?.into(),
                ];
                let log = logs.join(name(new.seat)).with_extension("log");
                let spawn = || Process::start(&command, &log);
                successors.push((namespaces.get(&node)).map_or_else(spawn, |it| it.run(spawn))?);
            }
        }
        while files.successors_voting().await?.unwrap_or(0) < successors.len() {
            sleep(10 * ASK_EVERY).await;
        }
        say("every new key here votes");
        std::future::pending().await
    }

    /// Writes the key and the settings of a successor, after those of a validator here. Returns the settings' path.
    fn configure(&self, new: &Descriptor) -> Result<PathBuf> {
        let files = &self.files;
        let model = (files.nodes().into_iter()).find(|node| matches!(node, Node::Validator(_)));
        let model = model.context("a successor needs a machine that has a validator")?;
        let model = Config::load(&files.config(model))?;
        let (host, port) = (new.endpoint.rsplit_once(':')).context("an endpoint has a port")?;
        let (host, port) = (host.parse().ok(), port.parse()?);

        let path = files.successor(new.seat);
        let witness = model.witness.as_ref();
        let config = Config {
            network: files.root.join("network"),
            key: path.with_file_name("key"),
            store: path.with_file_name("store"),
            witness: witness.map(|it| it.with_file_name(name(new.seat))),
            listen: SocketAddr::new(host.unwrap_or(model.listen.ip()), port),
            admin: SocketAddr::new(host.unwrap_or(model.admin.ip()), port + 1),
            ..model
        };
        fs::create_dir_all(path.with_file_name(""))?;
        config.save(&path)?;
        key(&files.spec, new.seat).create(&config.key)?;
        Ok(path)
    }

    /// Returns once a gateway has proved the roster.
    async fn await_roster(&self) {
        let (network, gateways) = (&self.folder.network, &self.folder.peers.gateways);
        for gateway in gateways.iter().cycle() {
            if let Ok(response) = self.http.get(format!("{gateway}/v1/rosters")).send().await
                && let Ok(RosterList { rosters }) = response.json().await
                && network.learn(rosters).is_ok()
                && network.rosters().number() >= self.draft.number
            {
                return;
            }
            sleep(ASK_EVERY).await;
        }
    }
}
