//! A wallet that is restored from its phrase gets its history back from an indexer, and pays nobody twice.

mod harness;

use harness::{Net, Server::*, eventually};
use lantern_client::{Payment, Wallet};
use lantern_protocol::MAX_RUN;
use serde_json::json;
use std::fs;

/// Writes `wages.csv`, which pays Bob 1.00 in each row, with these references.
fn write_wages(net: &Net, references: &[&str]) {
    let bob = net.address("bob");
    let rows = references
        .iter()
        .map(|reference| format!("{bob},1{reference}\n"));
    fs::write(net.path("wages.csv"), rows.collect::<String>()).unwrap();
}

/// The same, for deposit references with these numbers.
fn write_deposits(net: &Net, numbers: &[u32]) {
    let references: Vec<_> = numbers.iter().map(|it| format!(",{it:032x}")).collect();
    write_wages(
        net,
        &references.iter().map(String::as_str).collect::<Vec<_>>(),
    );
}

/// Alice's wallet signs a payment to Bob for each of these ids, and dies before it sends them.
async fn sign_and_die(net: &Net, amount: u64, ids: &[&str]) {
    let wallet = Wallet::open(&net.path("localnet/wallets/alice"), net.client()).unwrap();
    for &id in ids {
        let payment = Payment {
            recipient: net.address("bob"),
            amount,
            key: Some(id.into()),
            ..Payment::default()
        };
        let stamped = payment.stamped(wallet.address());
        wallet.sign(&[stamped]).await.unwrap();
    }
}

#[test]
fn the_whole_history_comes_back_and_adds_up() {
    let net = Net::start("--indexer");
    let alice = net.address("alice");
    let bob = net.address("bob");
    // More than one page of it.
    fs::write(net.path("many.csv"), format!("{bob},0.01\n").repeat(1_100)).unwrap();
    net.run("payout many.csv --id many").ok();
    net.run(&format!("pay {alice} 2 --wallet localnet/wallets/bob"))
        .ok();
    net.restore_alice();

    // A wallet that ships with only the genesis has the opening balance proved by the indexer.
    fs::create_dir(net.path("bare")).unwrap();
    fs::copy(
        net.path("localnet/network/genesis.json"),
        net.path("bare/genesis.json"),
    )
    .unwrap();

    let peers = &net.folder.peers;
    let mut history = net.run(&format!(
        "history --wallet restored --limit 2000 --collect 120 --network bare --gateway {} --indexer {} --indexer {}",
        peers.gateways[0], "http://127.0.0.1:2", peers.indexers[0]
    ));
    let verdict = history.lines.pop().unwrap();
    assert_eq!(
        (&verdict["complete"], &verdict["opening"]),
        (&true.into(), &"100000".into())
    );
    assert_eq!((history.code, history.lines.len()), (Some(0), 1_101));
}

#[test]
fn a_repeated_payout_pays_only_the_rows_that_were_not_paid() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    write_wages(&net, &[""; 3]);
    net.run("payout wages.csv --id january").ok();
    net.run(&format!("pay {bob} 1 --id rent")).ok();
    let link = format!("pay lantern:{bob}?amount=1&reference={}", "5e".repeat(16));
    let receipt = net.run(&link).ok();

    net.restore_alice();
    write_wages(&net, &[""; 4]);
    // The history would be the same if the rent had beaten row 4, and that had then been paid under a new id.
    let payout = "payout wages.csv --id january --wallet restored";
    assert_eq!(net.run(payout).fails("row 4")["code"], "unsure");
    let payout = net.run(&format!("{payout} --not-paid-before")).ok();
    assert_eq!(payout["signed_before"], 3);
    net.run(&format!("pay {bob} 2 --id rent --wallet restored"))
        .fails("already names a different payment");
    net.run(&format!("pay {bob} 1 --id rent --wallet restored"))
        .ok();
    assert_eq!(
        net.run(&format!("{link} --wallet restored")).ok()["inclusion"],
        receipt["inclusion"]
    );
    assert_eq!(net.balance(bob), 100_600);

    // The same rows under another id are another payout, if their owner says so.
    let payout = "payout wages.csv --id february --wallet restored";
    assert_eq!(net.run(payout).fails("under another id")["code"], "unsure");
    net.run(&format!("{payout} --not-paid-before")).ok();
    assert_eq!(net.balance(bob), 101_000);
}

#[test]
fn rows_with_references_of_their_own_are_not_guessed_at() {
    let net = Net::start("--indexer");
    let deposit = format!(",{}", "de".repeat(16));
    write_wages(&net, &[&deposit, ""]);
    net.run("payout wages.csv --id january").ok();

    net.restore_alice();
    write_wages(&net, &[&deposit, "", &deposit]);
    for id in ["january", "february"] {
        net.run(&format!("payout wages.csv --id {id} --wallet restored"))
            .fails("1 of these payments match");
    }
    assert_eq!(net.balance(net.address("bob")), 100_200);
    net.run("payout wages.csv --id january --wallet restored --paid-before")
        .ok();
    assert_eq!(net.balance(net.address("bob")), 100_300);
}

#[test]
fn nothing_is_signed_while_the_indexer_is_down() {
    let mut net = Net::start("--indexer");
    write_wages(&net, &[""; 3]);
    net.run("payout wages.csv --id january").ok();
    net.kill(Indexer);

    net.restore_alice();
    eventually("the wallet gets as far as asking the indexer", || {
        let payout = net.run("payout wages.csv --id january --wallet restored --timeout 1");
        assert_eq!(payout.code, Some(1));
        payout.lines[0]["error"]
            .as_str()
            .unwrap()
            .contains("no indexer has shown them")
    });

    net.launch(Indexer);
    net.run("payout wages.csv --id january --wallet restored")
        .ok();
    assert_eq!(net.balance(net.address("bob")), 100_300);
}

#[test]
fn a_pruned_wallet_is_smaller_and_forgets_no_id() {
    let net = Net::start("--indexer");
    let size = || {
        let outbox = format!(
            "localnet/wallets/alice/outbox-{}.sqlite",
            net.network().id()
        );
        fs::metadata(net.path(&outbox)).unwrap().len()
    };
    let lunch = format!("pay {} 1 --id lunch", net.address("bob"));
    let receipt = net.run(&lunch).ok();
    write_wages(&net, &[""; 500]);
    net.run("payout wages.csv --id january").ok();

    let before = size();
    assert_eq!(net.run("prune --one-copy").ok()["dropped"], 0);
    assert_eq!(
        net.run("prune --one-copy --keep-days 0").ok()["dropped"],
        501
    );
    assert!(
        size() < before * 2 / 3,
        "{} of {before} bytes remain",
        size()
    );

    eventually("the indexer has the receipt", || {
        net.run(&lunch).code == Some(0)
    });
    assert_eq!(net.run(&lunch).ok()["inclusion"], receipt["inclusion"]);
    assert_eq!(
        net.run("payout wages.csv --id january").ok()["signed_before"],
        500
    );
    assert_eq!(net.balance(net.address("bob")), 150_100);
}

#[test]
fn a_link_is_not_paid_again_while_the_indexer_is_down() {
    let mut net = Net::start("--indexer");
    let bob = net.address("bob");
    let link = |order: u32| format!("pay lantern:{bob}?amount=10&reference={order:032x}");
    let receipt = net.run(&link(1)).ok();
    net.kill(Indexer);

    net.restore_alice();
    let again = format!("{} --wallet restored", link(1));
    eventually("the wallet gets as far as asking the indexer", || {
        let refused = net.run(&format!("{again} --timeout 1"));
        assert_eq!(refused.code, Some(1));
        refused.lines[0]["code"] == "unsure"
    });

    net.launch(Indexer);
    assert_eq!(net.run(&again).ok()["inclusion"], receipt["inclusion"]);
    net.run(&format!("{} --wallet restored", link(2))).ok();
    assert_eq!(net.balance(bob), 102_000);
}

#[test]
fn last_months_transfers_are_not_taken_for_the_rest_of_this_months() {
    for (rows, paid) in [(&[1, 2, 3, 4][..], 2), (&[1, 1], 1)] {
        let net = Net::start("--indexer");
        let bob = net.address("bob");
        write_deposits(&net, rows);
        net.run("payout wages.csv --id january").ok();
        // February's gets half way before the disk is lost.
        write_deposits(&net, &rows[..paid]);
        net.run("payout wages.csv --id february").ok();

        net.restore_alice();
        write_deposits(&net, rows);
        let resume = "payout wages.csv --id february --wallet restored --paid-before";
        net.run(resume).fails("--paid-before=FIRST-LAST");
        net.run(&format!("{resume}=90-99")).fails("payments match");

        // Each month began with a marker.
        let (first, last) = (rows.len() + 2, rows.len() + paid + 1);
        for signed_before in [paid, rows.len()] {
            let resumed = net.run(&format!("{resume}={first}-{last}")).ok();
            assert_eq!(resumed["signed_before"], signed_before);
        }
        assert_eq!(net.balance(bob), 100_000 + 200 * rows.len() as u64);
    }
}

#[test]
fn a_payout_that_stops_again_resumes_with_the_same_sequences() {
    let net = Net::start("--indexer");
    write_deposits(&net, &[1, 2, 3]);
    net.run("payout wages.csv --id january").ok();
    write_deposits(&net, &[1]);
    net.run("payout wages.csv --id february").ok();

    net.restore_alice();
    let resume = "payout wages.csv --id february --wallet restored --paid-before=5";
    for rows in [&[1, 2][..], &[1, 2, 3]] {
        write_deposits(&net, rows);
        assert_eq!(net.run(resume).ok()["signed_before"], rows.len() - 1);
    }
    assert_eq!(net.balance(net.address("bob")), 100_600);
}

#[test]
fn a_payout_with_a_repeated_row_can_be_resumed() {
    let net = Net::start("--indexer");
    write_deposits(&net, &[1, 2, 1]);
    net.run("payout wages.csv --id february").ok();

    net.restore_alice();
    write_deposits(&net, &[1, 2, 1, 3]);
    net.run("payout wages.csv --id february --wallet restored --paid-before")
        .ok();
    assert_eq!(net.balance(net.address("bob")), 100_400);
}

#[tokio::test]
async fn an_old_folders_pending_rows_do_not_hide_what_another_copy_paid() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    sign_and_die(&net, 100, &["coffee", "tea"]).await;

    // The copy pays the rent in the coffee's slot, and the coffee in the tea's.
    net.restore_alice();
    let pay = |id| format!("pay {bob} 1 --id {id}");
    let receipts = ["rent", "coffee"].map(|id| net.run(&(pay(id) + " --wallet restored")).ok());

    assert_eq!(
        net.run(&pay("coffee")).ok()["inclusion"],
        receipts[1]["inclusion"]
    );
    assert_eq!(
        net.run(&pay("rent")).ok()["inclusion"],
        receipts[0]["inclusion"]
    );
    assert_eq!(
        net.run(&pay("tea")).fails("moved no money")["code"],
        "beaten"
    );
    net.run(&pay("tea-again")).ok();
    assert_eq!(net.balance(bob), 100_300);
}

#[tokio::test]
async fn a_row_that_was_beaten_here_and_paid_by_another_copy_is_reported_paid() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    sign_and_die(&net, 100, &["payout/wages/1", "payout/wages/2"]).await;

    net.restore_alice();
    write_wages(&net, &[""; 2]);
    net.run(&format!("pay {bob} 5 --wallet restored")).ok();
    net.run("payout wages.csv --id wages --wallet restored")
        .ok();

    assert_eq!(net.run("payout wages.csv --id wages").ok()["receipts"], 2);
    assert_eq!(net.balance(bob), 100_700);
}

#[tokio::test]
async fn what_validators_have_pruned_is_neither_paid_again_nor_called_pending() {
    let mut net = Net::prepare("--indexer --checkpoint-bytes 200000");
    for id in 0..4 {
        let path = net.path(&format!("localnet/validators/{id}/validator.toml"));
        let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
        config.disk_budget_mib = 4.try_into().unwrap();
        config.save(&path).unwrap();
        net.launch(Validator(id));
    }
    net.launch(Gateway(0));
    net.launch(Indexer);

    let [bob, shop] = ["bob", "shop"].map(|name| net.address(name));
    sign_and_die(&net, 1, &["coffee", "tea"]).await;
    net.restore_alice();
    let rent = format!("pay {bob} 100 --id rent");
    net.run(&format!("{rent} --wallet restored")).ok();
    net.run(&format!("pay {bob} 1 --wallet restored")).ok();
    let signed = net.sign("bob", 0, shop, 100);
    fs::write(net.path("signed.json"), json!(signed).to_string()).unwrap();
    net.run("finish signed.json").ok();
    let receipt = format!("receipt 0 --sender {bob}");
    let no_indexer = "--indexer http://127.0.0.1:2 --timeout 2";

    fs::write(
        net.path("filler.csv"),
        format!("{shop},0.01\n").repeat(2_000),
    )
    .unwrap();
    let mut rounds = 0..;
    eventually("validators have pruned those receipts", || {
        let id = rounds.next().unwrap();
        net.run(&format!(
            "payout filler.csv --id {id} --wallet localnet/wallets/faucet"
        ))
        .ok();
        net.run(&format!("{receipt} {no_indexer}")).lines[0]["code"] == "not_found"
    });
    // Until it restarts, a validator votes again for what it settled lately.
    for id in 0..4 {
        net.kill(Validator(id));
        net.launch(Validator(id));
    }

    net.run(&rent).ok();
    assert_eq!(net.balance(bob), 110_000);
    net.run("finish signed.json").ok();
    eventually("a read shows its slot settled", || {
        let unproved = net.run(&format!("finish signed.json {no_indexer}"));
        matches!(unproved.code, Some(0 | 3))
    });
}

#[test]
fn a_receipt_is_pruned_only_once_an_indexer_shows_it() {
    let mut net = Net::start("--indexer");
    net.kill(Indexer);
    let lunch = format!("pay {} 1 --id lunch", net.address("bob"));
    net.run(&lunch).ok();
    let kept = net.run("prune --one-copy --keep-days 0 --timeout 1");
    assert_eq!(kept.code, Some(3));
    assert_eq!(kept.lines[0], json!({ "dropped": 0, "kept": 1 }));

    net.launch(Indexer);
    assert_eq!(net.run("prune --one-copy --keep-days 0").ok()["dropped"], 1);
    net.run(&lunch).ok();

    // It was paid, whether or not anyone can show the receipt just now.
    net.kill_all();
    let unproved = net.run(&format!("{lunch} --timeout 1"));
    assert_eq!(unproved.code, Some(3));
    assert_eq!(
        unproved.fails("do not pay again")["code"],
        "receipt_expired"
    );
}

/// A payment of 0.01 to Bob, stamped with `key`.
fn cent(net: &Net, key: &str) -> Payment {
    let payment = Payment {
        recipient: net.address("bob"),
        amount: 1,
        key: Some(key.into()),
        ..Payment::default()
    };
    payment.stamped(net.address("alice"))
}

fn open(net: &Net, folder: &str) -> Wallet {
    let client = net.client().with_indexers(&net.folder.peers.indexers);
    Wallet::open(&net.path(folder), client.unwrap()).unwrap()
}

#[tokio::test]
async fn a_payout_that_was_paused_does_not_pay_what_another_copy_paid_meanwhile() {
    for has_word in [false, true] {
        let net = Net::start("--indexer");
        let bob = net.address("bob");
        let rows = MAX_RUN + 2;
        let payments: Vec<_> = (1..=rows)
            .map(|row| cent(&net, &format!("payout/wages/{row}")))
            .collect();

        // It hangs after its first run. Its operator gives it up, and pays one more row from a restored wallet.
        let hang = |done| {
            if done == MAX_RUN {
                let file = format!("{bob},0.01\n").repeat(MAX_RUN + 1);
                fs::write(net.path("wages.csv"), file).unwrap();
                net.restore_alice();
                net.run("payout wages.csv --id wages --wallet restored")
                    .ok();
            }
        };
        let wallet = open(&net, "localnet/wallets/alice").in_order();
        // The caller's word is about the time before the payout began.
        let wallet = if has_word {
            wallet.not_paid_before()
        } else {
            wallet
        };
        assert_eq!(wallet.pay_all(&payments, hang).await.unwrap().len(), rows);
        assert_eq!(net.balance(bob), 100_000 + rows as u64);
    }
}

#[tokio::test]
async fn a_list_in_another_order_pays_nobody_twice() {
    let net = Net::start("--indexer");
    let [rent, tea, lunch] = ["rent", "tea", "lunch"].map(|key| cent(&net, key));
    let lost = open(&net, "localnet/wallets/alice");
    lost.pay(rent.clone()).await.unwrap();

    net.restore_alice();
    let restored = open(&net, "restored");
    restored.pay(tea.clone()).await.unwrap();
    restored.pay_all(&[tea, rent, lunch], drop).await.unwrap();
    assert_eq!(net.balance(net.address("bob")), 100_003);
}

#[tokio::test]
async fn an_old_folder_does_not_send_a_pending_row_that_another_copy_paid_in_an_earlier_slot() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    sign_and_die(&net, 100, &["coffee", "rent"]).await;

    net.restore_alice();
    let rent = format!("pay {bob} 1 --id rent");
    let receipt = net.run(&format!("{rent} --wallet restored")).ok();
    let outcomes = [net.run(&rent), net.run("finish")];
    assert_eq!(net.balance(bob), 100_100, "the rent was paid twice");
    for held in outcomes {
        assert_eq!(held.fails("would pay it twice")["code"], "pending");
    }

    // Once the other copy has used that slot, the old folder works again.
    net.run(&format!("pay {bob} 2 --wallet restored")).ok();
    assert_eq!(net.run(&rent).ok()["inclusion"], receipt["inclusion"]);
    net.run(&format!("pay {bob} 4 --id tea")).ok();
    assert_eq!(net.balance(bob), 100_700);
}

#[tokio::test]
async fn an_old_folder_holds_back_a_repeat_that_lies_more_than_a_run_later() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    let last = MAX_RUN + 1;
    let payments: Vec<_> = (0..=last).map(|id| cent(&net, &id.to_string())).collect();
    let old = open(&net, "localnet/wallets/alice");
    old.sign(&payments).await.unwrap();
    net.restore_alice();
    net.run(&format!("pay {bob} 0.01 --id {last} --wallet restored"))
        .ok();

    let finish = net.run("finish --timeout 300");
    let paid = net.balance(bob) - 100_000;
    assert_eq!(paid as usize, last, "all but the beaten row are paid once");
    assert_eq!(finish.fails("would pay it twice")["code"], "pending");
}

#[test]
fn the_word_that_a_payment_is_new_does_not_cover_a_wait_for_the_passphrase() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    let phrase = net.run("wallet phrase").ok();
    let phrase = phrase["phrase"].as_str().unwrap();
    let phrase = lantern_client::Phrase::parse(phrase).unwrap();
    lantern_client::KeyFile::create(&net.path("locked"), &phrase, 0, Some("secret")).unwrap();
    let made = std::process::Command::new("mkfifo")
        .arg(net.path("typed"))
        .status();
    assert!(made.unwrap().success());

    let rent = format!("pay {bob} 100 --id rent");
    let locked = format!("{rent} --wallet locked --not-paid-before");
    let mut waiting = harness::Process::spawn(
        &mut net.command(&format!("{locked} --passphrase-file typed --timeout 32")),
    );
    // This returns once the command has made its review, and asks for the passphrase.
    let path = net.path("typed");
    let asked = std::thread::spawn(|| fs::File::options().write(true).open(path).unwrap());
    eventually("it asks", || {
        assert!(waiting.try_wait().unwrap().is_none());
        asked.is_finished()
    });

    let paid = net.run(&rent).ok();
    // Long enough that the review's read is not used again.
    std::thread::sleep(std::time::Duration::from_secs(4));
    std::io::Write::write_all(&mut asked.join().unwrap(), b"secret").unwrap();
    waiting.wait().unwrap();
    assert_eq!(net.balance(bob), 110_000, "the rent was paid twice");
    let again = net.run(&format!("{locked} --timeout 120")).ok();
    assert_eq!(again["inclusion"], paid["inclusion"]);
}

/// Bug U10.
#[test]
fn a_receipt_is_not_left_with_one_indexer_unasked() {
    let net = Net::start("--indexer");
    net.run(&format!("pay {} 1", net.address("bob"))).ok();
    let (first, second) = (&net.folder.peers.indexers[0], harness::reserve_address());
    net.run("prune --keep-days 0").fails("--one-copy");
    let prune = format!("prune --keep-days 0 --timeout 2 --indexer {first} --indexer");
    net.run(&format!("{prune} {first}/")).fails("--one-copy");
    let prune = format!("{prune} http://{second}");
    assert_eq!(net.run(&prune).lines[0]["kept"], 1);

    let mut indexer = net.command(&format!("indexer --data second --listen {second}"));
    let _running = harness::Process::spawn(&mut indexer);
    eventually("both show it", || net.run(&prune).lines[0]["dropped"] == 1);
}

/// Bug F7.
#[test]
fn a_restored_wallet_pays_on_a_machine_whose_clock_is_wrong() {
    let net = Net::start("");
    net.restore_alice();
    let (bob, library) = (net.address("bob"), net.faults());
    fs::write(net.path("clock-is-an-hour-fast"), "").unwrap();

    let mut pay = net.command(&format!("pay {bob} 1 --wallet restored --timeout 60"));
    let paid = pay
        .env("LD_PRELOAD", library)
        .env("LANTERN_LOG", "warn")
        .output()
        .unwrap();
    assert!(paid.status.success(), "{paid:?}");
    assert!(String::from_utf8_lossy(&paid.stderr).contains("clock is wrong"));
}
