//! What lives let an operator do.

use crate::{
    anchored,
    cluster::{ALL, Cluster, eventually},
    faults::TWIN,
    postgres::Postgres,
};
use lantern_protocol::{
    Life, Rank, ValidatorId,
    wire::{Reply, Request},
};
use serde_json::Value;
use std::fs;

impl Cluster {
    /// Its life, once it has claimed one.
    async fn life(&self, id: ValidatorId) -> String {
        eventually("a life", async || {
            let status: Value = serde_json::from_slice(&self.get(id, "/status").await?).unwrap();
            status["life"].as_str().map(Into::into)
        })
        .await
    }

    /// A command gives up on validators that are slow to answer.
    async fn insist(&self, id: ValidatorId, command: &str) {
        let run = async || self.lantern(id, command).status.success().then_some(());
        eventually(command, run).await
    }
}

#[tokio::test]
async fn an_anchor_is_added_changed_and_dropped_by_editing_its_setting() {
    let (mut cluster, postgres) = (Cluster::new().await, Postgres::new());
    postgres.sql("CREATE DATABASE postgres2");
    let (first, second) = (postgres.url(), postgres.url() + "2");
    let key = fs::read(cluster.path(0, "validator.key")).unwrap();
    for (nth, anchor) in (0..).zip([&first, &second, &first, "none"]) {
        let before = cluster.life(0).await;
        cluster.name_anchor(0, Some(anchor));
        cluster.restart(&[0]).await;
        let life = cluster.life(0).await;
        assert_ne!(life, before, "{anchor}");
        cluster.pay(&ALL, &cluster.run(1, nth..nth + 1, 1)).await;

        cluster.restart(&[0]).await;
        assert_eq!(cluster.life(0).await, life, "{anchor}");
    }
    assert_eq!(fs::read(cluster.path(0, "validator.key")).unwrap(), key);
}

#[tokio::test]
async fn a_tombstone_counts_as_an_empty_row_and_a_lost_table_is_made_again() {
    let (cluster, postgres) = anchored().await;
    let harms = [
        "UPDATE lantern_anchors SET head = NULL",
        "DROP TABLE lantern_anchors",
    ];
    for (nth, harm) in (0..).zip(harms) {
        let before = cluster.life(0).await;
        postgres.sql(harm);
        let has_noticed = async || (cluster.life(0).await != before).then_some(());
        eventually("a new life", has_noticed).await;
        cluster.pay(&ALL, &cluster.run(1, nth..nth + 1, 1)).await;
    }
}

/// Bugs U2 and Z402. Peers have lost sight of the first process, which goes on voting. Validator 3 lies.
#[tokio::test]
async fn a_standby_with_no_anchor_shuts_out_the_process_that_it_replaces() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.signal(0, rustix::process::Signal::STOP);
    let _ports = cluster.copy_to_twin();
    cluster.name_anchor(TWIN, None);
    cluster.restart(&[TWIN]).await;
    assert!(cluster.log(TWIN).contains("the store's files are copies"));

    let [run, rival] = [5, 6].map(|amount| cluster.run(2, 0..1, amount));
    cluster.kill(&[2, 3]);
    cluster.dial(TWIN);
    eventually("a receipt", async || cluster.receipt([0, 1], &run).await).await;
    cluster.kill(&[1, TWIN]);

    cluster.dial(0);
    cluster.signal(0, rustix::process::Signal::CONT);
    [2, 3].into_iter().for_each(|id| cluster.start(id, ""));
    eventually("its finding out", async || {
        let second = cluster.receipt([0, 2], &rival).await;
        assert!(second.is_none(), "a second receipt");
        let why = cluster.get_with(0, "/ready", 503).await?;
        String::from_utf8_lossy(&why)
            .contains("needs a new life")
            .then_some(())
    })
    .await;
    cluster.restart(&[1]).await;
    assert_ne!(cluster.refusals(0, &rival).await, []);
}

/// Bug Z1672.
#[tokio::test]
async fn after_a_stray_twin_and_beside_a_dark_validator_it_takes_the_word_alone() {
    let mut cluster = Cluster::new().await;
    cluster.kill(&[0]);
    let _ports = cluster.copy_to_twin();
    cluster.start(TWIN, "");
    let is_lodged = async || {
        for id in [1, 2, 3] {
            cluster
                .vote(id, &crate::wire::batch(&cluster.run(9, 5..6, 1)))
                .await;
        }
        (cluster.lineup().life(0) > Life::ZERO).then_some(())
    };
    eventually("its claim", is_lodged).await;
    cluster.kill(&[TWIN, 3]);

    cluster.succeeds(0, "trust", "count its own disk");
    cluster.start(0, "");
    cluster.is_unready_for(0, "add --alone").await;
    cluster.kill(&[0]);
    cluster.succeeds(0, "trust --alone", "count its own disk");
    cluster.restart(&[0]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;

    let life = cluster.life(0).await;
    eventually("its life in `lantern status`", async || {
        let said = cluster
            .lantern(0, "status --direct --network ../network")
            .stdout;
        String::from_utf8_lossy(&said).contains(&life).then_some(())
    })
    .await;
}

/// Otherwise an exact clone of its store could take life 0 too, on the word of the row.
#[tokio::test]
async fn a_founder_keeps_life_0_only_with_the_anchor_that_it_was_founded_with() {
    let (mut cluster, postgres) = (Cluster::new().await, Postgres::new());
    postgres.sql("CREATE DATABASE postgres2");
    cluster.reboot(&ALL);
    for (id, other) in [(0, "none".into()), (1, postgres.url() + "2")] {
        fs::remove_dir_all(cluster.path(id, "store")).unwrap();
        cluster.name_anchor(id, Some(&postgres.url()));
        cluster.succeeds(id, "init", "Created");
        cluster.name_anchor(id, Some(&other));
        cluster.start(id, "");
        cluster.is_unready_for(id, "doubting").await;
    }
}

/// Bug Z1053.
#[tokio::test]
async fn a_roster_that_one_folder_holds_outlives_the_loss_of_every_disk() {
    let mut cluster = Cluster::new().await;
    let describe = format!("roster describe --endpoint {}", cluster.config(1).listen);
    for command in [&describe, "roster draft --network ../network seat.json"] {
        cluster.insist(1, command).await;
    }
    for id in ALL {
        cluster.insist(id, "roster approve ../1/roster.json").await;
    }
    for id in ALL {
        cluster.logs(id, "step=Open").await;
    }
    cluster.insist(0, "roster fetch --network ../network").await;

    cluster.kill(&ALL);
    fs::remove_dir_all(cluster.path(0, "store")).unwrap();
    cluster.start(0, "");
    let request = Request::Rosters(Rank::open(0));
    let reply = eventually("its rosters", async || {
        cluster.ask(0, request.clone()).await
    })
    .await;
    assert!(matches!(reply, Reply::Rosters(page) if page.rank == Rank::open(1)));
}
