//! `docs/keys.md`: a treasury in an HSM, and a validator's key at rest.

use crate::{
    AS_LOCALNET, blocks,
    harness::{Net, Outcome, Process, Server::*, eventually, reserve_address},
    run,
};
use serde_json::{Value, json};
use std::{fs, io::Write as _, os::unix::fs::MetadataExt as _, process::Stdio};

fn examples() -> [&'static str; 4] {
    let guide = include_str!("../../../../docs/keys.md");
    blocks(guide, "sh\n").try_into().unwrap()
}

#[test]
#[ignore = "it needs SoftHSM, so `scripts/test-hsm` runs it"]
fn a_treasury_whose_key_is_in_an_hsm_pays_each_withdrawal_once_across_an_outage() {
    let net = Net::start(AS_LOCALNET);
    run(&net, &examples()[..2].concat());
    let command = |args: &str| {
        let mut command = net.command(args);
        command.env("SOFTHSM2_CONF", "softhsm.conf");
        command
    };
    let hsm =
        "wallet hsm --module /usr/lib/softhsm/libsofthsm2.so --wallet other --passphrase-file";
    fs::write(net.path("wrong"), "654321").unwrap();
    for (rest, words) in [
        ("wrong --token treasury --label hot", "PIN is wrong"),
        ("pin --token other --label hot", "0 tokens"),
        ("pin --token treasury --label other", "0 Ed25519 keys"),
        ("pin --token treasury --label hot --generate", "already has"),
    ] {
        Outcome::of(&mut command(&format!("{hsm} {rest}"))).fails(words);
    }
    net.run("wallet phrase --wallet hot --passphrase-file pin")
        .fails("outside signer");

    let listen = reserve_address();
    net.run(&format!(
        "merchant init --name Shop --wallet hot --listen {listen}"
    ))
    .ok();
    let config = lantern_merchant::Config::load(&net.path("merchant.toml")).unwrap();
    let (runtime, bob) = (tokio::runtime::Runtime::new().unwrap(), net.address("bob"));
    let withdraw = |key: &str| -> Value {
        let request = reqwest::Client::new()
            .post(format!("{}/v1/payouts", config.public_url))
            .header("idempotency-key", key)
            .bearer_auth(&config.api_key)
            .json(&json!({"recipient": bob, "amount": "100"}));
        (runtime.block_on(async { request.send().await?.json().await })).unwrap_or_default()
    };
    let serve = || Process::spawn(&mut command("merchant --passphrase-file pin"));

    let service = serve();
    eventually("it pays", || withdraw("a")["status"] == "confirmed");
    fs::rename(net.path("tokens"), net.path("unplugged")).unwrap();
    eventually("it says why it cannot pay", || {
        (withdraw("b")["problem"].to_string()).contains("the signer failed")
    });
    let slot = withdraw("b")["sequence"].as_u64().unwrap();

    drop(service);
    fs::rename(net.path("unplugged"), net.path("tokens")).unwrap();
    let _service = serve();
    eventually("it pays again", || withdraw("c")["status"] == "confirmed");
    let held_up = withdraw("b");
    assert_eq!(
        (&held_up["status"], &held_up["sequence"]),
        (&json!("confirmed"), &json!(slot))
    );
    assert_eq!(net.balance(bob), 100_000 + 5_00 + 3_00);
}

#[test]
fn a_validator_votes_with_an_encrypted_key_and_only_with_its_passphrase() {
    const KEY: &str = "localnet/validators/0/validator.key";
    let mut net = Net::prepare(AS_LOCALNET);
    let plain: toml::Table = fs::read_to_string(net.path(KEY)).unwrap().parse().unwrap();
    run(&net, examples()[2]);
    let sealed = fs::read_to_string(net.path(KEY)).unwrap();
    assert!(!sealed.contains(plain["seed"].as_str().unwrap()));

    // No quorum is left without validator 0.
    for server in [Validator(1), Validator(2), Gateway(0)] {
        net.launch(server);
    }
    let with = |file: &str, args: &str| {
        let mut command = net.command(args);
        command.env("LANTERN_KEY_PASSPHRASE_FILE", file);
        command
    };
    fs::write(net.path("next"), "next\n").unwrap();
    let change = format!("validator encrypt-key {KEY} --passphrase-file next");
    net.run(&change).fails("this key is encrypted");
    Outcome::of(&mut with("key-passphrase", &change)).ok();

    let start = "validator --config localnet/validators/0/validator.toml";
    Outcome::of(&mut with("key-passphrase", start)).fails("is wrong");
    let mut validator = Process::spawn(with("/dev/stdin", start).stdin(Stdio::piped()));
    validator.stdin.take().unwrap().write_all(b"next").unwrap();
    net.run(&format!("pay {} 5", net.address("bob"))).ok();

    let describe = "genesis describe --network-name new --name Acme --endpoint acme.example:7400";
    Outcome::of(&mut with("next", describe)).ok();
    net.run(describe).fails("this key is encrypted");
}

/// Bug O17.
#[test]
fn the_guides_blocks_never_replace_a_passphrase() {
    let net = Net::prepare(AS_LOCALNET);
    let [.., encrypt, change] = examples();
    run(&net, encrypt);
    run(&net, &encrypt.replace("validators/0", "validators/1"));
    let about = fs::metadata(net.path("key-passphrase")).unwrap();
    assert_eq!(about.mode() & 0o077, 0);

    // This opens the first key.
    run(&net, change);
    let next = fs::read(net.path("next-passphrase")).unwrap();
    run(&net, &format!("set +e\n{change}\ntrue"));
    assert_eq!(fs::read(net.path("next-passphrase")).unwrap(), next);
}

/// Bug Y9.
#[test]
fn a_passphrase_is_its_words_however_its_file_was_saved() {
    let net = Net::prepare(AS_LOCALNET);
    let marked = "\u{feff}some words\r\n";
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(net.path("marked"), marked).unwrap();
    fs::write(net.path("wide"), wide).unwrap();
    fs::write(net.path("plain"), "some words").unwrap();
    for (old, new) in [
        ("plain", "marked"),
        ("plain", "wide"),
        ("marked", "plain"),
        ("wide", "plain"),
    ] {
        let mut change = net.command(&format!(
            "validator encrypt-key localnet/validators/0/validator.key --passphrase-file {new}"
        ));
        Outcome::of(change.env("LANTERN_KEY_PASSPHRASE_FILE", old)).ok();
    }
}

/// Bug O4.
#[test]
fn a_decrypted_key_is_the_file_that_it_was_before() {
    let folder = tempfile::TempDir::new().unwrap();
    let key = folder.path().join("key");
    lantern_net::KeyFile::generate(false).create(&key).unwrap();
    fs::write(folder.path().join("words"), "open sesame").unwrap();
    let run = |command: &str| {
        let mut lantern = std::process::Command::new(env!("CARGO_BIN_EXE_lantern"));
        lantern.args(command.split(' ')).current_dir(&folder);
        Outcome::of(lantern.env("LANTERN_KEY_PASSPHRASE_FILE", "words")).ok();
        fs::read(&key).unwrap()
    };
    let plain = fs::read(&key).unwrap();
    assert_ne!(
        run("validator encrypt-key key --passphrase-file words"),
        plain
    );
    assert_eq!(run("validator decrypt-key key"), plain);
}

/// Bugs O2 and Y10.
#[test]
fn no_command_quotes_a_secret_from_a_file_in_the_wrong_place() {
    const SECRET: &str = "918273645546372819";
    let net = Net::prepare(AS_LOCALNET);
    let settings = fs::read_to_string(net.path("localnet/validators/0/validator.toml")).unwrap();
    let url = format!("postgres://me:{SECRET}@127.0.0.1/db");
    let files = [
        format!("seed = \"{SECRET}\"\ntest = true\n"),
        format!("{SECRET}\n"),
        format!("\"{SECRET}\"\n"),
        format!("a{SECRET}=\n"),
        format!("{{\"secret\": {{\"test_phrase\": \"{SECRET}\"}}}}"),
        format!("listen = \"{SECRET}\"\n"),
        format!("archive = \"{SECRET}\"\n"),
        format!("api_key = {SECRET}\n"),
        format!("anchor = {url}\n{settings}"),
        format!("ancor = \"{url}\"\n{settings}"),
        format!("anchor = \"none\"\nanchor = \"{url}\"\n{settings}"),
    ];
    let configured = [
        "validator",
        "init",
        "recover",
        "trust",
        "anchor status",
        "roster revoke",
        "gateway",
        "merchant",
    ];
    let others = [
        "verify",
        "deliver",
        "shorten",
        "finish",
        "sign",
        "balances",
        "payout --dry-run",
    ];
    let configured = configured.map(|command| format!("{command} --config"));
    for file in files {
        fs::write(net.path("misplaced"), &file).unwrap();
        for command in configured.iter().map(String::as_str).chain(others) {
            let done = net
                .command(&format!("{command} misplaced"))
                .output()
                .unwrap();
            let said = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
            assert!(
                !done.status.success() && said.contains("misplaced") && !said.contains(SECRET),
                "{command}, on {file:?}: {said}"
            );
        }
    }
    net.run("validator --config misplaced")
        .fails("line 2: duplicate key");
}
