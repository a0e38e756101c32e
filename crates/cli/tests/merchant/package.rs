//! `lantern merchant send-log` in the package's layout. It takes root, and the server that `scripts/test-postgres` names.

use crate::{
    harness::{Net, Outcome, Process, eventually, reserve_address},
    open_invoice, send,
};
use lantern_merchant::Config;
use std::{fs, io, process::Command};

const AS_USER: &str = "setpriv --reuid=65534 --regid=65534 --clear-groups";

/// Z1050, and Z1051 where `/run` can be replaced in a namespace.
#[test]
fn the_services_user_moves_the_log_to_a_table_from_a_shell() {
    let server = std::env::var("LANTERN_TEST_TABLE").ok();
    let Some(server) = server.filter(|_| rustix::process::geteuid().is_root()) else {
        return;
    };
    let (net, listen) = (Net::prepare(""), reserve_address());
    let shell = |line: &str| {
        let mut command = Command::new("sh");
        command
            .current_dir(net.path("."))
            .env_remove("RUNTIME_DIRECTORY")
            .args(["-c", line]);
        command
    };
    let succeeds = |line: &str| shell(line).status().unwrap().success();
    let init = "merchant init --name Shop --wallet localnet/wallets/bob --opening-balance 0";
    net.run(&format!(
        "{init} --listen {listen} --database var/merchant.db"
    ))
    .ok();
    let program = env!("CARGO_BIN_EXE_lantern");
    assert!(succeeds(&format!(
        "cp '{program}' . && mkdir -p var run/lantern-merchant && chmod 755 . && \
         chown -R 65534:65534 var run localnet merchant.toml"
    )));

    let own_run = "unshare --mount sh -c 'mount -n --bind run /run && exec \"$@\"' sh";
    let (machine, unit) = if succeeds(&format!("{own_run} true")) {
        (own_run, "env RUNTIME_DIRECTORY=/run/lantern-merchant")
    } else {
        ("env RUNTIME_DIRECTORY=run", "")
    };
    let config = Config::load(&net.path("merchant.toml")).unwrap();
    let serve = || {
        let service = Process::spawn(&mut shell(&format!(
            "exec {machine} {unit} {AS_USER} ./lantern merchant"
        )));
        eventually("it serves", || {
            open_invoice(&config).is_ok_and(|it| it["id"].is_string())
        });
        service
    };
    drop(serve());

    let move_log = |user| {
        Outcome::of(&mut shell(&format!(
            "{machine} {user} ./lantern --json merchant send-log {server}/postgres"
        )))
    };
    move_log("").fails("as the service's user");
    assert_eq!(move_log(AS_USER).ok()["send_log"], "moved");
    assert!(
        fs::read_to_string(net.path("merchant.toml"))
            .unwrap()
            .contains(&server)
    );

    let _service = serve();
    let unknown = format!(
        "GET /v1/invoices/{} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
        "1".repeat(32),
        config.api_key
    );
    let answer = io::read_to_string(send(listen, &unknown).unwrap()).unwrap();
    assert!(answer.contains("not_found"), "{answer}");
}
