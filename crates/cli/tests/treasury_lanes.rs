//! An exchange's hot account is contested, on a real network. `scripts/test-postgres` runs these with a table too.

mod harness;

use futures_util::future::join_all;
use harness::{
    Net, Process, Server, eventually,
    links::{Blinds, Links},
    votes::votes_for,
};
use lantern_merchant::Config;
use lantern_protocol::{Address, Lane, Reference, Transfer, api::NetworkStatus};
use serde_json::{Value, json};
use std::{fs, process::Stdio};
use tokio::runtime::Runtime;

/// Bob's wallet has 1,000.00, and the reserve is 0.10.
const FUNDS: u64 = 100_000;
const RESERVE: u64 = 10;

/// A service for Bob's wallet, which pays Alice.
struct Exchange {
    service: Option<Process>,
    net: Net,
    links: Links,
    blinds: Blinds,
    runtime: Runtime,
    config: Config,
}

impl Exchange {
    fn open() -> Self {
        let net = Net::prepare("--reserve 0.10");
        let links = Links::lay(&net);
        let net = net.started();
        let blinds = Blinds::lay(&net, "blinded");
        let listen = harness::reserve_address();
        let table = std::env::var("LANTERN_TEST_TABLE")
            .map_or("none".into(), |server| server + "/postgres");
        net.run(&format!(
            "merchant init --name Hot --wallet localnet/wallets/bob --network blinded --listen {listen} --send-log-table {table}"
        ))
        .ok();
        let config = Config::load(&net.path("merchant.toml")).unwrap();
        let mut exchange = Self {
            service: None,
            net,
            links,
            blinds,
            runtime: Runtime::new().unwrap(),
            config,
        };
        exchange.start();
        exchange
    }

    fn start(&mut self) {
        self.service = None;
        let log = fs::File::options()
            .append(true)
            .create(true)
            .open(self.net.path("merchant.log"));
        let mut command = self.net.command("merchant");
        self.service = Some(Process::spawn(
            command
                .stdout(Stdio::null())
                .env("RUNTIME_DIRECTORY", ".")
                .stderr(log.unwrap()),
        ));
        eventually("it has caught up", || {
            ["signing", "halted"]
                .iter()
                .any(|state| self.get("treasury")["state"] == *state)
        });
    }

    /// Stops the service, and copies its database from one name to another.
    fn copy_books(&mut self, from: &str, to: &str) {
        self.service = None;
        fs::remove_file(self.net.path(&format!("{to}-shm"))).ok();
        for suffix in ["", "-wal"] {
            let [from, to] = [from, to].map(|name| self.net.path(&format!("{name}{suffix}")));
            fs::copy(from, to).unwrap();
        }
        self.start();
    }

    fn send(
        &self,
        request: impl FnOnce(reqwest::Client, String) -> reqwest::RequestBuilder,
    ) -> String {
        let request = request(reqwest::Client::new(), self.config.public_url.clone());
        let answer = async {
            request
                .bearer_auth(&self.config.api_key)
                .send()
                .await?
                .text()
                .await
        };
        self.runtime.block_on(answer).unwrap_or_default()
    }

    fn get(&self, path: &str) -> Value {
        serde_json::from_str(&self.send(|http, url| http.get(format!("{url}/v1/{path}"))))
            .unwrap_or_default()
    }

    /// Posts until the answer stands.
    fn post(&self, path: &str, key: &str, body: Value) -> Value {
        let mut answer = Value::Null;
        eventually("it answers", || {
            let text = self.send(|http, url| {
                http.post(format!("{url}/v1/{path}"))
                    .header("idempotency-key", key)
                    .json(&body)
            });
            answer = serde_json::from_str(&text).unwrap_or_default();
            answer.is_object() && answer["retry"] != true
        });
        answer
    }

    /// Asks for a withdrawal, and gives its id.
    fn withdraw(&self, key: &str, amount: u64) -> String {
        let request = json!({"recipient": self.net.address("alice"), "amount": amount.to_string()});
        self.post("payouts", key, request)["id"]
            .as_str()
            .unwrap()
            .into()
    }

    fn once(&self, path: &str, field: &str, value: Value) -> Value {
        let mut record = Value::Null;
        eventually(&format!("{field} of {path} is {value}"), || {
            record = self.get(path);
            record[field] == value
        });
        record
    }

    fn payout_once(&self, id: &str, status: &str) -> Value {
        self.once(&format!("payouts/{id}"), "status", status.into())
    }

    fn paid(&self, key: &str, amount: u64) -> Value {
        self.payout_once(&self.withdraw(key, amount), "confirmed")
    }

    fn lane(&self, number: u16) -> Lane {
        self.config.account.lane(number)
    }

    /// A transfer that the hot key signs elsewhere.
    fn by_hand(&self, sequence: u64, recipient: Address, amount: u64) -> Transfer {
        Transfer {
            sender: self.config.account,
            sequence,
            recipient,
            amount,
            reference: Reference::default(),
        }
    }

    /// Has each validator in turn lock one of `transfers`, which `wallet` signs. None hears of another's meanwhile,
    /// or a slow one would be asked to finish a rival first.
    fn plant(&self, wallet: &str, transfers: &[Transfer]) {
        eventually("all vote, and have settled the same", || {
            let status: NetworkStatus =
                serde_json::from_value(self.net.run("status --direct").ok()).unwrap();
            let voters = status.validators.iter().filter(|view| view.voting);
            let settled =
                Vec::from_iter(voters.filter_map(|view| Some(view.status.as_ref()?.settled)));
            settled.len() == transfers.len() && settled.iter().all(|count| *count == settled[0])
        });
        let _held = self.links.hold();
        let key = self.net.key(wallet);
        let vote =
            |(id, it): (_, &Transfer)| votes_for(&self.net, id, it.sign(self.net.network(), &key));
        let votes = self
            .runtime
            .block_on(join_all((0..).zip(transfers).map(vote)));
        assert!(votes.iter().all(|&covers| covers));
    }

    /// Alice has been paid exactly `amount`, and the statement adds up to all that the hot account's rows have.
    fn assert_paid_and_balanced(&self, amount: u64) {
        assert_eq!(self.net.balance(self.net.address("alice")), FUNDS + amount);
        eventually("the statement adds up", || {
            let read = self
                .runtime
                .block_on(self.net.client().read_lane(self.lane(0)))
                .unwrap()
                .counters;
            let statement = self.send(|http, url| http.get(format!("{url}/v1/statement.csv")));
            let units = |line: &str| {
                line.split(',')
                    .nth(6)?
                    .replace('.', "")
                    .parse::<i128>()
                    .ok()
            };
            let balance = read.credited - read.paid;
            statement.lines().filter_map(units).sum::<i128>() == balance as i128
                && self.get("treasury")["balance"] == balance.to_string().as_str()
        });
        eventually("it is healthy", || {
            self.send(|http, url| http.get(format!("{url}/health"))) == "ok\n"
        });
    }
}

#[test]
fn a_deadlock_holds_its_run_and_the_treasury_pays_on_with_its_depth() {
    let mut exchange = Exchange::open();
    let stake = json!({"recipient": exchange.lane(0).stake_address(), "amount": "50"});
    let stake = exchange.post("payouts", "stake", stake);
    exchange.payout_once(stake["id"].as_str().unwrap(), "confirmed");
    exchange.copy_books("merchant.db", "backup.db");
    let next = exchange.paid("first", 100)["sequence"].as_u64().unwrap() + 1;

    let [one, other] =
        [300, 400].map(|amount| exchange.by_hand(next, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    exchange.blinds.lower();
    let held = exchange.withdraw("held", 500);
    exchange.once("treasury", "lane", 1.into());
    let later = exchange.paid("later", 200);
    assert!(later["sequence"].as_u64() > Some(exchange.lane(1).first()));
    eventually("the stake is bought again", || {
        exchange.net.balance(exchange.lane(1).stake_address()) == 50
    });

    let holds = json!([{"lane": 0, "amount": "500", "payouts": [held], "rivals": [one, other]}]);
    for is_restored in [false, true] {
        if is_restored {
            exchange.copy_books("backup.db", "merchant.db");
        }
        exchange.once("treasury", "held", holds.clone());
        assert_eq!(exchange.withdraw("held", 500), held);
        let cancel = exchange.post(&format!("payouts/{held}/cancel"), "k", json!({}));
        assert_eq!(cancel["code"], "not_cancellable");
        exchange.paid("last", 1_000);
        if !is_restored {
            let health = exchange.send(|http, url| http.get(format!("{url}/health")));
            assert!(health.contains("A payout is stuck"), "{health}");
            exchange.post(&format!("payouts/{held}/dismiss"), "k", json!({}));
        }
        exchange.assert_paid_and_balanced(1_300);
    }
    assert_eq!(exchange.net.balance(exchange.lane(1).stake_address()), 50);
}

#[test]
fn a_held_run_whose_rival_wins_is_paid_once_and_the_rest_is_taken_back() {
    let mut exchange = Exchange::open();
    // Payouts that wait for funds are signed together, as far as a tenth of the refill goes.
    exchange.paid("first", 99_000);
    let waiting = ["a", "b", "c", "d", "e", "f"].map(|key| exchange.withdraw(key, 2_000));
    waiting
        .iter()
        .for_each(|id| _ = exchange.payout_once(id, "awaiting_funds"));
    exchange.net.kill(Server::Validator(3));
    exchange.blinds.lower();
    let [one, other] =
        [300, 400].map(|amount| exchange.by_hand(1, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other]);
    exchange
        .net
        .run(&format!(
            "pay {} 900.00 --wallet localnet/wallets/shop",
            exchange.config.account
        ))
        .ok();
    let mut held: Vec<String> = Vec::new();
    eventually("four are held", || {
        held = serde_json::from_value(exchange.get("treasury")["held"][0]["payouts"].clone())
            .unwrap_or_default();
        held.len() == 4
    });
    exchange.paid("later", 200);

    // Only the first rival can reach a quorum, and it must be the one that the last validator sees.
    exchange.service = None;
    exchange.net.kill(Server::Validator(2));
    exchange.net.launch(Server::Validator(3));
    let signed = one.sign(exchange.net.network(), &exchange.net.key("bob"));
    exchange
        .runtime
        .block_on(exchange.net.client().pay(&signed))
        .unwrap();
    exchange.net.launch(Server::Validator(2));
    exchange.start();

    let is_signed_again = |id: &String| {
        exchange.payout_once(id, "confirmed")["sequence"].as_u64() > Some(exchange.lane(1).first())
    };
    assert_eq!(
        held.iter().map(is_signed_again).collect::<Vec<_>>(),
        [true, false, false, false]
    );
    exchange.once("treasury", "held", json!([]));
    exchange.assert_paid_and_balanced(111_200);
    assert_eq!(
        exchange.net.balance(exchange.config.account),
        FUNDS + 90_000 - 111_200 - 300 - RESERVE
    );
}

/// As after a restore that has lost the send log too: the key has signed a payout that the books have as unsigned.
#[test]
fn a_payout_that_a_rival_may_yet_pay_is_neither_signed_nor_cancelled() {
    let mut exchange = Exchange::open();
    exchange.post("treasury/halt", "k", json!({}));
    let doubtful = exchange.withdraw("doubtful", 500);
    let forgotten = Transfer {
        reference: doubtful.parse().unwrap(),
        ..exchange.by_hand(0, exchange.net.address("alice"), 500)
    };
    let other = exchange.by_hand(0, exchange.net.address("shop"), 600);
    exchange.plant("bob", &[forgotten, forgotten, other, other]);
    exchange.start();
    exchange.post("treasury/resume", "k", json!({}));

    exchange.paid("later", 200);
    exchange.payout_once(&doubtful, "awaiting_approval");
    let cancel = exchange.post(&format!("payouts/{doubtful}/cancel"), "k", json!({}));
    assert_eq!(cancel["code"], "may_be_paid");
    exchange.assert_paid_and_balanced(200);
}

#[test]
fn an_operator_opens_a_lane_and_what_was_signed_before_pays_nobody() {
    let exchange = Exchange::open();
    exchange.paid("first", 100);
    let hidden = exchange.by_hand(1, exchange.net.address("alice"), 700);
    exchange.post("treasury/halt", "k", json!({}));
    for _ in 0..2 {
        exchange.post("treasury/open-lane", "k", json!({"closing": 0}));
        exchange.once("treasury", "lane", 1.into());
    }
    let refusal = exchange.post("treasury/open-lane", "k", json!({"closing": 2}));
    assert_eq!(refusal["code"], "invalid");

    let hidden = hidden.sign(exchange.net.network(), &exchange.net.key("bob"));
    let votes = join_all((0..4).map(|id| votes_for(&exchange.net, id, hidden)));
    assert!(
        exchange
            .runtime
            .block_on(votes)
            .iter()
            .filter(|&&covers| covers)
            .count()
            <= 1
    );
    exchange.post("treasury/resume", "k", json!({}));
    exchange.paid("later", 200);
    exchange.assert_paid_and_balanced(300);
    assert_eq!(
        exchange.net.balance(exchange.config.account),
        FUNDS - 300 - RESERVE
    );
}

/// Whoever contests the slot has also signed two openings of lane 1, which deadlock in their turn.
#[test]
fn rival_openings_are_passed_by_a_higher_one_which_holds_the_same_payout() {
    let mut exchange = Exchange::open();
    exchange.copy_books("merchant.db", "backup.db");
    let next = exchange.paid("first", 100)["sequence"].as_u64().unwrap() + 1;
    let [one, other] =
        [300, 400].map(|amount| exchange.by_hand(next, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    let [one, other] = [1_000, 2_000].map(|base| Transfer::opening(exchange.lane(1), base));
    exchange.plant("bob", &[one, one, other, other]);

    exchange.blinds.lower();
    let held = exchange.withdraw("held", 500);
    for key in ["later", "after a restore"] {
        exchange.once("treasury", "lane", 2.into());
        exchange.paid(key, 200);
        eventually("it is held", || {
            exchange.get("treasury")["held"][0]["payouts"] == json!([held])
        });
        exchange.copy_books("backup.db", "merchant.db");
    }
    exchange.payout_once(&held, "signed");
    exchange.post(&format!("payouts/{held}/dismiss"), "k", json!({}));
    exchange.assert_paid_and_balanced(500);
}

#[test]
fn twins_on_one_table_thaw_at_once_and_pay_each_request_once() {
    if std::env::var_os("LANTERN_TEST_TABLE").is_none() {
        return;
    }
    let mut exchange = Exchange::open();
    exchange.copy_books("merchant.db", "twin.db");
    exchange.copy_books("merchant.db", "backup.db");
    let next = exchange.paid("first", 100)["sequence"].as_u64().unwrap() + 1;
    let [one, other] =
        [300, 400].map(|amount| exchange.by_hand(next, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    exchange.blinds.lower();
    let held = exchange.withdraw("held", 500);
    exchange.payout_once(&held, "signed");

    let settings = fs::read_to_string(exchange.net.path("merchant.toml")).unwrap();
    let listen = harness::reserve_address().to_string();
    let settings = settings.replace(&exchange.config.listen.to_string(), &listen);
    fs::write(
        exchange.net.path("twin.toml"),
        settings.replace("merchant.db", "twin.db"),
    )
    .unwrap();
    let mut command = exchange.net.command("merchant --config twin.toml");
    let _twin = Process::spawn(
        command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .env("RUNTIME_DIRECTORY", "."),
    );

    eventually("an opening is signed", || {
        let newest = exchange.get("payouts?kind=upkeep&newest=true");
        newest[0]["sequence"].as_u64() >= Some(exchange.lane(1).first())
    });
    exchange.copy_books("backup.db", "merchant.db");
    for url in [
        exchange.config.public_url.clone(),
        format!("http://{listen}"),
    ] {
        exchange.config.public_url = url;
        exchange.paid("later", 200);
        eventually("it is held", || {
            exchange.get("treasury")["held"][0]["payouts"] == json!([held])
        });
        exchange.post(&format!("payouts/{held}/dismiss"), "k", json!({}));
        exchange.assert_paid_and_balanced(300);
        exchange.once("treasury", "lane", 1.into());
    }
}

#[test]
fn a_contest_after_a_start_holds_no_payout() {
    let mut exchange = Exchange::open();
    exchange.paid("first", 100);
    exchange.start();
    let proof = exchange.paid("second", 100)["sequence"].as_u64().unwrap() - 1;
    let upkeep = exchange.get("payouts?kind=upkeep");
    assert_eq!(
        (&upkeep[0]["sequence"], &upkeep[0]["amount"]),
        (&proof.into(), &"1".into())
    );

    exchange.start();
    let [one, other] =
        [30, 40].map(|amount| exchange.by_hand(proof + 2, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    exchange.paid("large", 50_000);
    eventually("the hold is shown", || {
        exchange.get("treasury")["held"][0]["amount"] == "40"
    });
    exchange.assert_paid_and_balanced(50_200);
}

/// Z7680.
#[test]
fn nor_does_one_that_a_read_shows() {
    let exchange = Exchange::open();
    let next = exchange.paid("first", 100)["sequence"].as_u64().unwrap() + 1;
    let [one, other] =
        [30, 40].map(|amount| exchange.by_hand(next, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    exchange.paid("large", 50_000);
    eventually("the hold is shown", || {
        exchange.get("treasury")["held"][0]["amount"] == "40"
    });
    exchange.assert_paid_and_balanced(50_100);
}

#[test]
fn a_withdrawal_to_a_frozen_account_waits_for_a_second_key() {
    let exchange = Exchange::open();
    let paid = exchange.paid("before", 100);
    let [one, other] = [30, 40].map(|amount| {
        exchange
            .net
            .sign("alice", 0, exchange.net.address("shop"), amount)
            .transfer
    });
    exchange.plant("alice", &[one, one, other, other]);

    let warned = exchange.get(&format!("payouts/{}", exchange.withdraw("after", 200)));
    assert_eq!(warned["status"], "awaiting_approval");
    assert!(warned["problem"].as_str().unwrap().contains("frozen"));
    assert_eq!(exchange.paid("before", 100), paid);
}

#[test]
fn a_later_lanes_stake_is_bought_again_where_it_lasts() {
    let exchange = Exchange::open();
    let close = |lane: u16| {
        eventually("the next lane opens", || {
            exchange.post("treasury/open-lane", "k", json!({"closing": lane}));
            exchange.get("treasury")["lane"] != lane
        });
    };
    close(0);
    let stake = json!({"recipient": exchange.lane(1).stake_address(), "amount": "50"});
    let stake = exchange.post("payouts", "stake", stake);
    exchange.payout_once(stake["id"].as_str().unwrap(), "confirmed");
    close(1);
    eventually("lane 0 has the stake", || {
        exchange.net.balance(exchange.lane(0).stake_address()) == 50
    });
}

/// Z5808.
#[test]
fn a_call_off_that_meets_a_deadlock_is_sent_again_in_the_next_lane() {
    let exchange = Exchange::open();
    let next = exchange.paid("first", 100)["sequence"].as_u64().unwrap() + 1;
    let unwanted = exchange.withdraw("unwanted", 2 * FUNDS);
    exchange.payout_once(&unwanted, "awaiting_funds");
    let [one, other] =
        [300, 400].map(|amount| exchange.by_hand(next, exchange.net.address("shop"), amount));
    exchange.plant("bob", &[one, one, other, other]);
    exchange.blinds.lower();
    let answer = exchange.post(&format!("payouts/{unwanted}/cancel"), "k", json!({}));
    assert_eq!(answer["status"], "cancelled");
    exchange.assert_paid_and_balanced(100);
}
