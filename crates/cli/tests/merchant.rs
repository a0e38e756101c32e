//! `lantern merchant`, as a real process.

#[path = "merchant/defaults.rs"]
mod defaults;
mod harness;
#[path = "merchant/losses.rs"]
mod losses;
#[path = "merchant/operating.rs"]
mod operating;
#[path = "merchant/package.rs"]
mod package;

use harness::{Net, PATIENCE, Process, eventually};
use lantern_merchant::Config;
use serde_json::Value;
use std::{
    fs,
    io::{self, Write as _},
    net::{SocketAddr, TcpStream},
    process::{Command, Stdio},
};

#[test]
fn init_opens_the_books_with_what_the_account_was_already_credited() {
    let mut net = Net::start("");
    let opening_balance = |net: &Net, file| Config::load(&net.path(file)).unwrap().opening_balance;
    let init = "merchant init --name Shop --wallet localnet/wallets/bob";

    // Bob opened with 1000.00. What he has spent since was credited all the same.
    net.run(&format!("pay {} 1.00", net.address("bob"))).ok();
    net.run(&format!(
        "pay {} 5.00 --wallet localnet/wallets/bob",
        net.address("alice")
    ))
    .ok();
    net.run(init).ok();
    assert_eq!(opening_balance(&net, "merchant.toml"), 100_100);

    net.kill_all();
    net.run(&format!("{init} --config guess.toml --timeout 1"))
        .fails("--opening-balance");
    assert!(!net.path("guess.toml").exists());
    net.run(&format!("{init} --config offline.toml --opening-balance 7"))
        .ok();
    assert_eq!(opening_balance(&net, "offline.toml"), 7);
}

/// Without one, a restore of the database would forget invoices.
#[test]
fn a_service_without_the_key_never_runs_without_a_send_log() {
    let net = Net::prepare("");
    let account = net.address("bob");
    for (file, database) in [("a.toml", "a.db"), ("b.toml", "postgres://127.0.0.1:1/b")] {
        let options = format!("--config {file} --database {database} --opening-balance 0");
        net.run(&format!(
            "merchant init --name Shop --account {account} {options}"
        ))
        .ok();
        assert!(Config::load(&net.path(file)).unwrap().send_logs.is_some());
    }

    // As an earlier version wrote them.
    let settings = fs::read_to_string(net.path("b.toml")).unwrap();
    fs::write(net.path("b.toml"), settings.replace("send_logs", "#")).unwrap();
    net.run("merchant --config b.toml").fails("set `send_logs`");
}

#[test]
fn on_a_real_network_a_service_with_a_key_names_a_table_elsewhere_or_declines() {
    let net = Net::prepare("");
    let genesis = net.path("localnet/network/genesis.json");
    let mut real: Value = serde_json::from_slice(&fs::read(&genesis).unwrap()).unwrap();
    real["test"] = false.into();
    real["parameters"]["reserve"] = "10".into();
    fs::write(genesis, real.to_string()).unwrap();

    let init = "merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0 --public-url https://shop.example";
    net.run(init).fails("--send-log-table");
    net.run(&format!("{init} --send-log-table log.db"))
        .fails("postgres://");
    net.run(&format!(
        "{init} --send-log-table postgres://localhost:1/log"
    ))
    .fails("on this machine");
    assert!(!net.path("merchant.toml").exists());
    net.run(&format!("{init} --send-log-table none")).ok();
}

/// `scripts/test-postgres` names a server.
#[test]
fn one_command_moves_the_send_log_to_a_table() {
    let Ok(server) = std::env::var("LANTERN_TEST_TABLE") else {
        return;
    };
    let net = Net::prepare("");
    let listen = harness::reserve_address();
    let init = "merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0";
    net.run(&format!("{init} --listen {listen} --send-log-table none"))
        .ok();
    let config = Config::load(&net.path("merchant.toml")).unwrap();
    let serve = || {
        let service = Process::spawn(net.command("merchant").env("RUNTIME_DIRECTORY", "."));
        eventually("it serves", || {
            open_invoice(&config).is_ok_and(|invoice| invoice["id"].is_string())
        });
        service
    };

    let service = serve();
    let invoice = open_invoice(&config).unwrap();
    let command = format!("merchant send-log {server}/postgres");
    net.run(&command).fails("stop this instance");
    drop(service);
    assert_eq!(net.run(&command).ok()["send_log"], "moved");
    assert_eq!(net.run("merchant send-log").ok()["send_log"], "unchanged");
    net.run(&format!(
        "{init} --config second.toml --send-log-table {server}/postgres"
    ))
    .fails("already");

    // The machine is lost, but for its settings and its key.
    fs::remove_dir_all(net.path(&format!(
        "localnet/wallets/bob/send-logs-{}",
        net.network().id()
    )))
    .unwrap();
    for suffix in ["", "-wal", "-shm"] {
        fs::remove_file(net.path(&format!("merchant.db{suffix}"))).ok();
    }
    let _service = serve();
    let page = format!(
        "GET /pay/{} HTTP/1.0\r\n\r\n",
        invoice["id"].as_str().unwrap()
    );
    let page = io::read_to_string(send(listen, &page).unwrap()).unwrap();
    assert!(page.starts_with("HTTP/1.0 200"), "{page}");
}

/// The settings are a pipe here, which takes a write and refuses to sync it.
#[test]
fn a_key_is_shown_only_once_it_would_survive_a_power_cut() {
    let net = Net::prepare("");
    net.run("merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0")
        .ok();
    net.run("merchant key till --scopes invoices").ok();
    assert_eq!(
        Config::load(&net.path("merchant.toml")).unwrap().keys.len(),
        1
    );

    let (settings, pipe) = (
        fs::read(net.path("merchant.toml")).unwrap(),
        net.path("pipe.toml"),
    );
    assert!(
        Command::new("mkfifo")
            .arg(&pipe)
            .status()
            .unwrap()
            .success()
    );
    std::thread::spawn(move || fs::write(&pipe, settings).and_then(|()| fs::read(&pipe)));
    net.run("merchant key other --scopes read --config pipe.toml")
        .fails("pipe.toml");
}

/// M14.
#[cfg(target_os = "linux")]
#[test]
fn init_syncs_its_secrets_and_then_their_folder() {
    let net = Net::prepare("");
    fs::create_dir(net.path("shop")).unwrap();
    fs::write(net.path("syncs-are-listed"), "").unwrap();
    let mut init = net.command(&format!(
        "merchant init --name Shop --account {} --opening-balance 0 --config shop/merchant.toml",
        net.address("bob")
    ));
    harness::Outcome::of(init.env("LD_PRELOAD", net.faults())).ok();

    let folder = net.path("shop").canonicalize().unwrap();
    let synced = fs::read_to_string(net.path("syncs-are-listed")).unwrap();
    let both = format!("{0}/merchant.toml\n{0}\n", folder.display());
    assert!(synced.contains(&both), "{synced}");
}

/// The most files that the service may open, and more connections than that.
const FILES: usize = 600;
const CROWD: usize = 700;

/// Opens a connection, and sends `text` on it.
fn send(address: SocketAddr, text: &str) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect_timeout(&address, PATIENCE)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.write_all(text.as_bytes())?;
    Ok(socket)
}

fn open_invoice(config: &Config) -> io::Result<Value> {
    let body = r#"{"amount": "5"}"#;
    let request = format!(
        "POST /v1/invoices HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        config.api_key,
        body.len()
    );
    let answer = io::read_to_string(send(config.listen, &request)?)?;
    Ok(serde_json::from_str(
        answer.split_once("\r\n\r\n").unwrap_or_default().1,
    )?)
}

#[test]
fn strangers_who_hold_connections_shut_out_neither_the_shop_nor_a_payer() {
    let net = Net::prepare("");
    let listen = harness::reserve_address();
    let account = net.address("bob");
    net.run(&format!(
        "merchant init --name Shop --account {account} --opening-balance 0 --listen {listen}"
    ))
    .ok();
    let config = Config::load(&net.path("merchant.toml")).unwrap();

    let script = format!("ulimit -n {FILES} && exec \"$0\" merchant");
    let mut command = Command::new("sh");
    command
        .args(["-c", &script, env!("CARGO_BIN_EXE_lantern")])
        .env("RUNTIME_DIRECTORY", ".")
        .current_dir(net.path(""));
    let _service = Process::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()));
    eventually("the service answers", || open_invoice(&config).is_ok());
    let page = format!(
        "/pay/{}",
        open_invoice(&config).unwrap()["id"].as_str().unwrap()
    );

    // No deadline ends a checkout page's stream, so only eviction can make room among those.
    let silence = String::new();
    let stream = format!("GET {page}/events HTTP/1.1\r\nHost: shop\r\n\r\n");
    for opening in [silence, stream] {
        let _crowd: Vec<_> = (0..CROWD)
            .map(|_| send(listen, &opening).unwrap())
            .collect();

        assert_eq!(
            open_invoice(&config).expect("the shop is answered")["status"],
            "open"
        );
        let payer =
            send(listen, &format!("GET {page} HTTP/1.0\r\n\r\n")).and_then(io::read_to_string);
        assert!(
            payer
                .expect("the payer is answered")
                .contains("Waiting for your payment")
        );
    }
}
