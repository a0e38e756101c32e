//! What shops do on a network that was founded again.

use crate::harness::{self, Net, Process, eventually, shop::Shop};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;

const FORMER: &str = "[former]\nbooks = ['old.db']";

/// Starts Bob's shop, on new books.
fn shop(net: &Net) -> Shop {
    for file in fs::read_dir(net.path("")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("merchant.") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    Shop::start(net, "")
}

/// Z6006.
#[test]
fn a_shop_gives_no_new_payment_an_old_ones_id() {
    let first_id = |net: &Net, amount| {
        let (shop, mut id) = (shop(net), Value::Null);
        net.run(&format!("pay {} {amount}", net.address("bob")))
            .ok();
        eventually("the shop has the payment", || {
            let listed = serde_json::from_str::<Value>(&shop.get("/v1/payments").1);
            id = listed.unwrap_or_default()[0]["id"].clone();
            id.is_string()
        });
        let id = id.as_str().unwrap().to_owned();
        assert_eq!(shop.get(&format!("/v1/payments/{id}/receipt")).0, 200);
        assert!(shop.get(&format!("/v1/payments?q={id}")).1.contains(&id));
        id
    };
    let net = Net::start("");
    let old = first_id(&net, 5);
    assert_eq!(old, format!("{}-0", net.address("alice")));
    assert_ne!(first_id(&net.founded_again(), 700), old);
}

/// Asks for a withdrawal of `amount` to Alice, and returns the status that it comes to, or the code of its refusal.
fn withdraw(net: &Net, shop: &Shop, key: &str, amount: u64) -> String {
    let headers = format!("{}\r\nIdempotency-Key: {key}", shop.config.api_key);
    let body = json!({ "recipient": net.address("alice"), "amount": amount.to_string() });
    let mut outcome = String::new();
    eventually("the payout is decided", || {
        let (status, text) = shop.call(&headers, "POST /v1/payouts", &body.to_string());
        let answer: Value = serde_json::from_str(&text).unwrap_or_default();
        let field = if status == 200 { "status" } else { "code" };
        outcome = answer[field].as_str().unwrap_or_default().into();
        (400..500).contains(&status) || ["confirmed", "awaiting_funds"].contains(&&*outcome)
    });
    outcome
}

/// Stops `shop`, and starts it with `more` after its first settings.
fn restarted(net: &Net, shop: Shop, more: &str) -> Shop {
    drop(shop);
    let path = net.path("merchant.toml");
    let settings = fs::read_to_string(&path).unwrap();
    let first = settings.split("\n#more\n").next().unwrap();
    fs::write(path, format!("{first}\n#more\n{more}")).unwrap();
    Shop::serve(net)
}

/// Founds the network again, and puts the shop's books in `old.db`.
fn founded_again_beside(net: Net, shop: Shop) -> Net {
    drop(shop);
    for end in ["db", "db-wal"] {
        _ = fs::rename(
            net.path(&format!("merchant.{end}")),
            net.path(&format!("old.{end}")),
        );
    }
    net.founded_again_as_it_is(&[])
}

/// Z7121.
#[test]
fn a_shop_pays_no_old_key_again() {
    let net = Net::start("");
    let old = shop(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    let payouts: Value = serde_json::from_str(&old.get("/v1/payouts?kind=withdrawal").1).unwrap();
    let net = founded_again_beside(net, old);
    let before = net.balance(net.address("alice"));

    let mut new = shop(&net);
    for key in ["one", "two"] {
        assert_eq!(withdraw(&net, &new, key, 5), "may_be_paid");
    }
    new = restarted(&net, new, "[former]\nbooks = ['old.db']");
    assert_eq!(withdraw(&net, &new, "one", 5), "may_be_paid");
    assert_eq!(withdraw(&net, &new, "two", 7), "confirmed");
    assert_eq!(net.balance(net.address("alice")), before + 7);
    let (_, answer) = new.get(&format!(
        "/v1/payouts/{}",
        payouts[0]["id"].as_str().unwrap()
    ));
    assert!(answer.contains("may_be_paid"), "{answer}");

    drop(new);
    let settings = fs::read_to_string(net.path("merchant.toml")).unwrap();
    for (wrong, why) in [
        ("merchant.db", "founded again"),
        ("absent.db", "no such file"),
    ] {
        fs::write(net.path("merchant.toml"), settings.replace("old.db", wrong)).unwrap();
        net.run("merchant").fails(why);
    }
}

/// Pays a key, ends the shop with `signal`, renames only `merchant.db`, and founds the network again.
fn founded_again_without_the_wal(signal: Signal) -> Net {
    let net = Net::start("");
    // So that the file is not empty.
    shop(&net).stop(Signal::TERM);
    let old = Shop::serve(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    old.stop(signal);
    fs::rename(net.path("merchant.db"), net.path("old.db")).unwrap();
    net.founded_again_as_it_is(&[])
}

fn assert_old_key_is_known(net: &Net) {
    let new = restarted(net, shop(net), "[former]\nbooks = ['old.db']");
    assert_eq!(withdraw(net, &new, "one", 5), "may_be_paid");
    assert_eq!(withdraw(net, &new, "two", 7), "confirmed");
}

/// Z7515.
#[test]
fn a_shop_that_is_stopped_leaves_its_books_in_one_file() {
    assert_old_key_is_known(&founded_again_without_the_wal(Signal::TERM));
}

/// Z7515. The new shop has a folder with no `-wal`.
#[test]
fn a_killed_shops_books_are_not_taken_without_their_wal() {
    let net = founded_again_without_the_wal(Signal::KILL);
    let new = restarted(&net, shop(&net), FORMER);
    assert_eq!(withdraw(&net, &new, "one", 5), "may_be_paid");
    let code = code_of_doubt(&new, "They may be an old copy");
    let new = restarted(&net, new, &format!("{FORMER}\nchecked = '{code}'"));
    assert_eq!(withdraw(&net, &new, "two", 7), "confirmed");
}

/// Z7515.
#[test]
fn no_new_books_are_begun_over_the_wal_of_the_old() {
    let net = founded_again_without_the_wal(Signal::KILL);
    fs::rename(net.path("merchant.db-wal"), net.path("aside")).unwrap();
    drop(shop(&net));
    fs::remove_file(net.path("merchant.db")).unwrap();
    fs::rename(net.path("aside"), net.path("merchant.db-wal")).unwrap();

    let log = net.path("refusal.log");
    let mut command = net.command("merchant");
    let mut new = Process::spawn(command.stderr(fs::File::create(&log).unwrap()));
    eventually("it has ended, or begun new books", || {
        new.try_wait().unwrap().is_some() || net.path("merchant.db").exists()
    });
    assert!(!net.path("merchant.db").exists(), "it began new books");
    assert!(fs::read_to_string(log).unwrap().contains("merchant.db-wal"));

    fs::rename(net.path("merchant.db-wal"), net.path("old.db-wal")).unwrap();
    assert_old_key_is_known(&net);
}

/// Z7121. The screen never answers.
#[test]
fn a_shop_spends_nothing_that_its_old_books_withheld() {
    let net = Net::start("");
    let screen = format!(
        "[screen]\nurl = 'http://{}'\nsecret = 'whsec_{}'",
        harness::reserve_address(),
        "A".repeat(32)
    );
    let old = restarted(&net, shop(&net), &screen);
    let mut link = Value::Null;
    eventually("it gives a link", || {
        let customer = r#"{"customer": "alice"}"#;
        let (_, text) = old.call(&old.config.api_key, "POST /v1/deposit-links", customer);
        link = serde_json::from_str::<Value>(&text).unwrap_or_default()["id"].clone();
        link.is_string()
    });
    let (bob, link) = (net.address("bob"), link.as_str().unwrap());
    net.run(&format!("pay {bob} 900 --reference {link}")).ok();
    eventually("it waits", || old.get("/v1/payments").1.contains("waiting"));
    let net = founded_again_beside(net, old);

    let former = "[former]\nbooks = ['old.db']";
    let mut new = restarted(&net, shop(&net), former);
    let free = net.balance(bob) - 90_000;
    assert_eq!(withdraw(&net, &new, "more", free + 1), "awaiting_funds");
    assert_eq!(withdraw(&net, &new, "less", 500), "confirmed");

    let freed = format!("{former}\nfreed = ['{}-0']", net.address("alice"));
    new = restarted(&net, new, &freed);
    eventually("the hold has ended", || {
        withdraw(&net, &new, "more", free + 1) == "confirmed"
    });
}

/// The first answer to a request with `key` that is no 5xx.
fn post(shop: &Shop, path: &str, key: &str, body: Value) -> Value {
    let headers = format!("{}\r\nIdempotency-Key: {key}", shop.config.api_key);
    let mut answer = (0, String::new());
    eventually("it answers", || {
        answer = shop.call(&headers, &format!("POST /v1/{path}"), &body.to_string());
        (200..500).contains(&answer.0)
    });
    serde_json::from_str(&answer.1).unwrap()
}

fn read(shop: &Shop, path: &str) -> Value {
    let mut answer = (0, String::new());
    eventually("it answers", || {
        answer = shop.get(&format!("/v1/{path}"));
        (200..500).contains(&answer.0)
    });
    serde_json::from_str(&answer.1).unwrap()
}

fn bill(shop: &Shop, key: &str) -> Value {
    post(shop, "invoices", key, json!({ "amount": "500" }))
}

/// The code of the doubt that keeps `shop` from taking keys, which must have these `words`.
fn code_of_doubt(shop: &Shop, words: &str) -> String {
    let refusal = bill(shop, "any").to_string();
    assert!(refusal.contains(words), "{refusal}");
    refusal.split_once("checked = \\\"").unwrap().1[..8].into()
}

/// Z7641.
#[test]
fn a_paid_invoice_does_not_open_again() {
    let net = Net::start("");
    let old = shop(&net);
    let id = bill(&old, "order")["id"].as_str().unwrap().to_owned();
    net.run(&format!("pay {} 5 --reference {id}", net.address("bob")))
        .ok();
    let invoice = format!("invoices/{id}");
    eventually("it is paid", || read(&old, &invoice)["status"] == "paid");
    let net = founded_again_beside(net, old);

    let new = shop(&net);
    assert_eq!(bill(&new, "order")["code"], "may_be_paid");
    new.invoice();
    let new = restarted(&net, new, FORMER);
    assert_eq!(bill(&new, "order")["code"], "may_be_paid");
    assert_eq!(bill(&new, "another")["status"], "open");
    for path in [invoice, format!("payments/{}-0", net.address("alice"))] {
        assert_eq!(read(&new, &path)["code"], "may_be_forgotten");
    }
    assert_eq!(
        read(&new, &format!("invoices/{}", "ab".repeat(16)))["code"],
        "not_found"
    );
}

/// Z7642 and Z7712.
#[test]
fn a_shop_may_keep_its_settings_but_not_their_opening_or_their_word() {
    let net = Net::start("");
    let (alice, bob) = (net.address("alice"), net.address("bob"));
    net.run(&format!("pay {alice} 2 --wallet localnet/wallets/bob"))
        .ok();
    let old = shop(&net);
    net.run(&format!("pay {bob} 500")).ok();
    eventually("it has the payment", || {
        read(&old, "account")["received"] == "50000"
    });
    let net = founded_again_beside(net, old);

    let mut new = restarted(&net, Shop::serve(&net), "[former]\nbooks = []");
    code_of_doubt(&new, "No `[former]` books");
    new = restarted(&net, new, FORMER);
    let opening = net.balance(bob);
    assert_eq!(
        read(&new, "account")["opening_balance"],
        opening.to_string()
    );
    assert_eq!(withdraw(&net, &new, "one", 120_000), "confirmed");

    // A search can still be given up.
    drop(new);
    let settings = fs::read_to_string(net.path("merchant.toml")).unwrap();
    let more = settings.replace("balance = \"100000\"", "balance = \"100007\"");
    fs::write(net.path("merchant.toml"), more).unwrap();
    assert_eq!(
        read(&Shop::serve(&net), "account")["opening_balance"],
        (opening + 7).to_string()
    );
}

/// Z7643 and Z7711.
#[test]
fn a_deposit_from_before_the_new_shop_is_its_customers() {
    let net = Net::start("");
    let (old, bob) = (shop(&net), net.address("bob"));
    let link = post(
        &old,
        "deposit-links",
        "link",
        json!({ "customer": "alice" }),
    );
    let net = founded_again_beside(net, old);

    let opening = net.balance(bob);
    net.run(&format!(
        "pay {bob} 250 --reference {} --not-paid-before",
        link["id"].as_str().unwrap()
    ))
    .ok();
    let new = restarted(&net, shop(&net), FORMER);
    // Anything more would hide the deposit, had validators pruned it.
    assert_eq!(new.config.opening_balance, opening.into());
    eventually("it is Alice's", || {
        read(&new, "payments?customer=alice")[0]["amount"] == "25000"
    });
}

/// Z7644 and Z7647.
#[test]
fn a_shop_needs_its_own_books_of_every_former_network() {
    let net = Net::start("");
    let old = shop(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    old.stop(Signal::TERM);
    fs::rename(net.path("merchant.db"), net.path("first.db")).unwrap();
    let net = net.founded_again_as_it_is(&[]);
    let middle = restarted(&net, shop(&net), "[former]\nbooks = ['first.db']");
    let net = founded_again_beside(net, middle);

    let mut new = restarted(&net, shop(&net), FORMER);
    assert_eq!(withdraw(&net, &new, "one", 5), "may_be_paid");
    code_of_doubt(&new, "which are not named");
    new = restarted(&net, new, "[former]\nbooks = ['old.db', 'first.db']");
    assert_eq!(withdraw(&net, &new, "one", 5), "may_be_paid");
    assert_eq!(withdraw(&net, &new, "two", 7), "confirmed");

    let init = "merchant --config other.toml init --name Other --database other.db --wallet localnet/wallets/alice";
    net.run(&format!("{init} --listen {}", harness::reserve_address()))
        .ok();
    let settings = fs::read_to_string(net.path("other.toml")).unwrap();
    fs::write(net.path("other.toml"), format!("{settings}\n{FORMER}")).unwrap();
    let log = net.path("other.log");
    let mut command = net.command("merchant --config other.toml");
    let mut other = Process::spawn(
        command
            .stderr(fs::File::create(&log).unwrap())
            .stdout(fs::File::create(&log).unwrap()),
    );
    eventually("it refuses them", || other.try_wait().unwrap().is_some());
    assert!(
        fs::read_to_string(log)
            .unwrap()
            .contains("they belong to the account")
    );
}

/// What is left of Z7121. The copy lacks a payout, and a payment of just as much.
#[test]
#[should_panic(expected = "stale books add up")]
fn stale_books_that_add_up_pay_no_old_key_again() {
    let net = Net::start("");
    shop(&net).stop(Signal::TERM);
    fs::copy(net.path("merchant.db"), net.path("old.db")).unwrap();
    let old = Shop::serve(&net);
    assert_eq!(withdraw(&net, &old, "one", 5), "confirmed");
    net.run(&format!("pay {} 0.05", net.address("bob"))).ok();
    drop(old);

    let net = net.founded_again_as_it_is(&[]);
    let new = restarted(&net, shop(&net), FORMER);
    assert_eq!(
        withdraw(&net, &new, "one", 5),
        "may_be_paid",
        "stale books add up"
    );
}

fn link_of_alice(shop: &Shop) -> Value {
    post(
        shop,
        "deposit-links",
        "link",
        json!({ "customer": "alice" }),
    )
}

/// Z7770 and Z7776.
#[test]
fn a_link_waits_for_the_former_books_and_then_takes_its_deposits() {
    let net = Net::start("");
    let old = shop(&net);
    let link = link_of_alice(&old)["id"].as_str().unwrap().to_owned();
    let net = founded_again_beside(net, old);

    let (new, bob) = (shop(&net), net.address("bob"));
    net.run(&format!(
        "pay {bob} 250 --reference {link} --not-paid-before"
    ))
    .ok();
    eventually("it is recorded", || read(&new, "payments")[0].is_object());
    assert_eq!(link_of_alice(&new)["code"], "may_be_paid");
    let new = restarted(&net, new, FORMER);
    eventually("it is Alice's", || {
        read(&new, "payments?customer=alice")[0]["amount"] == "25000"
    });
    assert_eq!(link_of_alice(&new)["id"], link);
}

/// Z7771. The former books began after a lost machine, and know these requests only from the ledger.
#[test]
fn former_books_that_had_a_loss_pay_no_old_key_again() {
    let net = Net::start("--indexer");
    let (lost, alice) = (shop(&net), net.address("alice"));
    let referenced = json!({ "recipient": alice, "amount": "5", "reference": "ab".repeat(16) });
    let pay = |shop: &Shop| post(shop, "payouts", "referenced", referenced.clone());
    eventually("it is paid", || pay(&lost)["status"] == "confirmed");
    let large = json!({ "recipient": alice, "amount": "99999999" });
    let ask = |shop: &Shop| post(shop, "payouts", "cancelled", large.clone());
    let cancel = format!("payouts/{}/cancel", ask(&lost)["id"].as_str().unwrap());
    post(&lost, &cancel, "cancel", json!({}));
    eventually("it is cancelled", || ask(&lost)["status"] == "cancelled");
    drop(lost);
    let logs = format!("localnet/wallets/bob/send-logs-{}", net.network().id());
    fs::remove_dir_all(net.path(&logs)).unwrap();
    for file in ["merchant.db", "merchant.db-wal", "merchant.db-shm"] {
        _ = fs::remove_file(net.path(file));
    }
    let old = Shop::serve(&net);
    eventually("it signs", || {
        let treasury = read(&old, "treasury");
        let order = |path: &str| {
            old.call(
                &old.config.api_key,
                &format!("POST /v1/treasury/{path}"),
                "{}",
            )
        };
        for instance in treasury["instances"].as_array().unwrap() {
            if instance["checked_in"] == false {
                order(&format!(
                    "instances/{}/retire",
                    instance["id"].as_str().unwrap()
                ));
            }
        }
        order("resume");
        treasury["state"] == "signing"
    });
    eventually("it has learnt both", || {
        ["discovered", "upkeep"]
            .iter()
            .all(|kind| read(&old, &format!("payouts?kind={kind}"))[0]["status"] == "confirmed")
    });
    let net = founded_again_beside(net, old);

    let new = restarted(&net, shop(&net), FORMER);
    assert_eq!(pay(&new)["code"], "may_be_paid");
    let code = code_of_doubt(&new, "`discovered` payouts");
    let new = restarted(&net, new, &format!("{FORMER}\nchecked = '{code}'"));
    assert_eq!(ask(&new)["code"], "may_be_paid");
    assert_eq!(withdraw(&net, &new, "new", 7), "confirmed");
}

/// Z7774. `scripts/test-postgres` names a server.
#[test]
fn a_shop_with_a_table_may_keep_its_settings() {
    let Ok(server) = std::env::var("LANTERN_TEST_TABLE") else {
        return;
    };
    let net = Net::start("");
    let old = Shop::start(&net, &format!("--send-log-table {server}/postgres"));
    let net = founded_again_beside(net, old);
    net.run("merchant").fails("merchant send-log");
    assert_eq!(net.run("merchant send-log").ok()["send_log"], "begun");
    net.run("merchant send-log").fails("no books yet");
    let new = restarted(&net, Shop::serve(&net), FORMER);
    assert_eq!(withdraw(&net, &new, "one", 5), "confirmed");
}
