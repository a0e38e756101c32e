//! `lantern payout`, as an office runs it.

mod harness;

use harness::{Net, Outcome};
use lantern_client::{Payment, Wallet};
use std::fs;

#[test]
fn a_spreadsheets_file_is_paid_once_and_only_when_it_is_meant() {
    let net = Net::start("");
    let bob = net.address("bob");
    let before = net.balance(bob);
    let write = |text: String| fs::write(net.path("wages.csv"), text).unwrap();

    write(format!("address,amount_cents\n{bob},125\n"));
    net.run("payout wages.csv --id a").fails("never in cents");

    write(format!("address,amount,Freigabe\n{bob},125,\n"));
    net.run("payout wages.csv --id a").fails("--ignore-column");
    let waived = net.run("payout wages.csv --dry-run --ignore-column freigabe");
    assert_eq!(waived.ok()["total"], "12500");

    write(format!(
        "Wages\r\nName;Amount;Address\r\nBob;1,25;{bob}\r\nBob;2;{bob}\r\n;;\r\n"
    ));
    let rehearsed = net.run("payout wages.csv --id a --dry-run").ok();
    assert_eq!(rehearsed["rows"], 2);
    assert_eq!(rehearsed["total"], "325");
    assert_eq!(net.balance(bob), before);

    assert_eq!(net.run("payout wages.csv --id a").ok()["receipts"], 2);
    net.run("payout wages.csv --id A")
        .fails("nothing was signed");
    assert_eq!(net.run("payout wages.csv --id a").ok()["signed_before"], 2);
    assert_eq!(net.balance(bob), before + 325);
}

/// Pays Bob these amounts from `folder`, as the payout `id`.
fn pay_out(net: &Net, folder: &str, id: &str, amounts: &[u32]) -> Outcome {
    let rows = amounts
        .iter()
        .map(|it| format!("{},{it}\n", net.address("bob")));
    fs::write(net.path("rows.csv"), rows.collect::<String>()).unwrap();
    Outcome::of(
        net.command(&format!("payout rows.csv --wallet {folder}"))
            .args(["--id", id]),
    )
}

const FOLDERS: [&str; 2] = ["localnet/wallets/alice", "restored"];

/// Bug F18.
#[tokio::test]
async fn rows_that_move_into_a_cancelled_rows_place_are_not_paid_again() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    let wallet = Wallet::open(&net.path(FOLDERS[0]), net.client()).unwrap();
    let rows = [1, 2].map(|row| {
        let key = Some(format!("payout/wages/{row}"));
        Payment {
            recipient: bob,
            amount: 100 * row,
            key,
            ..Payment::default()
        }
        .stamped(wallet.address())
    });
    wallet.in_order().sign(&rows).await.unwrap();
    net.run("cancel 0").ok();
    net.run("finish").ok();

    net.restore_alice();
    for folder in FOLDERS {
        for edited in [&[2][..], &[3], &[2, 1], &[2, 5, 1]] {
            let refused = pay_out(&net, folder, "wages", edited).fails("nothing was signed");
            assert_eq!(refused["code"], "key_reused");
        }
    }
    pay_out(&net, FOLDERS[0], "wages", &[4, 2, 8]).ok();
    assert_eq!(net.balance(bob), 101_400);
}

/// Bugs F20 and Y6.
#[test]
fn an_id_that_is_retyped_pays_nobody_again_even_after_a_restore() {
    let net = Net::start("--indexer");
    let long = "The Contractors Of The Northern Office";
    pay_out(&net, FOLDERS[0], "Lohn März", &[1, 2]).ok();
    pay_out(&net, FOLDERS[0], long, &[4]).ok();
    net.restore_alice();
    for folder in FOLDERS {
        for id in [
            "lohn märz",
            "LOHN MÄRZ",
            "Lohn Ma\u{308}rz",
            "Lohn März\r",
            " Lohn  März",
            "lohnmärz",
            "April ",
            "",
        ] {
            pay_out(&net, folder, id, &[2, 1]).fails("nothing was signed");
        }
        pay_out(&net, folder, &long.to_lowercase(), &[4]).fails("was signed");
    }
    pay_out(&net, FOLDERS[1], "Lohn April", &[1, 2]).fails("under another id");
    pay_out(&net, FOLDERS[1], "Lohn April", &[3]).ok();
    assert_eq!(
        pay_out(&net, FOLDERS[1], long, &[4]).ok()["signed_before"],
        1
    );
    assert_eq!(net.balance(net.address("bob")), 101_000);
}

/// Bug Z1180.
#[test]
fn a_single_payments_id_that_is_retyped_needs_its_payers_word() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    net.run(&format!("pay {bob} 1 --id Rent")).ok();
    net.restore_alice();
    for folder in FOLDERS {
        let refused = net.run(&format!("pay {bob} 1 --id rent --wallet {folder}"));
        assert_eq!(refused.fails("Rent")["code"], "unsure");
    }
    net.run(&format!("pay {bob} 1 --id rent --not-paid-before"))
        .ok();
    assert_eq!(net.balance(bob), 100_200);
}

/// Bug F11.
#[tokio::test]
async fn a_payout_uses_its_passphrase_for_what_is_pending_and_says_what_that_is() {
    let net = Net::start("");
    let bob = net.address("bob");
    fs::write(net.path("secret"), "secret").unwrap();
    let locked = "locked --passphrase-file secret";
    let made = net.run(&format!("wallet create --wallet {locked}")).ok();
    net.run(&format!("pay {} 20", made["address"].as_str().unwrap()))
        .ok();
    let wallet = Wallet::open(&net.path("locked"), net.client()).unwrap();
    let queue = [100, 200].map(|amount| Payment {
        recipient: bob,
        amount,
        ..Payment::default()
    });
    wallet.unlock("secret").unwrap().sign(&queue).await.unwrap();
    assert_eq!(
        net.run(&format!("cancel 1 --wallet {locked}")).code,
        Some(75)
    );

    fs::write(net.path("rows.csv"), format!("{bob},4\n")).unwrap();
    let payout = net
        .command(&format!("payout rows.csv --id a --wallet {locked}"))
        .env("LANTERN_LOG", "warn")
        .output()
        .unwrap();
    assert!(payout.status.success(), "{payout:?}");
    assert!(String::from_utf8_lossy(&payout.stderr).contains("what else is pending"));
    assert_eq!(net.balance(bob), 100_500);
}

/// Bugs Z1071, Z1073 and Z1079.
#[test]
fn rows_that_links_have_paid_are_all_named_and_can_be_taken_in_any_order() {
    let net = Net::start("");
    let (bob, order) = (net.address("bob"), "ab".repeat(16));
    let link = |amount| format!("pay lantern:{bob}?amount={amount}&reference={order}");
    let payout = |amounts: &[u32], options: &str| {
        let rows = amounts.iter().map(|it| format!("{bob},{it},{order}\n"));
        let text = format!("address,amount,reference\n{}", rows.collect::<String>());
        fs::write(net.path("rows.csv"), text).unwrap();
        net.run(&format!("payout rows.csv {options}"))
    };
    net.run(&link(1)).ok();
    payout(&[2], "--id a").ok();
    net.run(&format!("{} --id bill", link(4))).ok();

    let rows = [2, 8, 4, 1];
    payout(&rows, "--id a").fails("2 of these payments match");
    payout(&rows, "--id a --paid-before").ok();
    assert_eq!(payout(&rows, "--id a").ok()["signed_before"], 4);

    payout(&[4, 1], "--id b").fails("2 of these payments match");
    payout(&[4, 1], "--id b --paid-before=0").fails("1 of these payments match");
    assert_eq!(net.balance(bob), 101_500);
}

/// Leaves the first of two rows of 1.00 paid, and the second cancelled.
async fn cancel_second_row(net: &Net) {
    let bob = net.address("bob");
    let wallet = Wallet::open(&net.path(FOLDERS[0]), net.client()).unwrap();
    let row = |row| Payment {
        key: Some(lantern_client::payout_key("wages", row)),
        recipient: bob,
        amount: 100,
        ..Payment::default()
    };
    wallet
        .in_order()
        .sign(&[1, 2].map(|it| row(it).stamped(wallet.address())))
        .await
        .unwrap();
    assert_eq!(net.run("cancel 1").code, Some(75));

    pay_out(net, FOLDERS[0], "wages", &[1, 1]).fails("run this again to pay them");
    assert_eq!(net.balance(bob), 100_100);
}

/// Bug Z1074.
#[tokio::test]
async fn a_payout_says_that_its_next_run_pays_a_cancelled_row() {
    let net = Net::start("");
    let bob = net.address("bob");
    cancel_second_row(&net).await;
    pay_out(&net, FOLDERS[0], "wages", &[1, 1]).ok();
    assert_eq!(net.balance(bob), 100_200);
}

/// Bug Z1074.
#[tokio::test]
async fn a_cancelled_row_that_was_paid_under_a_new_id_is_not_paid_by_the_next_run() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    cancel_second_row(&net).await;
    pay_out(&net, FOLDERS[0], "the rest", &[1]).ok();
    net.restore_alice();
    for folder in FOLDERS {
        let refused = pay_out(&net, folder, "wages", &[1, 1]).fails("row 2");
        assert_eq!(refused["code"], "unsure");
    }
    assert_eq!(net.balance(bob), 100_200);
    net.run("payout rows.csv --id wages --not-paid-before").ok();
    assert_eq!(net.balance(bob), 100_300);
}

/// Bugs Z1657 and Z5213.
#[test]
fn a_reference_with_no_id_is_paid_once_even_after_a_restore() {
    let net = Net::start("--indexer");
    let bob = net.address("bob");
    let pay = format!("pay {bob} 7 --reference {}", "ab".repeat(16));
    let paid = net.run(&pay).ok();
    net.restore_alice();
    for options in [
        "",
        "--wallet restored",
        "--wallet restored --paid-before",
        "--wallet restored --paid-before=0",
    ] {
        let repeat = net.run(&format!("{pay} {options}")).ok();
        assert_eq!(repeat["inclusion"], paid["inclusion"]);
    }
    assert_eq!(net.balance(bob), 100_700);
}
