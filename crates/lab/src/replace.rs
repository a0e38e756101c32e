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
use anyhow::{Context as _, Result, ensure};
use lantern_checker::{Event, Fault};
use lantern_net::{NetworkFolder, reserve_ports};
use lantern_node::Config;
use lantern_protocol::{Descriptor, Roster, Rosters, ValidatorId, api::RosterList};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::time::sleep;

/// How soon the load's wallets learn of the roster. Real ones are told in a gateway's next answer.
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

    /// Starts the successors of so many seats `at` that second, and has every operator approve them. It ends only if that fails.
    pub async fn run(
        &mut self,
        (count, at): (usize, u64),
        clock: Clock,
        records: &[Record],
    ) -> Result<Infallible> {
        clock.reach(at * SECOND).await;
        let mut rosters = Rosters::new(&self.folder.network);
        let mut draft = Roster {
            number: 1,
            previous: rosters.id(),
            protocol: rosters.protocol(),
            descriptors: Vec::new(),
        };
        for seat in seats(&self.files.spec, count)? {
            draft.descriptors.push(self.start(seat).await?);
            (records.iter()).for_each(|record| record.add(Event::Fault(seat, Fault::Amnesia)));
        }

        let committee = rosters.succession(&draft)?.context("no key changes")?;
        for record in records {
            let keys = committee.members().iter().map(|member| member.key.0);
            record.add(Event::Committee(1, committee.id().0, keys.collect()));
        }
        for node in self.files.nodes() {
            if let Node::Validator(_) = node {
                lantern_node::approve(&Config::load(&self.files.config(node))?, &draft)?;
            }
        }

        for gateway in self.folder.peers.gateways.iter().cycle() {
            if let Ok(response) = self.http.get(format!("{gateway}/v1/rosters")).send().await
                && let Ok(RosterList { rosters: open }) = response.json().await
                && rosters.learn_all(open)
            {
                break;
            }
            sleep(ASK_EVERY).await;
        }
        eprintln!("{:8}the roster is open", "");
        self.folder.network.follow(&rosters);
        NetworkFolder::keep_learnt(&self.files.root.join("network"), &rosters);
        std::future::pending().await
    }

    async fn start(&mut self, seat: ValidatorId) -> Result<Descriptor> {
        let (spec, node) = (&self.files.spec, Node::Validator(seat));
        let model = Node::Validator(spec.with(Conduct::Honest)[0]);
        let model = Config::load(&self.files.config(model))?;
        let (name, host) = (format!("successor-{seat}"), spec.host(node).parse()?);
        let (path, port) = (self.files.successor(seat), reserve_ports(2)?);
        let config = Config {
            key: path.with_file_name("key"),
            store: path.with_file_name("store"),
            witness: model.witness.as_ref().map(|it| it.with_file_name(&name)),
            listen: SocketAddr::new(host, port),
            admin: SocketAddr::new(host, port + 1),
            ..model
        };
        fs::create_dir_all(path.with_file_name(""))?;
        config.save(&path)?;
        lantern_node::found_newcomer(&config, seat).await?;

        let command = [
            lantern()?.into(),
            "validator".into(),
            "--config".into(),
            path.into(),
        ];
        let spawn = || Process::start(&command, &self.logs.join(format!("{name}.log")));
        let process = (self.namespaces.get(&node)).map_or_else(spawn, |it| it.run(spawn))?;
        self.successors.push((process, config.admin));

        let (network, key) = (
            &self.folder.network,
            lantern_net::KeyFile::load(&config.key)?.key(),
        );
        Ok(Descriptor::taking(
            seat,
            &name,
            network,
            &key,
            network.id(),
            &config.listen.to_string(),
        )?)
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
