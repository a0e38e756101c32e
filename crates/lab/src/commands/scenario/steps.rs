//! A scenario as the commands that play it on many machines. Nothing runs them for the lab.

use crate::{
    faults::{Episode, Fault},
    measure::SECOND,
    scenario::{Changes, Scenario},
    testnet::Node,
};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::{collections::BTreeSet, path::Path};

/// The options of the network that only `bench` has. Here the lists of hosts decide both.
const ONE_MACHINE: [&str; 2] = ["gateways", "cores"];
/// The options of a load that choose its traffic. `prepare` needs them, to stake the busy senders.
const TRAFFIC: [&str; 5] = ["rate", "seconds", "crash_rate", "hot_sender_rate", "cheats"];
/// The other options that `load` has.
const WALLETS: [&str; 3] = ["reads", "retry", "patience"];

/// The options that ask for the steps.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Print the commands that play the scenario on many machines, and run nothing.
    #[arg(long, requires_all = ["validator_hosts", "gateway_hosts"])]
    pub steps: bool,
    /// The machines for validators, which are dealt out to them in turn.
    #[arg(long, requires = "steps", num_args = 1.., value_delimiter = ',')]
    validator_hosts: Vec<String>,
    /// The machines for gateways and their loads, dealt out in the same way.
    #[arg(long, requires = "steps", num_args = 1.., value_delimiter = ',')]
    gateway_hosts: Vec<String>,
}

impl Options {
    /// The steps, for a person or a shell. `scenario` is `file` with `changes`, and its faults are `plan`.
    pub fn describe(
        &self,
        scenario: &Scenario,
        plan: &[Episode],
        file: &Path,
        changes: &Changes,
    ) -> Result<String> {
        for key in scenario.load.0.keys().map(String::as_str) {
            ensure!(
                TRAFFIC.contains(&key) || WALLETS.contains(&key),
                "load.{key} works only on one machine"
            );
        }
        let seconds = scenario
            .load
            .number("seconds")
            .context("load.seconds is missing")?;
        let gateways = scenario
            .network
            .number("gateways")
            .context("network.gateways is missing")?;
        let hosts: Vec<_> = self
            .gateway_hosts
            .iter()
            .cycle()
            .take(gateways as usize)
            .cloned()
            .collect();
        let seed = scenario
            .seed
            .unwrap_or_else(|| rand::random::<u32>().into());

        let network = scenario
            .network
            .words(|key| !ONE_MACHINE.contains(&key))
            .join(" ");
        let traffic = scenario.load.words(|key| TRAFFIC.contains(&key)).join(" ");
        let source = source(file, changes);
        let shards = scenario.clients.shards();
        let (validator_hosts, gateway_hosts) = (self.validator_hosts.join(","), hosts.join(","));
        let loads = loads(scenario, plan, &hosts, seconds);
        let upgrade = upgrade(plan);
        let machine_faults = self.machine_faults(plan, &hosts);
        Ok(format!(
            "# $ME is the machine's own name. $START is when the load begins, in seconds since 1970: the same\n\
             # everywhere, and at least 20 s after step 3 ends.\n\
             # 1. On every machine:\n\
             lantern-lab prepare {network} {traffic} --shards={shards} --seed={seed} \
                --validator-hosts={validator_hosts} --gateway-hosts={gateway_hosts} --host=$ME --dir=net --cache=cache\n\
             # 2. On every machine, until step 5 has ended everywhere:\n\
             lantern-lab up --dir=net {source} --start-at=$START --seconds={seconds}{upgrade} &\n\
             # 3. On every machine:\n\
             lantern-lab ready --dir=net\n\
             # 4. All at once, each on the machine that is named after it:\n\
             {loads}\
             {machine_faults}\
             # 5. On every machine, once every load and the examiner have ended:\n\
             lantern-lab state --dir=net --wait-for-all --out=results/state-$ME.summary\n\
             # 6. Anywhere, with every machine's summaries copied there:\n\
             lantern-lab merge {source} --cache=cache --out=run --json results/*.summary\n"
        ))
    }

    /// A comment for each fault that strikes whole machines, with their names.
    fn machine_faults(&self, plan: &[Episode], gateway_hosts: &[String]) -> String {
        let host = |episode: &Episode| match episode.node {
            Node::Validator(id) => {
                self.validator_hosts[usize::from(id) % self.validator_hosts.len()].as_str()
            }
            Node::Gateway(index) => gateway_hosts[usize::from(index)].as_str(),
        };
        let describe = |episodes: &[Episode]| {
            let first = episodes[0];
            let fault = json!({
                "from": first.from as f64 / SECOND as f64,
                "until": first.until as f64 / SECOND as f64,
                "fault": first.fault,
                "amount": first.amount,
                "machines": episodes.iter().map(host).collect::<BTreeSet<_>>(),
            });
            format!("#    {fault}\n")
        };

        let kind = |episode: &Episode| (episode.from, episode.until, episode.fault, episode.amount);
        let lines: String = plan
            .chunk_by(|one, next| kind(one) == kind(next))
            .filter(|episodes| episodes[0].fault.strikes_machine())
            .map(describe)
            .collect();
        if lines.is_empty() {
            return lines;
        }
        format!(
            "# Meanwhile inject these, with whatever the machines offer. After a power cut, repeat step 2 with --resume.\n\
             {lines}"
        )
    }
}

/// The options with which `up` and `merge` read the same scenario.
fn source(file: &Path, changes: &Changes) -> String {
    let quoted = |text: &str| format!("'{}'", text.replace('\'', r"'\''"));
    let mut words = vec![format!("--scenario={}", quoted(&file.to_string_lossy()))];
    words.extend(
        changes
            .set
            .iter()
            .map(|change| format!("--set={}", quoted(change))),
    );
    words.extend(changes.pace.map(|percent| format!("--pace={percent}")));
    words.extend(changes.capacity.map(|rate| format!("--capacity={rate}")));
    words.join(" ")
}

/// The option that names the next build, if `plan` needs one.
fn upgrade(plan: &[Episode]) -> &'static str {
    if plan.iter().any(|episode| episode.fault == Fault::Upgrade) {
        " --upgrade-to=$NEXT_BUILD"
    } else {
        ""
    }
}

/// A line for each shard, and one for the auditor.
fn loads(scenario: &Scenario, plan: &[Episode], gateway_hosts: &[String], seconds: i64) -> String {
    let clients = &scenario.clients;
    let line = |command: &str, shard: u16, options: &str, gateway: u16| {
        format!(
            "lantern-lab {command} --dir=net --shard={shard} --shards={} --start-at=$START {options} \
             --out=results/load-{shard}.summary # {}\n",
            clients.shards(),
            gateway_hosts[usize::from(gateway)]
        )
    };

    let mut options = scenario.load.words(|_| true);
    options.extend(clients.away(plan).iter().map(|id| format!("--away={id}")));
    let loads = (0..clients.loads).map(|shard| {
        let near = clients.near(shard.into()).into_iter().flatten();
        let mut options = options.clone();
        options.extend(near.map(|gateway| format!("--near={gateway}")));
        line("load", shard, &options.join(" "), shard)
    });
    let services = if clients.services {
        format!(" --services=results/services.summary{}", upgrade(plan))
    } else {
        String::new()
    };
    let examiner = clients.examiner.map(|beside| {
        let options = format!("--seconds={seconds}{services}");
        line("examine", clients.loads, &options, beside)
    });
    let auditor = clients.auditor.map(|beside| {
        format!(
            "lantern-lab audit --dir=net --start-at=$START --seconds={seconds} --out=results/audits.summary # {}\n",
            gateway_hosts[usize::from(beside)]
        )
    });
    loads.chain(examiner).chain(auditor).collect()
}
