//! Cold storage, and a service that was away for longer than validators keep receipts, on a real network.

mod harness;

use harness::{Net, Process, Server, eventually};
use lantern_client::Client;
use lantern_merchant::Config;
use lantern_protocol::{Slot, Transfer};
use serde_json::{Value, json};
use std::{
    fs,
    io::{BufRead as _, BufReader},
    process::Stdio,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::runtime::Runtime;

#[test]
fn an_offline_wallet_signs_one_transfer_for_a_slot_and_only_one_that_can_settle() {
    let mut net = Net::start("--reserve 0.01");
    let alice = net.address("alice");
    let bob = net.address("bob");
    for (amount, file) in [("5.00", "five"), ("6.00", "six")] {
        net.run(&format!("draft {bob} {amount} --from {alice} --out {file}"))
            .ok();
    }
    net.run(&format!("draft {bob} 1000.00 --from {alice}"))
        .fails("can spend only 999.99");
    net.kill_all();

    // Whoever makes the draft is trusted for neither the slot nor the funds.
    let draft: Value = serde_json::from_slice(&fs::read(net.path("five")).unwrap()).unwrap();
    for (field, value, words) in [
        ("sequence", json!(1), "its proof"),
        ("amount", json!("100000"), "can spend only"),
    ] {
        let mut forged = draft.clone();
        forged["transfer"][field] = value;
        fs::write(net.path("forged"), forged.to_string()).unwrap();
        net.run("sign forged --yes").fails(words);
    }
    net.run("sign five").fails("--yes");
    net.run("sign five --yes --wallet localnet/wallets/bob")
        .fails("another account");

    let signed = net.run("sign five --yes").ok();
    assert_eq!(net.run("sign five --yes").ok(), signed);
    fs::remove_file(net.path("signed.json")).unwrap();
    assert_eq!(
        net.run("sign six --yes").fails("earlier-0.json")["code"],
        "slot_taken"
    );
    assert!(!net.path("signed.json").exists());

    (0..4).for_each(|id| net.launch(Server::Validator(id)));
    net.launch(Server::Gateway(0));
    net.run("finish earlier-0.json").ok();
    net.run("sign six --yes").fails("already signed");
    net.run(&format!("draft {bob} 6.00 --from {alice} --out six"))
        .ok();
    net.run("sign six --yes").ok();
    net.run("finish signed.json").ok();
    assert_eq!(net.balance(bob), 100_000 + 5_00 + 6_00);
}

/// Starts a server that prints its URL, and gives that.
fn serve(net: &Net, args: &str) -> (Process, String) {
    let mut process = Process::spawn(net.command(args).arg("--json").stdout(Stdio::piped()));
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().unwrap())
        .read_line(&mut line)
        .unwrap();
    let said: Value = serde_json::from_str(&line).unwrap();
    (process, said["url"].as_str().expect(&line).into())
}

/// A shop, on a network whose validators keep only two MiB.
struct Scene {
    net: Net,
    runtime: Runtime,
    client: Client,
    config: Config,
    _indexer: Process,
}

impl Scene {
    fn new() -> Self {
        let mut net = Net::prepare("--checkpoint-bytes 200000");
        for id in 0..4 {
            let path = net.path(&format!("localnet/validators/{id}/validator.toml"));
            let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            settings.insert("disk_budget_mib".into(), 2.into());
            fs::write(path, settings.to_string()).unwrap();
            net.launch(Server::Validator(id));
        }
        net.launch(Server::Gateway(0));
        let (indexer, url) = serve(&net, "indexer --data history --listen 127.0.0.1:0");

        let listen = harness::reserve_address();
        net.run(&format!(
            "merchant init --name Shop --wallet localnet/wallets/shop --listen {listen}"
        ))
        .ok();

        let path = net.path("merchant.toml");
        fs::write(
            &path,
            format!(
                "indexers = [{url:?}]\n{}",
                fs::read_to_string(&path).unwrap()
            ),
        )
        .unwrap();
        Self {
            runtime: Runtime::new().unwrap(),
            client: net.client(),
            config: Config::load(&path).unwrap(),
            net,
            _indexer: indexer,
        }
    }

    fn api(&self, path: &str, body: Option<(&str, Value)>) -> Value {
        let http = reqwest::Client::new();
        let url = format!("{}/v1/{path}", self.config.public_url);
        let request = match body {
            Some((key, body)) => http.post(url).header("idempotency-key", key).json(&body),
            None => http.get(url),
        };
        let answer = async {
            request
                .bearer_auth(&self.config.api_key)
                .send()
                .await?
                .json()
                .await
        };
        self.runtime.block_on(answer).unwrap()
    }

    /// Asks for a withdrawal until it is confirmed, and gives its sequence number.
    fn withdraw(&self, key: &str) -> Value {
        let request = json!({"recipient": self.net.address("alice"), "amount": "100"});
        let ask = || self.api("payouts", Some((key, request.clone())));
        eventually("it is confirmed", || ask()["status"] == "confirmed");
        ask()["sequence"].clone()
    }

    /// Has Bob pay until no gateway or validator has a receipt for `slot`.
    fn bury(&mut self, slot: Slot) {
        let key = self.net.key("bob");
        let recipient = self.net.address("faucet");
        let mut sequences = 0..;
        eventually("the receipt is pruned", || {
            let sign = |sequence| {
                let transfer = Transfer {
                    sender: key.address(),
                    sequence,
                    recipient,
                    amount: 1,
                    reference: Default::default(),
                };
                transfer.sign(self.net.network(), &key)
            };
            let run: Vec<_> = sequences.by_ref().take(500).map(sign).collect();
            self.runtime
                .block_on(self.client.pay_all(&run, drop))
                .unwrap();

            // A validator that is pruning may outrun an indexer that is starved of the processor.
            let last = format!(
                "{}/v1/accounts/{}/receipts/{}",
                self.config.indexers[0],
                key.address(),
                sequences.start - 1
            );
            let is_indexed = || {
                self.runtime
                    .block_on(reqwest::get(&last))
                    .unwrap()
                    .status()
                    .is_success()
            };
            eventually("the indexer has caught up", is_indexed);
            self.runtime.block_on(self.client.receipt(slot)).is_err()
        });
        self.net.kill(Server::Gateway(0));
        self.net.launch(Server::Gateway(0));
    }
}

#[test]
fn a_shop_that_was_down_while_validators_pruned_learns_from_the_history_who_paid_and_whom_it_paid()
{
    let mut scene = Scene::new();
    let files = ["merchant.db", "merchant.db-wal"].map(|name| scene.net.path(name));
    drop(serve(&scene.net, "merchant"));
    let backup = files.each_ref().map(|file| fs::read(file).unwrap());

    let mut service = serve(&scene.net, "merchant");
    for key in ["a", "b", "c"] {
        scene.withdraw(key);
    }

    // A loaded machine may take longer to pay than the invoice allows, and then gets another that allows more.
    let mut lifetime = 4;
    let (invoice, receipt) = loop {
        let terms = json!({"amount": "1250", "expires_in": lifetime});
        let invoice = scene.api("invoices", Some((&lifetime.to_string(), terms)));
        drop(service);
        let id = invoice["id"].as_str().unwrap();
        let receipt = scene
            .net
            .run(&format!(
                "pay {} 12.50 --reference {id}",
                scene.config.account
            ))
            .ok();
        if receipt["certificate"]["header"]["issued"].as_u64() <= invoice["expires_at"].as_u64() {
            break (invoice, receipt);
        }
        service = serve(&scene.net, "merchant");
        lifetime *= 2;
    };

    let payment: Transfer =
        serde_json::from_value(receipt["inclusion"]["transfer"].clone()).unwrap();
    scene.bury(payment.slot());
    let deadline = UNIX_EPOCH + Duration::from_millis(invoice["expires_at"].as_u64().unwrap());
    eventually("the deadline has passed", || SystemTime::now() > deadline);

    let service = serve(&scene.net, "merchant");
    let path = format!("invoices/{}?wait=1", invoice["id"].as_str().unwrap());
    eventually("the invoice closes", || {
        scene.api(&path, None)["status"] != "open"
    });
    let invoice = scene.api(&path, None);
    assert_eq!(
        [&invoice["status"], &invoice["exception"]],
        [&json!("paid"), &Value::Null]
    );

    // The send log has only the last of the three withdrawals, and only the history has the others.
    drop(service);
    fs::remove_file(scene.net.path("merchant.db-shm")).unwrap();
    for (file, bytes) in files.iter().zip(backup) {
        fs::write(file, bytes).unwrap();
    }

    // Slots 0 and 4 are the proofs that follow a start.
    let _service = serve(&scene.net, "merchant");
    assert_eq!(
        ["a", "b", "c", "d"].map(|key| scene.withdraw(key)),
        [1, 2, 3, 5]
    );
    let balance = scene.net.balance(scene.config.account).to_string();
    eventually("the books agree", || {
        scene.api("treasury", None)["balance"] == balance
    });
}
