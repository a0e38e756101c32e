//! The genesis ceremony, from the operators' keys to a folder that each verifies alone.

mod harness;

use harness::{Outcome, lantern};
use lantern_protocol::{Account, Address, ChunkWriter, Genesis, Parameters, SecretKey};
use serde_json::Value;
use std::fs;
use tempfile::TempDir;

struct Ceremony(TempDir);

const ALL: &str = "0.json 1.json 2.json 3.json";

impl Ceremony {
    fn new() -> Self {
        let ceremony = Self(tempfile::tempdir().unwrap());
        (0..4).for_each(|operator| ceremony.describe(operator, "--network-name harbor"));
        ceremony.write(
            "balances.csv",
            &format!("address,amount\n{},1.50\n{}, 7\n", address(1), address(2)),
        );
        ceremony
    }

    fn run(&self, args: &str) -> Outcome {
        Outcome::of(&mut lantern(self.0.path(), args))
    }

    fn describe(&self, n: u8, options: &str) {
        self.run(&format!(
            "genesis describe --name op{n} --endpoint host{n}:7400 --key {n}.key --out {n}.json {options}"
        ))
        .ok();
    }

    fn assemble(&self, args: &str) -> Outcome {
        self.run(&format!(
            "genesis assemble --network-name harbor --balances balances.csv --reserve 0.10 {args}"
        ))
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.0.path().join(name), text).unwrap();
    }

    fn edit(&self, name: &str, from: &str, to: &str) {
        let text = fs::read_to_string(self.0.path().join(name)).unwrap();
        assert!(text.contains(from));
        self.write(name, &text.replace(from, to));
    }
}

fn address(seed: u8) -> Address {
    SecretKey::from_seed(&[seed; 32]).address()
}

#[test]
fn the_same_inputs_in_any_order_give_the_same_network() {
    let ceremony = Ceremony::new();
    let made = ceremony.assemble(ALL).ok();
    assert_eq!(made["genesis"]["supply"], "850");
    ceremony.write(
        "balances.csv",
        &format!("{},7.00\r\n{},1.5", address(2), address(1)),
    );
    assert_eq!(
        ceremony
            .assemble("3.json 1.json 0.json 2.json --out again")
            .ok()["id"],
        made["id"]
    );

    let id = made["id"].as_str().unwrap();
    ceremony
        .run(&format!(
            "genesis verify network --balances balances.csv --key 2.key --id {id}"
        ))
        .ok();
    ceremony.assemble(ALL).fails("not empty");
}

#[test]
fn bad_descriptors_are_refused() {
    let ceremony = Ceremony::new();
    ceremony
        .assemble("0.json 1.json 2.json")
        .fails("from 4 to 120");
    ceremony
        .assemble(&format!("{ALL} 2.json"))
        .fails("the same key");
    ceremony.describe(4, "--network-name elsewhere");
    ceremony
        .assemble(&format!("{ALL} 4.json"))
        .fails("elsewhere");
    ceremony.describe(5, "--network-name harbor --test");
    ceremony
        .assemble(&format!("{ALL} 5.json"))
        .fails("test key");

    let descriptor: Value =
        serde_json::from_slice(&fs::read(ceremony.0.path().join("3.json")).unwrap()).unwrap();
    ceremony.edit("3.json", "host3", "thief");
    ceremony.assemble(ALL).fails("altered");
    ceremony.edit(
        "3.json",
        descriptor["key"].as_str().unwrap(),
        &Address::default().to_string(),
    );
    ceremony.assemble(ALL).fails("small order");
}

#[test]
fn bad_balances_are_refused_and_leave_nothing_behind() {
    let ceremony = Ceremony::new();
    let one = address(1);
    let two = address(2);
    for (rows, words) in [
        (format!("{one},1\n{two},1\n{one},2\n"), "more than one row"),
        (
            format!("{one},1\n{},1\n", Address::default()),
            "line 2: a key has small order",
        ),
        (
            format!("{one},184467440737095516.15\n{two},0.01\n"),
            "overflows",
        ),
        (
            format!("address,amount\n{one},1\n{two}q,1\n"),
            "line 3: this is not a Lantern Pay address",
        ),
        (format!("{one},1,000\n"), "third column"),
        (format!("{one},0.001\n"), "at most 2 digits"),
        (String::new(), "no rows"),
    ] {
        ceremony.write("balances.csv", &rows);
        ceremony.assemble(ALL).fails(words);
        assert!(!ceremony.0.path().join("network").exists());
    }
}

#[test]
fn two_operators_cannot_have_one_name_or_one_endpoint() {
    let ceremony = Ceremony::new();
    for (options, words) in [
        ("--name OP1 --endpoint host4:7400", "the same name"),
        ("--name op4 --endpoint host1:7400", "the same endpoint"),
    ] {
        let describe = "genesis describe --network-name harbor --key 4.key --out 4.json";
        ceremony.run(&format!("{describe} {options}")).ok();
        ceremony.assemble(&format!("{ALL} 4.json")).fails(words);
    }
    ceremony.describe(4, "--network-name harbor");
    ceremony.assemble(&format!("{ALL} 4.json")).ok();
}

#[test]
fn an_address_with_no_key_opens_only_as_a_listed_accounts_stake() {
    let ceremony = Ceremony::new();
    let rows = format!("{},5\n{},1\n", address(1), address(2).stake_address());
    ceremony.write("balances.csv", &rows);
    ceremony.assemble(ALL).fails("nobody could ever spend");
    ceremony.write("balances.csv", &format!("{rows}{},0\n", address(2)));
    assert_eq!(ceremony.assemble(ALL).ok()["genesis"]["supply"], "600");
}

#[test]
fn a_real_network_must_choose_its_reserve_and_is_told_what_that_bounds() {
    let ceremony = Ceremony::new();
    let args = format!("genesis assemble --network-name harbor --balances balances.csv {ALL}");
    let unchosen = lantern(ceremony.0.path(), &args).output().unwrap();
    assert!(!unchosen.status.success() && !ceremony.0.path().join("network").exists());
    ceremony
        .run(&format!("{args} --reserve 0"))
        .fails("above 0");
    assert_eq!(ceremony.assemble(ALL).ok()["most_opened"], 85);
}

#[test]
fn an_operator_catches_a_dishonest_assembler() {
    let ceremony = Ceremony::new();
    let made = ceremony.assemble(ALL).ok();
    ceremony.describe(4, "--network-name harbor");
    ceremony
        .run("genesis verify --key 4.key")
        .fails("not in its committee");
    ceremony.write(
        "agreed.csv",
        &format!("{},7\n{},1.50\n", address(1), address(2)),
    );
    ceremony
        .run("genesis verify --balances agreed.csv")
        .fails("not those in agreed.csv");

    for (from, to, words) in [
        ("\"850\"", "\"851\"", "add up to 850"),
        ("op1", "someone", "its committee"),
        (
            "\"chunk_accounts\": 32768",
            "\"chunk_accounts\": 1",
            "chunk_accounts",
        ),
        ("\"epoch\": 8589934592", "\"epoch\": 7", "its epoch"),
    ] {
        ceremony.edit("network/genesis.json", from, to);
        ceremony.run("genesis verify").fails(words);
        ceremony.edit("network/genesis.json", to, from);
    }

    ceremony.write(
        &format!(
            "network/state/{}",
            made["genesis"]["state"]["manifest"].as_str().unwrap()
        ),
        "x",
    );
    ceremony
        .run("genesis verify")
        .fails("does not match its hash");
}

/// Bug Z1046.
#[test]
fn an_operator_catches_an_address_that_no_validator_signed() {
    let ceremony = Ceremony::new();
    ceremony.assemble(ALL).ok();
    ceremony.run("genesis verify").ok();
    ceremony.edit("network/peers.toml", "host2", "relay");
    (ceremony.run("genesis verify")).fails("but its operator signed");
}

/// Bug O6.
#[test]
fn an_operator_catches_namesakes_and_money_that_nobody_can_spend() {
    let ceremony = Ceremony::new();
    ceremony.assemble(ALL).ok();
    ceremony.write("lost.csv", &format!("{},1\n", address(2).stake_address()));
    (ceremony.run("genesis verify --balances lost.csv")).fails("nobody could ever spend");

    let signed = |options| {
        let describe = "genesis describe --network-name harbor --key 3.key --out 3.json";
        let descriptor = ceremony.run(&format!("{describe} {options}")).ok();
        descriptor["signature"].as_str().unwrap().to_owned()
    };
    let own = signed("--name op3 --endpoint host3:7400");
    let borrowed = signed("--name OP1 --endpoint host3:7400");
    ceremony.edit("network/descriptors.json", &own, &borrowed);
    for file in ["network/descriptors.json", "network/genesis.json"] {
        ceremony.edit(file, "\"op3\"", "\"OP1\"");
    }
    ceremony.run("genesis verify").fails("the same name");
}

#[test]
fn an_operator_catches_an_opening_state_that_assembling_would_never_make() {
    let ceremony = Ceremony::new();
    let made = ceremony.assemble(ALL).ok();
    let mut genesis: Genesis = serde_json::from_value(made["genesis"].clone()).unwrap();
    let folder = ceremony.0.path().join("network/state");
    let put = &mut |name, bytes: &[u8]| fs::write(folder.join(format!("{name}")), bytes).unwrap();

    let mut verify = |chunk_accounts, balances: [u64; 2]| {
        let mut addresses = [address(1), address(2)];
        addresses.sort();
        let mut writer = ChunkWriter::new(chunk_accounts);
        for (address, balance) in addresses.into_iter().zip(balances) {
            writer.push(
                &Account {
                    address,
                    balance,
                    ..Account::default()
                },
                put,
            );
        }
        genesis.state = writer.finish(put);
        ceremony.write(
            "network/genesis.json",
            &serde_json::to_string(&genesis).unwrap(),
        );
        ceremony.run("genesis verify")
    };
    let usual = Parameters::default().chunk_accounts;
    verify(usual, [849, 1]).ok();
    verify(usual, [850, 0]).fails("opens with nothing");
    verify(1, [849, 1]).fails("not divided into chunks");
}

#[test]
fn a_committee_whose_receipts_might_not_fit_in_a_frame_is_refused() {
    let ceremony = Ceremony::new();
    (4..121).for_each(|operator| ceremony.describe(operator, "--network-name harbor"));
    let names: Vec<_> = (0..121)
        .map(|operator| format!("{operator}.json"))
        .collect();
    ceremony.assemble(&names.join(" ")).fails("from 4 to 120");
    ceremony.assemble(&names[1..].join(" ")).ok();
    ceremony.run("genesis verify").ok();
}

#[test]
fn a_gateways_key_is_made_once_and_its_address_printed() {
    let folder = tempfile::tempdir().unwrap();
    let printed = || Outcome::of(&mut lantern(folder.path(), "gateway key")).ok();
    let made = printed();
    let key = lantern_net::KeyFile::load(&folder.path().join("gateway.key"))
        .unwrap()
        .key();
    assert_eq!(made["address"], key.address().to_string());
    assert_eq!(printed(), made);
}

/// Bug U53. No validator runs, so the shop is told its opening balance.
#[test]
fn the_shops_guide_sets_up_on_a_real_network() {
    let ceremony = Ceremony::new();
    ceremony
        .assemble(&format!("{ALL} --gateway http://127.0.0.1:1"))
        .ok();
    let guide = include_str!("../../../docs/merchants.md");
    let block = guide.split("```shell\n").nth(1).unwrap();
    let block = block
        .split("\nchown")
        .next()
        .unwrap()
        .replace("/etc/", "$PWD/etc/")
        .replace("/var/", "$PWD/var/");
    let script = format!(
        "lantern() {{ \"$0\" \"$@\"; }}; mkdir -p etc/lantern\n{block} --opening-balance 0"
    );
    let mut shell = std::process::Command::new("bash");
    shell
        .args(["-euc", &script, env!("CARGO_BIN_EXE_lantern")])
        .env("SEND_LOG", "none");
    let ran = shell.current_dir(&ceremony.0).output().unwrap();
    assert!(
        ran.status.success(),
        "{}",
        String::from_utf8_lossy(&ran.stderr)
    );
    assert!(ceremony.0.path().join("etc/lantern/merchant.toml").exists());
}
