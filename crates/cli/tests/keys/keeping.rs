//! Every process learns and keeps the rosters, and nothing of a retired key clings to its seat.

use super::*;
use futures_util::StreamExt as _;
use lantern_protocol::{DoubleVote, SecretKey, Support};
use std::process::Command;

/// Gives `seat` a new key, and starts it with that.
fn rotate(net: &mut Net, number: u16, seat: u16, change: impl FnOnce(&mut Config)) {
    change_key(net, number, seat, "", [1, 2, 3].map(|it| (seat + it) % 4));
    net.kill(Validator(seat));
    reconfigure(net, seat, change);
    net.launch(Validator(seat));
    all_vote(net);
}

/// A [`stale`] folder that a server can start from.
fn with_state(net: &Net, name: &str) -> String {
    let (option, state) = (stale(net, name), net.path("localnet/network/state"));
    std::os::unix::fs::symlink(state, net.path(&format!("{name}/state"))).unwrap();
    option
}

/// One in which nothing can be saved. No mode would stop root, so the names of the drafts are taken.
fn read_only(net: &Net, name: &str) -> String {
    let option = with_state(net, name);
    for file in ["rosters", "short-keys", "heard-short-keys"] {
        fs::create_dir(net.path(&format!("{name}/{file}.json.draft"))).unwrap();
    }
    option
}

/// A command as a unit runs it, with the folder `state` for its own.
fn as_unit(net: &Net, state: &str, args: &str) -> Command {
    let mut command = net.command(args);
    command.env("STATE_DIRECTORY", net.path(state));
    command.env("LANTERN_TIMEOUT", PATIENCE.as_secs().to_string());
    command.env_remove("XDG_STATE_HOME");
    command
}

fn serve(net: &Net, state: &str, args: &str) -> Process {
    let mut command = as_unit(net, state, args);
    Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()))
}

/// Writes the settings of a gateway whose network folder is `name`. Returns its command and its URL.
fn gateway_of(net: &Net, name: &str) -> (String, String) {
    let listen = reserve_address();
    let settings = format!("network = '{name}'\nlisten = '{listen}'\n");
    fs::write(net.path(&format!("{name}.toml")), settings).unwrap();
    let command = format!("gateway --config {name}.toml");
    (command, format!("http://{listen}"))
}

/// Waits until `url` gives a text that `is_wanted`, with any status.
async fn says(url: &str, is_wanted: impl Fn(&str) -> bool) -> String {
    let began = Instant::now();
    loop {
        let text = async { reqwest::get(url).await?.text().await };
        let text = text.await.unwrap_or_default();
        if is_wanted(&text) {
            return text;
        }
        assert!(began.elapsed() < PATIENCE, "{url} says {text}");
        sleep(Duration::from_millis(100)).await;
    }
}

fn admin(net: &Net, seat: u16, path: &str) -> String {
    let config = Config::load(&net.path(&format!("localnet/validators/{seat}/validator.toml")));
    format!("http://{}{path}", config.unwrap().admin)
}

/// Z6001, Z5304, Z5104 and KN18.
#[tokio::test]
async fn what_cannot_write_its_folder_follows_a_change_of_every_key_and_forgets_none() {
    let mut net = Net::start("");
    let [_, shelf, wallet] = ["gate", "shelf", "wallet"].map(|name| read_only(&net, name));
    let (gateway, url) = gateway_of(&net, "gate");
    let listen = reserve_address();
    let indexer = format!("indexer --data history --listen {listen} {shelf}");
    let (history, via) = (format!("http://{listen}"), format!("--gateway {url}"));
    let start = |net: &Net| [serve(net, "g", &gateway), serve(net, "i", &indexer)];

    let mut services = start(&net);
    pay(&net, 1, &via);
    let short = net.run(&format!("shorten 1.json {via}")).ok();
    fs::write(net.path("1.txt"), short["code"].as_str().unwrap()).unwrap();
    for seat in 0..4 {
        rotate(&mut net, seat + 1, seat, |_| {});
        drop(services);
        services = start(&net);
    }
    assert_eq!(committee_of(&pay(&net, 2, &via)), 4);
    has_receipts(&net, &history, 2).await;

    // Nothing that begins now knows any of the validators' keys.
    let till = stale(&net, "till");
    assert_eq!(net.run(&format!("roster fetch {till}")).ok()["roster"], 4);
    net.run(&format!("short-keys {till} {via}")).ok();
    net.run(&format!("verify 1.txt {till}")).ok();
    pay(&net, 3, &format!("--direct {}", stale(&net, "direct")));
    let run_as_wallet =
        |args: &str| Outcome::of(&mut as_unit(&net, "w", &format!("{args} {wallet}")));
    run_as_wallet("verify 2.json").fails("cannot be checked yet");
    run_as_wallet("deliver 2.json").ok();
    run_as_wallet("verify 2.json").ok();

    // No validator is left to ask.
    has_receipts(&net, &history, 3).await;
    net.kill_all();
    drop(services);
    let services = start(&net);
    has_receipts(&net, &history, 3).await;
    says(&format!("{url}/v1/network"), |it| !it.is_empty()).await;
    let read = reqwest::get(format!("{url}/v1/stream")).await.unwrap();
    assert_eq!(read.status(), 426);

    // Nor has anything been kept.
    drop(services);
    for state in ["g", "i"] {
        fs::remove_dir_all(net.path(state)).unwrap();
    }
    let _services = start(&net);
    says(&format!("{url}/v1/short-keys"), |it| {
        it.contains("yet to hear")
    })
    .await;
    let alice = net.address("alice");
    let receipt = format!("{history}/v1/accounts/{alice}/receipts/2");
    let status = format!("{history}/v1/status");
    says(&status, |it| it.contains("\"transfers\":3")).await;
    assert_eq!(reqwest::get(receipt).await.unwrap().status(), 503);
    let status = says(&status, |it| it.contains("no known roster names")).await;
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(
        (&status["transfers"], &status["damage"]),
        (&json!(3), &Value::Null)
    );
    (0..4).for_each(|seat| net.launch(Validator(seat)));
    has_receipts(&net, &history, 3).await;
    pay(&net, 4, &via);
}

/// Z5101. It also starts a newcomer whose folder has never heard of it.
#[tokio::test]
async fn a_validator_that_slept_through_a_new_key_replaces_its_lost_blobs() {
    let mut net = Net::start("--validators 7 --checkpoint-bytes 1");
    let blobs = |net: &Net, seat| {
        let folder = fs::read_dir(net.path(&format!("localnet/validators/{seat}/store/blobs")));
        Vec::from_iter(folder.unwrap().map(|it| it.unwrap().path()))
    };
    pay(&net, 1, "");
    let has_checkpoint = |it: &str| {
        serde_json::from_str::<Value>(it).is_ok_and(|it| it["checkpoint"].as_u64() > Some(0))
    };
    says(&admin(&net, 0, "/status"), has_checkpoint).await;
    net.kill(Validator(0));
    let lost = blobs(&net, 0);
    lost.iter().for_each(|it| fs::remove_file(it).unwrap());

    for name in ["sleeper", "newcomer"] {
        with_state(&net, name);
    }
    change_key(&net, 1, 6, "", [1, 2, 3, 4, 5]);
    net.kill(Validator(6));
    reconfigure(&net, 6, |config| config.network = net.path("newcomer"));
    net.launch(Validator(6));
    says(&admin(&net, 6, "/ready"), |it| it == "voting\n").await;
    eventually("every peer has dropped that state", || {
        pay(&net, 1, "");
        let is_lost =
            |blob: &std::path::PathBuf| lost.iter().any(|it| it.file_name() == blob.file_name());
        (1..7).all(|seat| !blobs(&net, seat).iter().any(is_lost))
    });

    reconfigure(&net, 0, |config| {
        (config.key, config.network) = ("validator.key".into(), net.path("sleeper"));
    });
    net.launch(Validator(0));
    says(&admin(&net, 0, "/ready"), |it| it == "voting\n").await;
}

/// Keeps at gateway 0 the proof that `key` signed twice for seat 3, in the `committee` with that number.
fn accuse(net: &Net, file: &str, key: &SecretKey, committee: u16) {
    let [first, second] = [1, 2].map(|amount| {
        let transfer = net.sign("alice", 9, net.address("bob"), amount).transfer;
        let batch = Batch::new(1, vec![transfer], <_>::default()).unwrap();
        let mut header = batch.header();
        header.committee = committee;
        Support {
            inclusion: InclusionBuilder::new(&batch).inclusion(0),
            vote: Vote::new(net.network(), 3, key, &header, Vec::new()),
            header,
        }
    });
    let (voter, path) = (3, net.path("localnet/gateways/0/evidence").join(file));
    lantern_net::write_json(
        &path,
        &DoubleVote {
            voter,
            first,
            second,
        },
    )
    .unwrap();
}

/// Z5102, Z5105, Z5308, Z5309, and the `shun` of KN18.
#[tokio::test]
async fn a_newcomer_inherits_nothing_and_its_predecessor_says_that_it_is_retired() {
    let mut net = Net::start("--checkpoint-bytes 1");
    let key = |net: &Net, name: &str| {
        let path = net.path(&format!("localnet/validators/3/{name}.key"));
        lantern_net::KeyFile::load(&path).unwrap().key()
    };
    let shunned = |count| move |it: &str| it.contains(&format!("shunned{{peer=\"3\"}} {count}"));
    reconfigure(&net, 0, |config| {
        (config.key, config.shun) = ("validator.key".into(), [3].into());
    });
    net.reload(Validator(0));
    says(&admin(&net, 0, "/metrics"), shunned(1)).await;

    let url = net.folder.peers.gateways[0].clone();
    let stream = format!("{url}/v1/stream").replace("http", "ws");
    let (mut stream, _) = tokio_tungstenite::connect_async(stream).await.unwrap();
    let feed = format!("{url}/v1/accounts/{}/payments", net.address("bob"));
    let feed = reqwest::get(feed)
        .await
        .unwrap()
        .error_for_status()
        .unwrap();
    let ends = tokio::spawn(async move {
        while stream
            .next()
            .await
            .is_some_and(|it| it.is_ok_and(|it| !it.is_close()))
        {}
        feed.bytes().await.unwrap();
    });

    change_key(&net, 1, 3, "", [0, 1, 2]);
    let ended = tokio::time::timeout(PATIENCE, ends).await;
    ended.expect("the stream and the feed end").unwrap();
    says(&admin(&net, 3, "/ready"), |it| it.starts_with("retired")).await;
    says(&admin(&net, 3, "/metrics"), |it| it.contains("_doubting 0")).await;

    net.kill(Validator(3));
    let vault = net.path("vault");
    fs::create_dir(&vault).unwrap();
    reconfigure(&net, 3, |config| {
        config.store = "empty".into();
        config.disk_budget_mib = 1.try_into().unwrap();
        config.vault = Some(vault.to_str().unwrap().parse().unwrap());
    });
    net.launch(Validator(3));
    all_vote(&net);
    eventually("the newcomer copies", || {
        pay(&net, 1, "");
        fs::read_dir(&vault).unwrap().next().is_some()
    });

    says(&admin(&net, 0, "/metrics"), shunned(0)).await;
    net.kill(Validator(0));
    net.launch(Validator(0));
    all_vote(&net);
    says(&admin(&net, 0, "/metrics"), shunned(0)).await;

    let accusations = async |net: &mut Net, count: usize| {
        net.kill(Gateway(0));
        net.launch(Gateway(0));
        let has_all = |it: &str| it.matches("\"second\"").count() == count;
        says(&format!("{url}/v1/status"), has_all).await;
        says(&format!("{url}/v1/rosters"), |it| it.contains("signatures")).await;
        let status = format!(
            "status --gateway {url} {}",
            stale(net, &format!("s{count}"))
        );
        String::from_utf8(net.command(&status).output().unwrap().stdout).unwrap()
    };
    accuse(&net, "validator-3.json", &key(&net, "validator"), 0);
    let said = accusations(&mut net, 1).await;
    assert!(
        said.contains("retired key of seat 3") && !said.contains("SIGNED TWICE"),
        "{said}"
    );
    accuse(&net, "validator-3-1.json", &key(&net, "new"), 1);
    assert!(
        accusations(&mut net, 2)
            .await
            .contains("Validator 3 SIGNED TWICE")
    );

    // A gateway that has yet to hear from a quorum gives no rosters.
    net.kill_all();
    net.launch(Gateway(0));
    says(&format!("{url}/v1/status"), |it| {
        it.matches("\"second\"").count() == 2
    })
    .await;
    net.run(&format!("status --gateway {url} {}", stale(&net, "last")))
        .fails("cannot be checked yet");
}
