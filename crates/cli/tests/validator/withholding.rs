//! A liar that votes only in private is named, and can be shunned with no restart.

use crate::{
    cluster::{Cluster, eventually, key_file},
    wire::batch,
};
use lantern_node::Config;
use lantern_protocol::{Certificate, Entry, ValidatorId, Vote};
use rustix::process::Signal;
use serde_json::{Value, json};

const HONEST: [ValidatorId; 3] = [0, 1, 2];
const LIAR: ValidatorId = 3;

fn findings(cluster: &Cluster) -> Value {
    let network = cluster.config(0).network;
    let command = format!(
        "status --checkpoints --json --network {}",
        network.display()
    );
    serde_json::from_slice(&cluster.lantern(0, &command).stdout).unwrap_or_default()
}

fn shun(cluster: &Cluster, id: ValidatorId, seats: &[ValidatorId]) {
    let config = Config {
        shun: seats.iter().copied().collect(),
        ..cluster.config(id)
    };
    config.save(&cluster.path(id, "validator.toml")).unwrap();
    cluster.signal(id, Signal::HUP);
}

#[tokio::test]
async fn status_names_a_withholder_and_a_reload_shuns_it() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[LIAR]);
    crate::liar::play(&cluster).lock().unwrap().answers_polls = true;

    // Each try takes another sender, since on a busy machine the rival may reach the voters first.
    let mut senders = 1..;
    let named = async || {
        let sender = senders.next().unwrap();
        let [ours, rival] = [1, 2].map(|amount| batch(&cluster.run(sender, 0..1, amount)));
        let votes = tokio::join!(
            cluster.vote(0, &ours),
            cluster.vote(1, &ours),
            cluster.vote(2, &rival)
        );
        let (network, header) = (&cluster.folder.network, ours.batch.header());
        let lie = Vote::new(network, LIAR, &key_file(LIAR).key(), &header, Vec::new());
        let votes = vec![votes.0?.0, votes.1?.0, lie];
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;

        let entry = Entry::Batch(ours.batch, Certificate { header, votes });
        cluster.deliver(0, &entry).await;
        Some(findings(&cluster)).filter(|found| found["seats"][3]["withheld"].as_u64() > Some(0))
    };
    let found = eventually("a withholder", named).await;
    assert_eq!(found["withholders"], json!([LIAR]), "{found}");

    HONEST.iter().for_each(|&id| shun(&cluster, id, &[LIAR]));
    let is_shunned = async || (findings(&cluster)["seats"][3]["shunned_by"] == 3).then_some(());
    eventually("shunning", is_shunned).await;
    assert_eq!(cluster.metric(0, "shunned{peer=\"3\"}").await, 1.0);

    // Settings that cannot be right change nothing.
    for (seats, why) in [
        (&[1, 2][..], "names 2 seats, and may name 1"),
        (&[0], "this validator's own"),
        (&[4], "the last is 3"),
    ] {
        shun(&cluster, 0, seats);
        eventually(why, async || cluster.log(0).contains(why).then_some(())).await;
    }
    assert_eq!(cluster.metric(0, "shunned{peer=\"3\"}").await, 1.0);
    cluster.pay(&HONEST, &cluster.run(0, 0..1, 1)).await;
}
