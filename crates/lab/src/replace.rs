//! `--replace`: operators give seats to new keys under load.
//!
//! Predecessors run to the end. An honest seat's ledger is then read from its successor.

use crate::{
    faults::spread,
    load::Record,
    measure::{Clock, SECOND},
    testnet::{Conduct, Files, Node, Process, Spec, lantern},
    wan::Namespace,
};
use anyhow::{Result, ensure};
use lantern_checker::{Event, Fault};
use lantern_net::{KeyFile, NetworkFolder, reserve_ports};
use lantern_node::Config;
use lantern_protocol::{Descriptor, Roster, ValidatorId, api::RosterList};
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
    namespaces: BTreeMap<Node, Namespace>,
    logs: PathBuf,
    http: reqwest::Client,
    /// Each successor, and its admin port.
    successors: Vec<(Process, SocketAddr)>,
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

impl Replacement {
    pub fn new(
        files: Files,
        folder: NetworkFolder,
        namespaces: BTreeMap<Node, Namespace>,
        logs: &Path,
    ) -> Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .timeout(Duration::from_secs(5));
        Ok(Self {
            files,
            folder,
            namespaces,
            logs: logs.into(),
            http: http.build()?,
            successors: Vec::new(),
        })
    }

    /// Has every operator approve new keys for so many seats `at` that second, and starts those once the roster is open. It ends
    /// only if that fails.
    pub async fn run(
        &mut self,
        (count, at): (usize, u64),
        clock: Clock,
        records: &[Record],
    ) -> Result<Infallible> {
        clock.reach(at * SECOND).await;
        let (seats, rosters) = (
            seats(&self.files.spec, count)?,
            self.folder.network.rosters(),
        );
        let descriptors = seats.iter().map(|&seat| self.describe(seat));
        let draft = Roster {
            number: rosters.number() + 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: descriptors.collect::<Result<_>>()?,
        };
        let committee = rosters.committee_after(&draft)?;
        for record in records {
            let keys = committee.members().iter().map(|member| member.key.0);
            record.add(Event::Committee(draft.number, keys.collect()));
        }
        for node in self.files.nodes() {
            if let Node::Validator(_) = node {
                lantern_node::approve(&Config::load(&self.files.config(node))?, &draft)?;
            }
        }

        self.await_roster(draft.number).await;
        eprintln!(
            "{:7.1} the roster is open",
            clock.now() as f64 / SECOND as f64
        );
        NetworkFolder::keep_rosters(&self.files.root.join("network"), &self.folder.network);
        for seat in seats {
            (records.iter()).for_each(|record| record.add(Event::Fault(seat, Fault::Amnesia)));
            self.start(seat)?;
        }
        while self.voting().await < count {
            sleep(10 * ASK_EVERY).await;
        }
        eprintln!(
            "{:7.1} every new key votes",
            clock.now() as f64 / SECOND as f64
        );
        std::future::pending().await
    }

    /// Makes the key and the settings of the successor in `seat`.
    fn describe(&self, seat: ValidatorId) -> Result<Descriptor> {
        let (spec, network) = (&self.files.spec, &self.folder.network);
        let model = Node::Validator(spec.with(Conduct::Honest)[0]);
        let model = Config::load(&self.files.config(model))?;
        let (name, path) = (format!("successor-{seat}"), self.files.successor(seat));
        let (host, port) = (spec.host(Node::Validator(seat)).parse()?, reserve_ports(2)?);
        let config = Config {
            network: self.files.root.join("network"),
            key: path.with_file_name("key"),
            store: path.with_file_name("store"),
            witness: model.witness.as_ref().map(|it| it.with_file_name(&name)),
            listen: SocketAddr::new(host, port),
            admin: SocketAddr::new(host, port + 1),
            ..model
        };
        fs::create_dir_all(path.with_file_name(""))?;
        config.save(&path)?;

        let file = KeyFile::generate(true);
        file.create(&config.key)?;
        let (previous, endpoint) = (network.rosters().id(), config.listen.to_string());
        Ok(Descriptor::taking(
            seat,
            &name,
            network,
            &file.key(),
            previous,
            &endpoint,
        )?)
    }

    /// Returns once a gateway has proved the roster with this `number`.
    async fn await_roster(&self, number: u16) {
        let (network, gateways) = (&self.folder.network, &self.folder.peers.gateways);
        for gateway in gateways.iter().cycle() {
            if let Ok(response) = self.http.get(format!("{gateway}/v1/rosters")).send().await
                && let Ok(RosterList { rosters }) = response.json().await
                && network.learn(rosters).is_ok()
                && network.rosters().number() >= number
            {
                return;
            }
            sleep(ASK_EVERY).await;
        }
    }

    fn start(&mut self, seat: ValidatorId) -> Result<()> {
        let path = self.files.successor(seat);
        let admin = Config::load(&path)?.admin;
        let command = [
            lantern()?.into(),
            "validator".into(),
            "--config".into(),
            path.into(),
        ];
        let spawn = || Process::start(&command, &self.logs.join(format!("successor-{seat}.log")));
        let namespace = self.namespaces.get(&Node::Validator(seat));
        let process = namespace.map_or_else(spawn, |it| it.run(spawn))?;
        self.successors.push((process, admin));
        Ok(())
    }

    /// How many successors vote.
    pub async fn voting(&self) -> usize {
        let mut count = 0;
        for (_, admin) in &self.successors {
            let ready = self.http.get(format!("http://{admin}/ready")).send().await;
            count += usize::from(ready.is_ok_and(|it| it.status().is_success()));
        }
        count
    }
}
