//! Wallets thaw among real validators of which one is dark.

mod harness;
mod histories;

use harness::{
    Net,
    Server::*,
    eventually,
    votes::{votes_for, votes_on},
};
use lantern_client::{KeyFile, Payment, Phrase, Wallet};
use lantern_protocol::{Certificate, InclusionBuilder, MAX_RUN, Receipt, Vote};
use std::time::Duration;

const LANE: u64 = 1 << 40;
const RESERVE: u64 = 10;
const FUNDS: u64 = 100_000;

/// The folder of Alice's other device.
const LAPTOP: &str = "restored";
const PHONE: &str = "localnet/wallets/alice";

fn open(net: &Net, folder: &str) -> Wallet {
    Wallet::open(&net.path(folder), net.client()).unwrap()
}

/// Has each of Alice's devices sign a payment to the shop, and splits the votes. Validator 3 then stays dark, but
/// votes in secret for the phone's. Returns that receipt, which no other validator has seen.
async fn split(net: &mut Net) -> Receipt {
    net.restore_alice();
    let mut rivals = Vec::new();
    for (folder, amount, id) in [(PHONE, 1_000, "phone"), (LAPTOP, 3_000, "laptop")] {
        let payment = Payment {
            recipient: net.address("shop"),
            amount,
            key: Some(id.into()),
            ..Payment::default()
        };
        let payment = payment.stamped(net.address("alice"));
        rivals.extend(open(net, folder).sign(&[payment]).await.unwrap());
    }
    // At no time can a validator pass its rival on to one that has yet to lock the other, or to a quorum.
    [0, 2, 3].into_iter().for_each(|id| net.kill(Validator(id)));
    assert!(votes_for(net, 1, rivals[1]).await);
    net.kill(Validator(1));
    [0, 2, 3]
        .into_iter()
        .for_each(|id| net.launch(Validator(id)));
    let unfunded = net.sign("bob", 0, net.address("shop"), 2 * FUNDS);
    votes_on(net, [0, 2], unfunded).await;
    net.kill(Validator(3));
    let (batch, votes) = votes_on(net, [0, 2], rivals[0]).await;
    net.launch(Validator(1));

    let header = batch.batch.header();
    let key = lantern_net::KeyFile::load(&net.path("localnet/validators/3/validator.key"));
    let secret = Vote::new(net.network(), 3, &key.unwrap().key(), &header, Vec::new());
    let votes = votes.into_iter().chain([secret]).collect();
    Receipt {
        inclusion: InclusionBuilder::new(&batch.batch).inclusion(0),
        certificate: Certificate { header, votes },
    }
}

#[tokio::test]
async fn two_devices_that_split_the_votes_both_pay_again_and_only_the_larger_rival_is_held() {
    let mut net = Net::start("--reserve 0.10 --indexer");
    split(&mut net).await;
    let [alice, bob, shop] = ["alice", "bob", "shop"].map(|name| net.address(name));

    std::thread::scope(|scope| {
        for (folder, rest) in [(PHONE, "10 --id phone"), (LAPTOP, "30 --id laptop")] {
            let net = &net;
            scope.spawn(move || {
                let outcome = net.run(&format!("pay {shop} {rest} --wallet {folder}"));
                assert_eq!(outcome.code, Some(75), "{:?}", outcome.lines);
                outcome.fails("held in a closed lane");
            });
        }
    });
    for (count, folder) in (1..).zip([PHONE, LAPTOP]) {
        let doubted = net.run(&format!("pay {bob} 1 --id small-{count} --wallet {folder}"));
        assert_eq!(doubted.fails("--not-paid-before")["code"], "unsure");
        let receipt = net.run(&format!(
            "pay {bob} 1 --id small-{count} --not-paid-before --wallet {folder}"
        ));
        assert_eq!(
            receipt.ok()["inclusion"]["transfer"]["sequence"],
            LANE + count
        );
    }

    let read = net.run("balance").ok();
    assert_eq!((&read["lane"], &read["held"]), (&1.into(), &"3000".into()));
    assert_eq!(read["holds"][0]["claims"][1]["recipient"], shop.to_string());
    assert_eq!(net.balance(alice), FUNDS - 3_000 - RESERVE - 200);

    // Neither device pays the other's held id.
    let repeat = net.run(&format!("pay {shop} 30 --id laptop"));
    assert_eq!(repeat.fails("may still go through")["code"], "unsure");

    // A later credit can be spent, here by a key with no network, and the new lane has a stake of its own.
    net.run(&format!("pay {alice} 500 --wallet localnet/wallets/bob"))
        .ok();
    net.run(&format!("draft {bob} 1400 --from {alice}")).ok();
    net.run("sign draft.json --yes").ok();
    net.run("finish signed.json").ok();
    let stake = net.run("stake --depth 32 --yes").ok();
    assert_eq!(
        stake["stake_address"],
        alice.lane(1).stake_address().to_string()
    );
    assert_eq!(net.run("stake").ok()["depth"], 32);
}

#[tokio::test]
async fn a_withheld_receipt_settles_after_the_thaw_and_the_difference_is_taken_back() {
    let mut net = Net::start("--reserve 0.10");
    let receipt = split(&mut net).await;
    let [alice, shop] = ["alice", "shop"].map(|name| net.address(name));
    let thawed = net.run("thaw").ok();
    assert_eq!(
        (&thawed["lane"], &thawed["held"]),
        (&1.into(), &"3000".into())
    );
    assert!(!(net.client().is_settled(receipt.transfer().slot()).await).unwrap());

    std::fs::write(net.path("late.json"), serde_json::to_vec(&receipt).unwrap()).unwrap();
    net.run("deliver late.json").ok();
    assert_eq!(net.balance(shop), FUNDS + 1_000);
    eventually("the rest is taken back", || {
        net.run("thaw").ok()["held"] == "0"
    });
    assert_eq!(net.balance(alice), FUNDS - 1_000 - RESERVE);
    let [received, sent] = own_payments(&net);
    assert_eq!(received, sent);
    assert_eq!(sent, ["1", "2000"], "the opening, and the refund");

    // Each device learns what became of its own.
    net.run(&format!("pay {shop} 10 --id phone")).ok();
    let lost = net.run(&format!("pay {shop} 30 --id laptop --wallet {LAPTOP}"));
    lost.fails("moved no money");
    assert_eq!(net.balance(shop), FUNDS + 1_000);
}

/// The first run finds the payment void, which frees its id, and needs the key to take the difference back.
#[tokio::test]
async fn a_repeat_that_asks_for_the_passphrase_signs_no_new_payment() {
    let mut net = Net::start("--reserve 0.10");
    let [alice, shop] = ["alice", "shop"].map(|name| net.address(name));
    let behind_the_rival = [(1_000, "phone"), (2_500, "rent")].map(|(amount, id)| Payment {
        recipient: shop,
        amount,
        key: Some(id.into()),
        ..Payment::default()
    });
    let payments = behind_the_rival.map(|it| it.stamped(alice));
    open(&net, PHONE).sign(&payments).await.unwrap();
    let receipt = split(&mut net).await;
    net.run(&format!("thaw --wallet {LAPTOP}")).ok();
    let pay = format!("pay {shop} 25 --id rent --not-paid-before");
    net.run(&pay).fails("held in a closed lane");
    net.client().deliver(&receipt).await.unwrap();

    let phrase = net.run("wallet phrase").ok();
    let phrase = Phrase::parse(phrase["phrase"].as_str().unwrap()).unwrap();
    std::fs::remove_file(net.path(PHONE).join("key.json")).unwrap();
    KeyFile::create(&net.path(PHONE), &phrase, 0, Some("secret")).unwrap();
    std::fs::write(net.path("typed"), "secret").unwrap();

    let pay = format!("{pay} --passphrase-file typed");
    net.run(&pay).fails("nothing new was signed");
    assert_eq!(net.balance(shop), FUNDS + 1_000);
    net.run(&pay).ok();
    assert_eq!(net.balance(shop), FUNDS + 3_500);
}

#[tokio::test]
async fn a_hidden_payout_that_is_released_after_an_opening_pays_nobody_and_leaves_no_lock() {
    let mut net = Net::start("--reserve 0.10");
    let [alice, shop] = ["alice", "shop"].map(|name| net.address(name));
    let row = |row: usize| Payment {
        recipient: shop,
        amount: 10,
        key: Some(row.to_string()),
        ..Payment::default()
    };
    let rows: Vec<_> = (0..MAX_RUN).map(row).collect();
    let hidden = open(&net, PHONE).sign(&rows).await.unwrap();

    net.kill(Validator(3));
    net.restore_alice();
    let thawed = net.run("thaw --lost-device --wallet restored").ok();
    assert_eq!((&thawed["lane"], &thawed["held"]), (&1.into(), &"0".into()));

    let hurried = net.client().with_timeout(Duration::from_secs(2));
    let released = hurried.pay_all(&hidden, |_| panic!("a row was paid")).await;
    assert!(released.is_err());
    for validator in 0..3 {
        assert!(!votes_for(&net, validator, hidden[0]).await);
    }
    assert_eq!(net.client().shown(alice).await.unwrap(), []);
    assert_eq!(
        [alice, shop].map(|it| net.balance(it)),
        [FUNDS - RESERVE, FUNDS]
    );
    net.run(&format!("pay {shop} 1 --id first --wallet restored"))
        .ok();
}

/// The amounts of Alice's payments to herself that her folder lists, in and out. It asks no server.
fn own_payments(net: &Net) -> [Vec<String>; 2] {
    let rows = net.run("history --collect 0").lines;
    ["in", "out"].map(|direction| {
        let rows = rows.iter().filter(|row| row["direction"] == direction);
        let mut amounts: Vec<_> = rows
            .map(|row| &row["transfer"])
            .filter(|transfer| transfer["sender"] == transfer["recipient"])
            .map(|transfer| transfer["amount"].as_str().unwrap().to_owned())
            .collect();
        amounts.sort();
        amounts
    })
}

#[tokio::test]
async fn a_payment_that_is_cancelled_by_its_id_moves_nothing_and_the_history_adds_up() {
    let net = Net::start("");
    let [alice, shop] = ["alice", "shop"].map(|name| net.address(name));
    let payment = Payment {
        recipient: shop,
        amount: 1_000,
        key: Some("rent".into()),
        ..Payment::default()
    };
    open(&net, PHONE)
        .sign(&[payment.stamped(alice)])
        .await
        .unwrap();

    net.run("cancel --id other")
        .fails("no payment with that id");
    assert_eq!(net.run("cancel --id rent").ok()["cancelled"], true);
    assert_eq!([alice, shop].map(|it| net.balance(it)), [FUNDS, FUNDS]);
    assert_eq!(own_payments(&net), [["1"], ["1"]]);
    assert_eq!(net.run("history").ok()["complete"], true);

    // The id is free again.
    net.run(&format!("pay {shop} 10 --id rent")).ok();
    net.run("cancel --id rent").fails("PAID");
    assert_eq!(net.balance(shop), FUNDS + 1_000);
}

#[tokio::test]
async fn on_a_network_from_before_lanes_wallets_learn_of_thawing_and_operators_pass_a_roster() {
    let mut net = Net::prepare("--reserve 0.10");
    net.refound_without_lanes();
    (0..4).for_each(|id| net.launch(Validator(id)));
    net.launch(Gateway(0));
    let [bob, shop] = ["bob", "shop"].map(|name| net.address(name));
    votes_on(&net, [0, 1, 2, 3], net.sign("bob", 0, shop, 2 * FUNDS)).await;
    let withheld = split(&mut net).await;
    net.copy_folder_without_rosters();
    let unaware = lantern_net::NetworkFolder::load_genesis(&net.path("unaware")).unwrap();
    let client = lantern_client::Client::new(unaware, &net.folder.peers.gateways).unwrap();
    let running = Wallet::open(&net.path(LAPTOP), client.with_timeout(harness::PATIENCE)).unwrap();
    assert!(!running.client().network().thaws());

    let operate = |id: u16, command: &str| {
        net.run(&format!(
            "roster {command} --config localnet/validators/{id}/validator.toml"
        ))
    };
    net.run("roster draft").fails("would change nothing");
    net.run("roster draft --protocol 99").fails("upgrade first");
    net.run("roster draft --bound")
        .fails("no validator is bound");
    operate(0, "describe --endpoint nowhere").fails("host:port");
    operate(0, "describe --endpoint 127.0.0.1:1").ok();
    operate(0, "approve seat.json").fails("does not hold a draft");
    net.run("roster draft seat.json seat.json").fails("twice");
    net.run("roster draft seat.json --out rival.json").ok();
    operate(0, "describe --endpoint 127.0.0.1:2 --out other.json").ok();
    let draft = net.run("roster draft other.json").ok();

    // Validator 3 is dark, so all of the others must agree.
    let awaits = |reason: &str| {
        eventually(reason, || {
            let status = net.run("roster status").ok();
            let awaited = &status["awaited"];
            status["draft"] == draft["id"]
                && (awaited[0]["validator"] == 2 && awaited[0]["reason"] == reason)
                && awaited[1]["reason"] == "silent"
        })
    };
    for (id, file) in (0..).zip(["roster", "roster", "rival"]) {
        operate(id, &format!("approve {file}.json")).ok();
    }
    awaits("other_draft");
    assert_eq!(operate(2, "revoke").ok()["revoked"], true);
    awaits("no_approval");
    operate(2, "approve roster.json").ok();
    assert_eq!(net.run("roster status --until 2").ok()["protocol"], 2);
    operate(2, "approve rival.json").fails("does not follow roster 2");

    // The servers would put the rosters back in their own folder.
    for name in ["wallet", "bare"] {
        net.folder.save(&net.path(name)).unwrap();
    }
    net.run("thaw --network wallet").ok();
    let payment = Payment {
        recipient: bob,
        amount: 50_000,
        ..Payment::default()
    };
    let receipt = running.pay(payment).await.unwrap();
    assert_eq!(receipt.transfer().sequence, LANE + 1);
    net.client().deliver(&withheld).await.unwrap();
    assert_eq!(net.balance(shop), FUNDS + 1_000);

    let thaws = || {
        lantern_net::NetworkFolder::load_genesis(&net.path("bare"))
            .unwrap()
            .thaws()
    };
    assert!(!thaws());
    let settings = "network = 'bare'\nlisten = '127.0.0.1:0'\n";
    std::fs::write(net.path("bare.toml"), settings).unwrap();
    net.run("gateway --config bare.toml")
        .fails("lantern roster fetch");
    net.run("roster fetch --network bare").ok();
    assert!(thaws());
}

/// Bug F14.
#[tokio::test]
async fn after_a_thaw_finish_is_pending_and_reads_show_the_open_lane() {
    let mut net = Net::start("--reserve 0.10");
    split(&mut net).await;
    net.run("thaw").ok();
    let finished = net.run("finish");
    assert_eq!(finished.lines[0]["held"], 1);

    let (client, alice) = (net.client(), net.address("alice"));
    let one = client.read(alice).await.unwrap().counters.next;
    let listed = client.read_many(&[alice]).await.unwrap()[0].counters.next;
    assert_eq!((finished.code, one, listed), (Some(75), LANE + 1, LANE + 1));
}

/// Bug F14.
#[test]
fn a_ceiling_counts_the_stakes_of_closed_lanes() {
    let net = Net::start("--reserve 0.10");
    let rows = format!("{},0.10\n", net.address("bob")).repeat(1025);
    std::fs::write(net.path("rows.csv"), rows).unwrap();
    net.run("thaw --lost-device").ok();
    net.run("stake --depth 32 --yes").ok();
    net.run("thaw --lost-device").ok();
    net.run("payout rows.csv --id a --stake-up-to 0.10").ok();
    assert_eq!(net.run("stake").ok()["stake"], "0");
    net.run("payout rows.csv --id b --stake-up-to 0.20").ok();
    assert_eq!(net.run("stake").ok()["stake"], "10");
}
