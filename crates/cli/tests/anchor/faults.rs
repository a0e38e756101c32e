//! Validator 3 lies: the test signs whatever it likes in its name. Validators 0 and 1 have helped it to a receipt that nobody
//! else has seen, and validator 2 knows nothing of that. So one more vote from validator 0 would be a second receipt.

use crate::{
    anchored,
    cluster::{ALL, Cluster, eventually, key_file, reserve_port},
    wire::{batch, batch_under},
};
use lantern_protocol::{
    Certificate, Digest, Entry, SignedBatch, SignedTransfer, ValidatorId, Vote,
    wire::{Phase, Reply, Request, RequestError},
};
use rustix::process::Signal;
use std::time::Duration;
use tokio::{net::TcpSocket, time::timeout};

const LIAR: ValidatorId = 3;
/// The folder of a second process with validator 0's key.
pub const TWIN: ValidatorId = 4;

impl Cluster {
    /// The receipt that `voters` and the liar give a new batch under any lineup, if they do. A refusal may show one more.
    pub async fn receipt(&self, voters: [ValidatorId; 2], run: &[SignedTransfer]) -> Option<Entry> {
        for nth in 0.. {
            let lineup = self.lineups.lock().unwrap().get(nth)?.clone();
            if let Some(entry) = self.certify(voters, batch_under(lineup, run)).await {
                return Some(entry);
            }
        }
        None
    }

    /// A validator that is silent is not waited for.
    async fn certify(&self, voters: [ValidatorId; 2], batch: SignedBatch) -> Option<Entry> {
        let network = &self.folder.network;
        let header = batch.batch.header();
        let mut votes = Vec::new();
        for id in voters {
            let vote = timeout(Duration::from_secs(1), self.vote(id, &batch)).await;
            votes.push(vote.ok()??.0);
        }
        votes.push(Vote::new(
            network,
            LIAR,
            &key_file(LIAR).key(),
            &header,
            Vec::new(),
        ));
        let certificate = Certificate { header, votes };
        (certificate.covers(network, 0, 0)).then_some(Entry::Batch(batch.batch, certificate))
    }

    /// Gets the first receipt, and then stops validator 1, which alone could tell of it. Validator 2 comes back afterwards.
    async fn pocket(&mut self) -> Entry {
        self.kill(&[2, LIAR]);
        let run = self.run(2, 0..1, 5);
        let entry = eventually("a receipt", async || self.receipt([0, 1], &run).await).await;
        self.kill(&[1]);
        entry
    }

    /// Asks for a rival receipt, until validator 0 says that it is in this `phase` and not ready.
    async fn gives_no_second_receipt(&mut self, phase: Phase) {
        [2, LIAR].into_iter().for_each(|id| self.start(id, ""));
        let rival = self.run(2, 0..1, 6);
        eventually("its finding out", async || {
            assert!(
                self.receipt([0, 2], &rival).await.is_none(),
                "a second receipt"
            );
            let reply = timeout(
                Duration::from_secs(1),
                self.ask(0, Request::Vote(batch(&rival))),
            );
            let is_refused = reply.await.ok()?? == Reply::Rejected(RequestError::NotReady);
            (is_refused && self.status(0).await.phase == phase).then_some(())
        })
        .await;
    }

    /// With validator 1 back, validator 0 votes again, but not for the rival. The first receipt settles.
    async fn mends(&mut self, first: &Entry) {
        self.restart(&[1]).await;
        self.votes(0).await;
        assert_ne!(self.refusals(0, &self.run(2, 0..1, 6)).await, []);
        self.deliver(0, first).await;
        self.assert_settled(&ALL, 1).await;
    }

    /// Copies validator 0's folder, less its witness, for a process on other ports.
    pub fn copy_to_twin(&self) -> [TcpSocket; 2] {
        self.copy((0, ""), (TWIN, ""));
        std::fs::remove_file(self.path(TWIN, "witness")).unwrap();
        let (path, ports) = (
            self.path(TWIN, "validator.toml"),
            [reserve_port(), reserve_port()],
        );
        let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
        [config.listen, config.admin] = ports.each_ref().map(|port| port.local_addr().unwrap());
        config.save(&path).unwrap();
        ports
    }

    /// Makes this test's requests for validator 0 go to the process in that folder.
    pub fn dial(&mut self, process: ValidatorId) {
        self.folder.peers.validators[0] = self.config(process).listen.to_string();
    }
}

#[tokio::test]
async fn a_reboot_beside_a_dark_validator_needs_no_operator() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.kill(&[3]);
    cluster.reboot(&[0, 1, 2]);
    cluster.restart(&[0, 1, 2]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    assert!(!cluster.log(0).contains("doubt"));
}

#[tokio::test]
async fn an_old_disk_that_comes_back_with_a_reboot_gives_no_second_receipt() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.kill(&[0]);
    cluster.copy((0, "store"), (0, "backup"));
    cluster.restart(&[0]).await;
    let first = cluster.pocket().await;

    // Not even its operator's word overrules the anchor.
    cluster.reboot(&[0]);
    cluster.roll_back(0);
    cluster.succeeds(0, "trust", "count its own disk");
    cluster.start(0, "");
    cluster.gives_no_second_receipt(Phase::Recovering).await;
    assert!(
        cluster
            .log(0)
            .contains("the anchor shows that this disk is an old one")
    );
    cluster.mends(&first).await;
}

#[tokio::test]
async fn a_process_that_wakes_after_its_copy_has_voted_gives_no_second_receipt() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.signal(0, Signal::STOP);
    let _ports = cluster.copy_to_twin();
    cluster.restart(&[TWIN]).await;
    cluster.dial(TWIN);
    let first = cluster.pocket().await;
    cluster.kill(&[TWIN]);

    cluster.dial(0);
    cluster.signal(0, Signal::CONT);
    cluster.gives_no_second_receipt(Phase::Recovering).await;
    assert_eq!(cluster.metric(0, "displaced_total").await, 1.0);
    cluster.mends(&first).await;
}

#[tokio::test]
async fn of_two_live_processes_with_one_key_one_gives_way_and_says_so() {
    let (mut cluster, _postgres) = anchored().await;
    let _ports = cluster.copy_to_twin();
    std::fs::remove_dir_all(cluster.path(TWIN, "store")).unwrap();
    cluster.start(TWIN, "");
    cluster
        .logs(TWIN, "another process runs with this key")
        .await;
    assert_eq!(cluster.metric(TWIN, "twin").await, 1.0);
    assert_eq!(cluster.get(TWIN, "/ready").await, None);

    cluster.pocket().await;
    cluster.dial(TWIN);
    assert!(
        cluster
            .vote(0, &batch(&cluster.run(2, 0..1, 6)))
            .await
            .is_none()
    );
    assert_eq!(cluster.metric(0, "displaced_total").await, 0.0);
    cluster.succeeds(0, "anchor status", "A process is moving it");
}

#[tokio::test]
async fn a_displaced_process_does_not_take_the_row_back_from_its_copy() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.signal(0, Signal::STOP);
    let _ports = cluster.copy_to_twin();
    cluster.restart(&[TWIN]).await;
    cluster.signal(0, Signal::CONT);
    cluster.logs(0, "another process runs with this key").await;

    cluster.dial(TWIN);
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    assert_eq!(cluster.metric(TWIN, "displaced_total").await, 0.0);
}

/// Waits until validator 0 takes no new caller, and validator 1 has lost its link to it.
async fn turns_callers_away(cluster: &Cluster) {
    let is_shut = async || {
        let has_lost_it = cluster.metric(1, "links").await == 2.0;
        (has_lost_it && cluster.connect(0).await.is_none()).then_some(())
    };
    eventually("its turning callers away", is_shut).await;
}

/// Bug A13.
#[tokio::test]
async fn a_process_that_has_given_way_turns_its_callers_away() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.signal(0, Signal::STOP);
    let _ports = cluster.copy_to_twin();
    cluster.restart(&[TWIN]).await;
    cluster.signal(0, Signal::CONT);
    cluster.logs(0, "will never vote").await;
    turns_callers_away(&cluster).await;

    cluster.signal(0, Signal::TERM);
    let exit = eventually("an exit", async || cluster.exit(0)).await;
    assert!(exit.success());
}

/// Bug A13. It cannot learn that a standby has taken over.
#[tokio::test]
async fn a_process_turns_its_callers_away_while_it_is_long_without_its_anchor() {
    let (cluster, postgres) = anchored().await;
    let key = Digest(key_file(0).key().address().0);
    postgres.sql(&format!(
        "ALTER TABLE lantern_anchors ADD CONSTRAINT bar CHECK (validator <> '{key}') NOT VALID"
    ));
    turns_callers_away(&cluster).await;

    postgres.sql("ALTER TABLE lantern_anchors DROP CONSTRAINT bar");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

/// Bug Z1063. It has nothing to ask its anchor, so it cannot learn of a standby either.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_process_turns_its_callers_away_while_its_disk_hangs() {
    let (mut cluster, _postgres) = anchored().await;
    cluster.kill(&[0]);
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/validator/faults.c");
    let build = format!("cc -shared -fPIC '{source}' -ldl -o faults.so");
    cluster.start(0, &format!("{build}; export LD_PRELOAD=./faults.so"));
    cluster.votes(0).await;

    let fault = cluster.path(0, "syncs-hang");
    std::fs::write(&fault, "").unwrap();
    cluster.pay(&[1, 2, 3], &cluster.run(1, 0..1, 1)).await;
    turns_callers_away(&cluster).await;

    std::fs::remove_file(fault).unwrap();
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
}

#[tokio::test]
async fn no_vote_leaves_while_the_anchor_is_dead_and_voting_resumes_with_it() {
    let (mut cluster, mut postgres) = anchored().await;
    postgres.kill();
    cluster.logs(0, "waiting for its anchor").await;
    assert!(
        cluster
            .receipt([0, 1], &cluster.run(1, 0..1, 1))
            .await
            .is_none()
    );
    assert_eq!(cluster.metric(0, "anchor_failing").await, 1.0);
    assert_eq!(cluster.metric(0, "voting").await, 0.0);

    // One is stopped meanwhile, and must not hang.
    cluster.signal(1, Signal::TERM);
    assert!(
        eventually("an exit", async || cluster.exit(1))
            .await
            .success()
    );
    cluster.reboot(&[1]);
    cluster.start(1, "");

    postgres.start("");
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    assert_eq!(cluster.metric(0, "displaced_total").await, 0.0);
    assert!(!cluster.log(1).contains("doubt"));
}

#[tokio::test]
async fn a_vote_outwaits_an_anchor_that_takes_connections_and_does_not_answer() {
    let (cluster, postgres) = anchored().await;
    // The function outlasts the server's own timeout.
    postgres.sql(
        "CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             WHILE EXISTS (TABLE hanging) LOOP
                 BEGIN PERFORM pg_sleep(0.05); EXCEPTION WHEN query_canceled THEN NULL; END;
             END LOOP;
             RETURN NULL;
         END $$;
         CREATE TABLE hanging AS SELECT;
         CREATE TRIGGER hang BEFORE UPDATE ON lantern_anchors EXECUTE FUNCTION hang()",
    );

    // A caller that waits for long is hung up on, so it asks again.
    let batch = batch(&cluster.run(1, 0..1, 1));
    let vote = eventually("a vote", async || cluster.vote(0, &batch).await);
    let hanging = "SELECT count(*) >= 12 FROM pg_stat_activity
        WHERE application_name = 'lantern-validator' AND state = 'active'";
    let has_tried = async || (postgres.sql(hanging) == "t\n").then_some(());
    tokio::select! {
        vote = vote => panic!("{vote:?} has left"),
        () = eventually("three tries each", has_tried) => {}
    }
    assert!(cluster.log(0).contains("did not answer"));

    postgres.sql("DELETE FROM hanging");
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
}

#[tokio::test]
async fn an_old_disk_beside_an_emptied_anchor_gives_no_second_receipt() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[0]);
    cluster.copy((0, "store"), (0, "backup"));
    cluster.restart(&[0]).await;
    let first = cluster.pocket().await;

    cluster.reboot(&[0]);
    cluster.roll_back(0);
    let key = Digest(key_file(0).key().address().0);
    postgres.sql(&format!(
        "DELETE FROM lantern_anchors WHERE validator = '{key}'"
    ));
    cluster.start(0, "");
    cluster.gives_no_second_receipt(Phase::Doubting).await;

    // The row now matches the old disk, which must stay in doubt.
    cluster.reboot(&[0, 2, LIAR]);
    cluster.start(0, "");
    cluster.gives_no_second_receipt(Phase::Doubting).await;
    cluster.mends(&first).await;
}

#[tokio::test]
async fn a_network_outlives_its_anchor_being_restored_and_then_emptied() {
    let (cluster, postgres) = anchored().await;
    postgres.sql("CREATE TABLE backup AS TABLE lantern_anchors");
    let restore = "INSERT INTO lantern_anchors TABLE backup";
    for (nth, then) in (0..).zip([restore, ""]) {
        cluster.pay(&ALL, &cluster.run(1, nth..nth + 1, 1)).await;
        postgres.sql(&format!("TRUNCATE lantern_anchors; {then}"));
        for id in ALL {
            let has_noticed =
                async || (cluster.metric(id, "displaced_total").await > nth as f64).then_some(());
            eventually("a displacement", has_noticed).await;
        }
        for id in ALL {
            cluster.votes(id).await;
            assert_ne!(
                cluster.refusals(id, &cluster.run(1, nth..nth + 1, 2)).await,
                []
            );
        }
    }
    cluster.pay(&ALL, &cluster.run(1, 2..3, 1)).await;
    cluster.assert_settled(&ALL, 3).await;
}

/// No peer ever dials the standby, so none holds a position that it signed.
#[tokio::test]
async fn a_row_that_is_restored_after_a_takeover_gives_no_second_receipt() {
    restore_the_row_after_a_successor(false).await;
}

/// Bug Z400.
#[tokio::test]
async fn a_row_that_is_restored_after_a_move_gives_no_second_receipt() {
    restore_the_row_after_a_successor(true).await;
}

async fn restore_the_row_after_a_successor(has_store: bool) {
    let (mut cluster, postgres) = anchored().await;
    cluster.signal(0, Signal::STOP);
    let _ports = cluster.copy_to_twin();
    if !has_store {
        std::fs::remove_dir_all(cluster.path(TWIN, "store")).unwrap();
    }
    let key = Digest(key_file(0).key().address().0);
    postgres.sql(&format!(
        "CREATE TABLE backup AS SELECT * FROM lantern_anchors WHERE validator = '{key}'"
    ));
    cluster.restart(&[TWIN]).await;
    cluster.dial(TWIN);
    let first = cluster.pocket().await;
    cluster.kill(&[TWIN]);

    postgres.sql(&format!(
        "DELETE FROM lantern_anchors WHERE validator = '{key}'; INSERT INTO lantern_anchors TABLE backup"
    ));
    cluster.dial(0);
    cluster.signal(0, Signal::CONT);
    let rival = batch(&cluster.run(2, 0..1, 6));
    let vote = timeout(Duration::from_secs(2), cluster.vote(0, &rival)).await;
    assert!(!matches!(vote, Ok(Some(_))), "a vote with no peer's word");
    cluster.gives_no_second_receipt(Phase::Doubting).await;
    cluster.mends(&first).await;
}

/// Bug Z400.
#[tokio::test]
async fn a_rewritten_row_vouches_for_nothing() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[3]);
    postgres.sql("VACUUM (FULL, FREEZE) lantern_anchors");
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    postgres.sql("UPDATE lantern_anchors SET head = head");
    cluster.logs(0, "so peers are asked").await;
    cluster.logs(0, "the disk is in doubt").await;
    // Bug A16.
    cluster
        .is_unready_for(0, "the anchor's row was emptied, restored")
        .await;
    assert_eq!(cluster.get(0, "/ready").await, None);
    cluster.succeeds(3, "anchor status", "was restored");

    cluster.restart(&[3]).await;
    cluster.pay(&ALL, &cluster.run(1, 1..2, 1)).await;
}

/// Bug Z5615. A `chown` changes the same time of a file. Beside a dark validator, a new life would stop payments.
#[tokio::test]
async fn upkeep_of_a_running_servers_files_is_no_restore() {
    let (mut cluster, postgres) = anchored().await;
    cluster.kill(&[3]);
    let changed_at = || postgres.sql("SELECT (pg_stat_file('PG_VERSION')).change");
    let before = changed_at();
    let file = postgres.path("data/PG_VERSION");
    eventually("a later second", async || {
        let permissions = std::fs::metadata(&file).unwrap().permissions();
        std::fs::set_permissions(&file, permissions).unwrap();
        (changed_at() != before).then_some(())
    })
    .await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
    assert!(!cluster.log(0).contains("the anchor has changed"));
}

#[tokio::test]
async fn a_new_server_has_peers_asked() {
    let (mut cluster, mut postgres) = anchored().await;
    cluster.kill(&[3]);
    let breaks = || cluster.log(0).matches("so peers are asked").count();
    let before = breaks();
    postgres.start("");
    eventually("a break", async || (breaks() > before).then_some(())).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..2, 1)).await;

    let before = breaks();
    for nth in 2..12 {
        cluster
            .pay(&[0, 1, 2], &cluster.run(1, nth..nth + 1, 1))
            .await;
    }
    assert!(breaks() < before + 10, "an ordinary round is no break");
}

/// Bug W30a.
#[tokio::test]
async fn of_two_processes_on_two_primaries_the_first_gives_way() {
    let (mut cluster, postgres) = anchored().await;
    let second = postgres.standby();
    second.promote();
    cluster.signal(0, Signal::STOP);
    let _ports = cluster.copy_to_twin();
    cluster.signal(0, Signal::CONT);
    cluster.name_anchor(TWIN, Some(&second.url()));
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;

    cluster.start(TWIN, "");
    // After a long stall the first takes the key back, and it is the second that gives way.
    let has_given_way = |&id: &ValidatorId| cluster.log(id).contains("will never vote");
    let find = async || [0, TWIN].into_iter().find(has_given_way);
    let loser = eventually("one's giving way", find).await;
    cluster.votes(TWIN - loser).await;
    assert_eq!(cluster.get(loser, "/ready").await, None);
}
