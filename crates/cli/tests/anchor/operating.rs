//! The commands, and the servers that are refused.

use crate::{
    anchored_at,
    cluster::{ALL, Cluster, eventually},
    postgres::Postgres,
};
use lantern_net::{KeyFile, NetworkFolder};
use lantern_protocol::{Network, Parameters};
use std::{fs, path::Path, process::Command};

#[tokio::test]
async fn validators_anchor_behind_a_pooler_that_shares_connections() {
    let postgres = Postgres::new();
    let pooler = postgres.pooler();
    let cluster = anchored_at(&pooler.url()).await;
    cluster.pay(&ALL, &cluster.run(1, 0..10, 1)).await;

    postgres.sql("ALTER SYSTEM SET synchronous_commit = off");
    postgres.sql("SELECT pg_reload_conf()");
    cluster.logs(0, "synchronous_commit = off").await;
    assert_eq!(cluster.get(0, "/ready").await, None);

    postgres.sql("ALTER SYSTEM RESET synchronous_commit");
    postgres.sql("SELECT pg_reload_conf()");
    cluster.pay(&ALL, &cluster.run(1, 10..20, 1)).await;
}

#[tokio::test]
async fn a_server_that_could_forget_is_refused() {
    let (cluster, mut postgres) = (Cluster::new().await, Postgres::new());
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.succeeds(0, "anchor setup", "is ready");

    let standby = postgres.standby();
    cluster.name_anchor(1, Some(&standby.url()));
    for command in ["anchor setup", "anchor status"] {
        cluster.refuses(1, command, "standby");
    }
    drop(standby);

    postgres.sql("ALTER TABLE lantern_anchors SET UNLOGGED");
    cluster.refuses(0, "anchor status", "unlogged");
    postgres.sql("ALTER TABLE lantern_anchors SET LOGGED");
    postgres.start("-c fsync=off");
    cluster.refuses(0, "anchor status", "fsync = off");

    cluster.name_anchor(0, Some("db.example.com"));
    cluster.refuses(0, "anchor setup", "a URL such as");
}

/// Bug O8.
#[tokio::test]
async fn an_anchor_that_takes_no_writes_is_not_called_fit() {
    let (cluster, mut postgres) = (Cluster::new().await, Postgres::new());
    cluster.name_anchor(0, Some(&postgres.url()));
    cluster.succeeds(0, "anchor setup", "is ready");
    postgres.sql("CREATE ROLE plain LOGIN; GRANT ALL ON lantern_anchors TO plain");
    cluster.name_anchor(0, Some(&(postgres.url() + "?user=plain")));
    cluster.succeeds(0, "anchor status", "is fit");
    assert_eq!(postgres.sql("SELECT count(*) FROM lantern_anchors"), "0\n");

    postgres.sql("REVOKE UPDATE ON lantern_anchors FROM plain");
    cluster.refuses(0, "anchor status", "permission denied");
    postgres.sql("GRANT UPDATE ON lantern_anchors TO plain");
    postgres.start("-c synchronous_standby_names=away");
    cluster.refuses(0, "anchor status", "did not answer");
}

#[tokio::test]
async fn an_anchors_certificate_is_verified() {
    let mut postgres = Postgres::new();
    for name in ["server", "other"] {
        postgres.run(&format!(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} \
             -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE \
             -keyout data/{name}.key -out data/{name}.crt"
        ));
    }
    postgres.start("-c ssl=on");
    let url = |name| {
        let root = postgres.path(format!("data/{name}.crt"));
        format!(
            "{}?sslmode=verify-full&sslrootcert={}",
            postgres.url(),
            root.display()
        )
    };

    let cluster = anchored_at(&url("server")).await;
    cluster.pay(&ALL, &cluster.run(1, 0..1, 1)).await;
    let encrypted = "SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid)
        WHERE application_name = 'lantern-validator'";
    assert_eq!(postgres.sql(encrypted), "t\n");
    cluster.name_anchor(0, Some(&url("other")));
    cluster.refuses(0, "anchor status", "certificate");
    cluster.name_anchor(0, Some(&url("other").replace("verify-full", "require")));
    cluster.refuses(0, "anchor status", "certificate");
}

/// Bug Q6. A client that trusts the authority of this name goes on to find the signature bad.
#[tokio::test]
async fn no_public_authority_is_trusted_beside_a_named_root() {
    let (cluster, mut postgres) = (Cluster::new().await, Postgres::new());
    let request = "[req]\ndistinguished_name=name\nstring_mask=nombstr\nprompt=no\n[name]\n";
    let public = "C=US\nO=Internet Security Research Group\nCN=ISRG Root X1";
    for (file, name) in [("server", public), ("ours", "CN=ours")] {
        fs::write(postgres.path("request"), format!("{request}{name}\n")).unwrap();
        postgres.run(&format!(
            "openssl req -x509 -config request -newkey rsa:2048 -nodes -addext subjectAltName=IP:127.0.0.1 \
             -keyout data/{file}.key -out data/{file}.crt"
        ));
    }
    postgres.start("-c ssl=on");
    let trust = |file| {
        let root = postgres.path(format!("data/{file}.crt"));
        let url = format!(
            "{}?sslmode=verify-ca&sslrootcert={}",
            postgres.url(),
            root.display()
        );
        cluster.name_anchor(0, Some(&url));
    };
    trust("server");
    cluster.succeeds(0, "anchor setup", "is ready");
    trust("ours");
    cluster.refuses(0, "anchor setup", "UnknownIssuer");

    // With no root named, the system's are trusted.
    cluster.name_anchor(0, Some(&(postgres.url() + "?sslmode=verify-full")));
    cluster.refuses(0, "anchor setup", "certificate");
    set_up_with(&cluster, "SSL_CERT_FILE", &postgres.path("data/server.crt"));
}

/// Runs `lantern anchor setup` with a variable set, and returns its log.
fn set_up_with(cluster: &Cluster, variable: &str, file: &Path) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lantern"));
    command.args(["anchor", "setup", "--config"]);
    command.arg(cluster.path(0, "validator.toml"));
    let output = command.env(variable, file).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Bug Q6.
#[tokio::test]
async fn a_malformed_line_of_the_password_file_is_not_logged() {
    let (cluster, postgres) = (Cluster::new().await, Postgres::new());
    cluster.name_anchor(0, Some(&postgres.url()));
    let passwords = tempfile::NamedTempFile::new().unwrap();
    fs::write(&passwords, "*:*:*:hidden\n").unwrap();
    let log = set_up_with(&cluster, "PGPASSFILE", passwords.path());
    assert!(!log.contains("hidden"), "{log}");
}

#[tokio::test]
async fn on_a_real_network_init_and_every_start_need_an_anchor_elsewhere_or_the_word_none() {
    let (mut cluster, postgres) = (Cluster::new().await, Postgres::new());
    make_real(&mut cluster);
    choose_for_receipts(&cluster, Some("none"), false);

    cluster.refuses(0, "init", "anchor = \"none\"");
    let socket = format!("postgres:///postgres?host={}", postgres.path("").display());
    for url in [
        postgres.url(),
        postgres.url().replace("127.0.0.1", "localhost"),
        postgres.url().replace("127.0.0.1", "db.invalid") + "?hostaddr=127.0.0.1",
        socket,
    ] {
        cluster.name_anchor(0, Some(&url));
        cluster.refuses(0, "init", "on this machine");
    }
    cluster.name_anchor(0, Some("none"));
    cluster.succeeds(0, "init", "Created");

    // Bug Z3301.
    cluster.name_anchor(0, None);
    cluster.refuses_to_start(0, "anchor = \"none\"").await;
    cluster.name_anchor(0, Some("none"));
    cluster.start(0, "");
    cluster.status(0).await;
}

#[tokio::test]
async fn init_anchors_a_new_validator_whose_first_start_may_follow_a_reboot() {
    let (mut cluster, postgres) = (Cluster::new().await, Postgres::new());
    cluster.reboot(&ALL);
    for id in [0, 1, 2] {
        fs::remove_dir_all(cluster.path(id, "store")).unwrap();
        cluster.name_anchor(id, Some(&postgres.url()));
        cluster.succeeds(id, "init", "Created");
    }
    cluster.reboot(&[0, 1, 2]);
    cluster.restart(&[0, 1, 2]).await;
    cluster.pay(&[0, 1, 2], &cluster.run(1, 0..1, 1)).await;
}

/// Leaves validator 0 with no store, and with the key and the genesis of a real network.
fn make_real(cluster: &mut Cluster) {
    cluster.kill(&ALL);
    let mut genesis = cluster.folder.network.genesis().clone();
    genesis.test = false;
    genesis.parameters = Parameters {
        reserve: 1,
        chunk_accounts: 8,
        ..Parameters::default()
    };
    for id in ALL {
        let key = KeyFile::generate(false);
        genesis.validators[usize::from(id)].key = key.key().address();
        fs::remove_dir_all(cluster.path(id, "store")).unwrap();
        fs::remove_file(cluster.path(id, "validator.key")).unwrap();
        key.create(&cluster.path(id, "validator.key")).unwrap();
    }
    let real = NetworkFolder {
        network: Network::new(genesis).unwrap(),
        peers: cluster.folder.peers.clone(),
    };
    real.save(&cluster.config(0).network).unwrap();
}

fn choose_for_receipts(cluster: &Cluster, vault: Option<&str>, archive: bool) {
    let mut config = cluster.config(0);
    (config.vault, config.archive) = (vault.map(|it| it.parse().unwrap()), archive);
    config.save(&cluster.path(0, "validator.toml")).unwrap();
}

/// K12 and Z12.
#[tokio::test]
async fn a_real_network_refuses_a_budget_that_is_too_small_at_a_start_and_at_a_reload() {
    let mut cluster = Cluster::new().await;
    make_real(&mut cluster);
    cluster.name_anchor(0, Some("none"));
    choose_for_receipts(&cluster, Some("none"), false);
    let set_budget = |cluster: &Cluster, mib: u32| {
        let mut config = cluster.config(0);
        config.disk_budget_mib = mib.try_into().unwrap();
        config.save(&cluster.path(0, "validator.toml")).unwrap();
    };
    set_budget(&cluster, 16_383);
    cluster.refuses(0, "init", "set it to 16384 or more");
    cluster.refuses(0, "validator", "set it to 16384 or more");
    assert!(!cluster.path(0, "store").exists());

    set_budget(&cluster, 16_384);
    cluster.start(0, "");
    cluster.status(0).await;
    set_budget(&cluster, 1);
    cluster.signal(0, rustix::process::Signal::HUP);
    let is_refused = async || {
        cluster
            .log(0)
            .contains("old values stay: disk_budget_mib")
            .then_some(())
    };
    eventually("a refusal", is_refused).await;
    assert_eq!(
        cluster.metric(0, "disk_budget_bytes").await,
        (16u64 << 30) as f64
    );
}

/// K3.
#[tokio::test]
async fn on_a_real_network_the_settings_must_say_what_becomes_of_receipts() {
    let mut cluster = Cluster::new().await;
    make_real(&mut cluster);
    cluster.name_anchor(0, Some("none"));
    cluster.refuses(0, "init", "what becomes of receipts");
    cluster.refuses(0, "validator", "what becomes of receipts");
    assert!(!cluster.path(0, "store").exists());

    // Bug Z3110.
    for slip in ["None", "s3.example.com/receipts", "validator.key", "vault"] {
        choose_for_receipts(&cluster, Some(slip), false);
        cluster.refuses(0, "init", "is no folder");
        cluster.refuses_to_start(0, "is no folder").await;
        assert!(!cluster.path(0, "store").exists());
    }
    fs::create_dir(cluster.path(0, "vault")).unwrap();

    for (vault, archive) in [(Some("none"), false), (Some("vault"), false), (None, true)] {
        choose_for_receipts(&cluster, vault, archive);
        cluster.start(0, "");
        cluster.status(0).await;
        cluster.kill(&[0]);
        let has_copied = cluster.path(0, "store/log/bookmark").exists();
        assert_eq!(has_copied, vault != Some("none"));
    }

    // One that has had parcels is only away.
    choose_for_receipts(&cluster, Some("../0/vault"), true);
    let place = cluster.path(0, "vault").canonicalize().unwrap();
    fs::write(cluster.path(0, "store/copied-to"), place.to_str().unwrap()).unwrap();
    fs::remove_dir_all(place).unwrap();
    cluster.start(0, "");
    cluster.status(0).await;
}

/// Bug V1a.
#[tokio::test]
async fn on_a_real_network_only_a_witness_in_memory_spares_a_restart_its_doubt() {
    for place in ["/dev/shm", "/var/tmp"] {
        let kind = Command::new("stat").args(["-fc", "%T", place]).output();
        let is_in_memory = kind.unwrap().stdout == b"tmpfs\n";
        let folder = tempfile::tempdir_in(place).unwrap();
        let mut cluster = Cluster::new().await;
        make_real(&mut cluster);
        let mut config = cluster.config(0);
        (config.witness, config.archive) = (Some(folder.path().join("witness")), true);
        config.save(&cluster.path(0, "validator.toml")).unwrap();
        cluster.name_anchor(0, Some("none"));
        assert!(cluster.lantern(0, "init").status.success());

        for phase in ["joining", if is_in_memory { "joining" } else { "doubting" }] {
            cluster.start(0, "");
            cluster.is_unready_for(0, phase).await;
            // Until it has logged this start, the word of `init` stands, and the next start is a first one too.
            let has_logged = async || cluster.metric(0, "sync_seconds_count").await > 0.0;
            eventually("a sync", async || has_logged().await.then_some(())).await;
            cluster.kill(&[0]);
        }
    }
}

/// Bug Z1649.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_start_that_has_no_room_for_its_claim_prunes() {
    let postgres = Postgres::new();
    let mut cluster = Cluster::with(200_000, |_| {}).await;
    for run in 0..24 {
        cluster
            .pay(&ALL, &cluster.run(1, run * 1_000..(run + 1) * 1_000, 1))
            .await;
        // The first segment ends where the log did at the first checkpoint, so only a later one is sure to free it.
        let least = match run {
            7 => 1,
            23 => 20_000,
            _ => continue,
        };
        let is_made = async || (cluster.status(0).await.checkpoint >= least).then_some(());
        eventually("a checkpoint", is_made).await;
    }
    cluster.kill(&[0]);
    cluster.name_anchor(0, Some(&postgres.url()));

    let mut config = cluster.config(0);
    config.disk_budget_mib = 2.try_into().unwrap();
    config.save(&cluster.path(0, "validator.toml")).unwrap();
    let first = cluster.path(0, "store/log/00000000000000000000.log");
    assert!(first.exists());
    fs::write(cluster.path(0, "no-room"), "").unwrap();
    crate::preload::start_with_faults(&mut cluster, 0);
    eventually("pruning", async || (!first.exists()).then_some(())).await;
    fs::remove_file(cluster.path(0, "no-room")).unwrap();
    cluster.votes(0).await;
}
