//! Buying depth from the command line, against real validators. Nothing is staked without consent.

mod harness;

use harness::{Net, Outcome, PATIENCE, Process, Server, eventually};
use lantern_client::gateway_rank;
use std::fs;

/// Enough that a payout is offered a depth of 48, which costs two reserves.
const ROWS: u64 = 2_100;

fn start_with_wages(reserve: &str) -> Net {
    let net = Net::start(&format!("--reserve {reserve}"));
    fs::write(
        net.path("wages.csv"),
        format!("{},0.10\n", net.address("bob")).repeat(ROWS as usize),
    )
    .unwrap();
    net
}

fn staked(net: &Net) -> u64 {
    net.balance(net.address("alice").stake_address())
}

#[test]
fn a_stake_is_priced_needs_consent_and_is_bought_once() {
    let net = Net::start("--reserve 1");
    assert_eq!(net.run("stake").ok()["depth"], 16);
    net.run("stake --depth 50")
        .fails("from 16 to 64 costs 3.00 TEST. That money is gone for good");
    assert_eq!(staked(&net), 0);

    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert_eq!(net.run("stake --depth 50 --yes").ok()["depth"], 64));
        }
    });
    assert_eq!(staked(&net), 3_00);
    assert_eq!(net.run("stake --depth 65 --yes").ok()["stake"], "400");
    assert_eq!(net.balance(net.address("alice")), 99_600);
}

#[test]
fn an_unstaked_payout_says_what_depth_costs_and_completes_without_it() {
    let net = start_with_wages("1");
    let payout = net
        .command("payout wages.csv --id january --timeout 120")
        .output()
        .unwrap();
    let said = String::from_utf8(payout.stderr).unwrap();
    assert!(
        payout.status.success() && said.contains("from 16 to 48 costs 2.00"),
        "{said}"
    );
    assert_eq!(net.balance(net.address("bob")), 100_000 + ROWS * 10);
    assert_eq!(staked(&net), 0);
}

#[test]
fn a_payout_stakes_before_its_rows_and_never_past_the_ceiling() {
    let net = start_with_wages("1");
    for id in ["january", "february"] {
        net.run(&format!("payout wages.csv --id {id} --stake-up-to 1.50"))
            .ok();
        assert_eq!(staked(&net), 1_00);
    }
    let first = Outcome::of(&mut net.command("receipt 0")).ok();
    assert_eq!(
        first["inclusion"]["transfer"]["recipient"],
        net.address("alice").stake_address().to_string()
    );
}

#[test]
fn a_payout_buys_no_stake_that_would_move_its_rows_from_their_homes() {
    let net = start_with_wages("1");
    fs::write(
        net.path("one.csv"),
        format!("{},0.10\n", net.address("bob")),
    )
    .unwrap();
    net.run("payout one.csv --id january").ok();
    let paid = net
        .run("payout wages.csv --id january --stake-up-to 1000")
        .ok();
    assert_eq!((&paid["receipts"], staked(&net)), (&ROWS.into(), 0));
}

#[test]
fn a_payout_stakes_only_what_its_rows_leave_over() {
    // Of Alice's 1000.00, the rows take 210.00 and she must keep 300.00. That leaves one reserve, not two.
    let net = start_with_wages("300");
    let wages = fs::read_to_string(net.path("wages.csv")).unwrap();
    let newcomer = lantern_protocol::SecretKey::from_seed(&[9; 32]).address();
    fs::write(net.path("refused.csv"), format!("{wages}{newcomer},0.10\n")).unwrap();
    net.run("payout refused.csv --id refused --stake-up-to 1000")
        .fails("to open");
    assert_eq!(staked(&net), 0);

    assert_eq!(
        net.run("payout wages.csv --id january --stake-up-to 1000")
            .ok()["receipts"],
        ROWS
    );
    assert_eq!(staked(&net), 30_000);
}

#[tokio::test]
async fn an_unstaked_payout_carries_on_at_the_next_gateway_when_its_first_is_killed() {
    let mut net = Net::start("--reserve 1 --gateways 2");
    let alice = net.address("alice");
    let bob = net.address("bob");
    fs::write(net.path("wages.csv"), format!("{bob},0.10\n").repeat(4_000)).unwrap();
    let gateways = &net.folder.peers.gateways;
    let first = (0..gateways.len())
        .min_by_key(|&index| gateway_rank(alice, &gateways[index]))
        .unwrap();

    let mut payout =
        Process::spawn(&mut net.command("payout wages.csv --id january --no-stake --timeout 120"));
    let client = net.client();
    let begun = async { while client.read(alice).await.unwrap().counters.next == 0 {} };
    tokio::time::timeout(PATIENCE, begun).await.unwrap();
    net.kill(Server::Gateway(first));

    assert!(payout.wait().unwrap().success());
    assert_eq!(net.balance(bob), 140_000);
}

/// Z5310 and Z5605.
#[test]
fn a_proof_of_reserves_shows_the_stakes_of_all_lanes_apart_and_names_its_lists_unit() {
    let net = Net::start("--reserve 1 --checkpoint-bytes 1");
    net.run("stake --depth 32 --yes").ok();
    net.run("thaw --lost-device").ok();
    net.run("stake --depth 48 --yes").ok();
    let (alice, supply) = (net.address("alice"), net.network().genesis().supply);
    fs::write(net.path("accounts.txt"), alice.to_string()).unwrap();
    let stakes = [0, 1].map(|lane| net.balance(alice.lane(lane).stake_address()));
    assert!(stakes.iter().all(|stake| *stake > 0));
    let staked = stakes[0] + stakes[1];
    eventually("a checkpoint has both stakes", || {
        _ = fs::remove_file(net.path("proof"));
        let mut proved = net.run("reserves prove accounts.txt --out proof").lines;
        proved
            .pop()
            .is_some_and(|it| it["staked"].as_str() == Some(&staked.to_string()))
    });

    let proved = net.run("reserves verify proof --list list.csv").ok();
    assert_eq!(proved["accounts"], 1);
    assert_eq!(proved["total"], (100_000 - staked).to_string());
    assert_eq!(proved["elsewhere"], (supply - 100_000).to_string());

    // Z7648. Release 0.3.0 counts all that a proof lists.
    let proof = fs::File::open(net.path("proof")).unwrap();
    let listed = lantern_client::Reserves::verify(net.network(), proof).unwrap();
    assert_eq!(listed.accounts, [(alice, None)]);

    for n in 0..4 {
        let operator = format!("--name op{n} --endpoint host{n}:7400 --key {n}.key --out {n}.json");
        net.run(&format!("genesis describe --network-name again {operator}"))
            .ok();
    }
    net.run("genesis assemble --network-name again --balances list.csv --reserve 1 --out again 0.json 1.json 2.json 3.json")
        .fails("never in cents");
}
