//! Settings that are left out, or are not what they seem, in every program.

use crate::harness::{Net, Outcome, Process, eventually, reserve_address};
use lantern_client::{Client, Error};
use serde_json::Value;
use std::{
    fs,
    io::{Read as _, Write as _},
    net::{SocketAddr, TcpStream},
    path::PathBuf,
};

fn real() -> Net {
    let net = Net::prepare("");
    let genesis = net.path("localnet/network/genesis.json");
    let mut real: Value = serde_json::from_slice(&fs::read(&genesis).unwrap()).unwrap();
    real["test"] = false.into();
    real["parameters"]["reserve"] = "10".into();
    fs::write(genesis, real.to_string()).unwrap();
    net
}

fn files(net: &Net) -> Vec<PathBuf> {
    let entries = fs::read_dir(net.path("")).unwrap();
    let mut files = Vec::from_iter(entries.map(|it| it.unwrap().path()));
    files.sort();
    files
}

/// Bugs Z3302, Z3303, Z3306 and Z3312.
#[test]
fn on_a_real_network_a_shop_chooses_its_send_log_its_url_and_its_limit() {
    let net = real();
    let init = "merchant init --name Shop --opening-balance 0";
    let keyless = format!("{init} --account {}", net.address("bob"));
    let (log, url) = ("--send-log-table none", "--public-url https://shop.example");
    net.run(&format!("{keyless} {url}"))
        .fails("--send-log-table");
    net.run(&format!("{keyless} {log}")).fails("--public-url");
    net.run(&format!("{keyless} {log} --public-url http://shop.example"))
        .fails("--public-url");
    assert!(!net.path("merchant.toml").exists());
    net.run(&format!(
        "{keyless} {log} --public-url http://localhost:7370 --config keyless.toml"
    ))
    .ok();

    let listen = reserve_address();
    net.run(&format!(
        "{init} {log} {url} --wallet localnet/wallets/bob --listen {listen}"
    ))
    .ok();
    let settings = fs::read_to_string(net.path("merchant.toml")).unwrap();
    let before = files(&net);
    for (line, stand_in, named) in [
        ("send_log_table = \"none\"", "", "send_log_table = "),
        ("per_day = \"0\"", "per_payout = \"5\"", "per_day = "),
        (
            "https://shop.example",
            "http://127.0.0.1:7370",
            "public_url = ",
        ),
    ] {
        assert!(settings.contains(line), "{line}");
        fs::write(net.path("merchant.toml"), settings.replace(line, stand_in)).unwrap();
        net.run("merchant").fails(named);
        assert_eq!(files(&net), before);
    }
}

/// Bugs Z3104, Z3110 and Z4023.
#[test]
fn what_was_not_meant_as_a_path_makes_no_file_and_is_not_quoted() {
    let net = Net::prepare("");
    let init = "merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0";
    net.run(init).ok();
    let shop = fs::read_to_string(net.path("merchant.toml")).unwrap();
    fs::write(net.path("odd.toml"), "").unwrap();
    let before = files(&net);

    for slip in [
        "host=db user=me password=hidden dbname=shop",
        "postgresql+psycopg2://me:hidden@db/shop",
        "POSTGRES://me:hidden@db/shop",
        " postgres://me:hidden@db/shop",
        "me:hidden@db/shop",
        "~/hidden",
        "$HOME/hidden",
        "{{ hidden }}",
    ] {
        let refuses = |outcome: Outcome, name: &str| {
            let error = outcome.fails(name).to_string();
            assert!(!error.contains("hidden"), "{error}");
            assert_eq!(files(&net), before);
        };
        for (command, name) in [
            (
                &*format!("{init} --config new.toml --database"),
                "`database`",
            ),
            ("indexer --data", "`--data`"),
            ("localnet --prepare --dir", "`--dir`"),
        ] {
            refuses(Outcome::of(net.command(command).arg(slip)), name);
        }
        for (program, rest, names) in [
            (
                "merchant",
                &*shop,
                &["database", "wallet", "send_logs", "witnesses"][..],
            ),
            ("init", "", &["network", "key", "store", "witness"]),
            ("gateway", "", &["network", "key", "evidence"]),
        ] {
            for name in names {
                let others = rest.replace(&format!("\n{name} ="), "\n#");
                fs::write(net.path("odd.toml"), format!("{name} = {slip:?}\n{others}")).unwrap();
                refuses(
                    net.run(&format!("{program} --config odd.toml")),
                    &format!("`{name}`"),
                );
            }
        }
    }
    net.run(&format!("{init} --config new.toml --database localnet"))
        .fails("it is a folder");
    for word in ["None", "CHANGEME", "DATABASE_URL", "db.example.com"] {
        fs::write(net.path("odd.toml"), shop.replace("merchant.db", word)).unwrap();
        net.run("merchant --config odd.toml").fails("no such file");
        assert_eq!(files(&net), before);
    }
}

/// Bug Z3304.
#[test]
fn a_token_goes_over_plain_http_only_to_loopback() {
    let network = Net::prepare("").network().clone();
    let named = |url: &str| Client::new(network.clone(), &[url])?.with_token(url, "secret");
    for host in [
        "gateway.example",
        "10.0.0.1:80",
        "127.0.0.1.example",
        "localhost@a.example",
    ] {
        assert!(
            matches!(named(&format!("HTTP://{host}")), Err(Error::Token(..))),
            "{host}"
        );
    }
    for url in [
        "https://a.example",
        "http://localhost:1",
        "http://127.8.0.1",
        "http://[::1]:1",
    ] {
        assert!(named(url).is_ok(), "{url}");
    }
}

fn head_of(server: SocketAddr, path: &str) -> Option<String> {
    let (mut socket, mut answer) = (TcpStream::connect(server).ok()?, Vec::new());
    write!(
        socket,
        "GET {path} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n"
    )
    .ok()?;
    socket.read_to_end(&mut answer).ok()?;
    let answer = String::from_utf8_lossy(&answer);
    Some(answer.split_once("\r\n\r\n")?.0.to_lowercase())
}

/// Bugs Z3111, Z3305, Z3313 and Z3109.
#[test]
fn a_network_with_its_defaults_lets_nothing_be_cached_keeps_evidence_and_calls_test_money_so() {
    let net = Net::start("");
    let [history, admin] = [reserve_address(), reserve_address()];
    let _indexer =
        Process::spawn(&mut net.command(&format!("indexer --listen {history} --admin {admin}")));
    let gateway =
        lantern_gateway::Config::load(&net.path("localnet/gateways/0/gateway.toml")).unwrap();
    let validator =
        lantern_node::Config::load(&net.path("localnet/validators/0/validator.toml")).unwrap();
    let account = format!("/v1/accounts/{}", net.address("bob"));
    for server in [gateway.listen, validator.admin, history, admin] {
        for path in ["/ready", "/metrics", "/v1/status", &account, "/nowhere"] {
            eventually("an answer", || head_of(server, path).is_some());
            let head = head_of(server, path).unwrap();
            assert!(head.contains("cache-control: no-store"), "{path}: {head}");
        }
    }
    assert!(gateway.evidence.is_some_and(|folder| folder.is_dir()));

    // Nothing listens at that proxy.
    let proxy = format!("http://{}", reserve_address());
    Outcome::of(net.command("status").env("http_proxy", proxy)).ok();

    net.run(&format!(
        "pay {} 1.00 --receipt paid.json",
        net.address("bob")
    ))
    .ok();
    let verdict = net.run("verify paid.json").ok();
    assert_eq!(verdict["test"], true);
    assert_eq!(verdict["network"], net.network().id().to_string());
    let said = net.command("verify paid.json").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("not real money"));
}
