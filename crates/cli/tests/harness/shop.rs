//! A merchant service for Bob's account.

use super::{Net, PATIENCE, Process, eventually, reloading::hang_up, reserve_address};
use lantern_merchant::Config;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs::{self, File},
    io::{self, Write as _},
    net::TcpStream,
    path::PathBuf,
    process::Command,
};

pub struct Shop {
    pub config: Config,
    pub log: PathBuf,
    process: Process,
}

impl Shop {
    /// Starts one with these options of `lantern merchant init`.
    pub fn start(net: &Net, options: &str) -> Self {
        let init = "merchant init --name Shop --wallet localnet/wallets/bob";
        net.run(&format!("{init} --listen {} {options}", reserve_address()))
            .ok();
        Self::serve(net)
    }

    /// Starts one with the settings that are there.
    pub fn serve(net: &Net) -> Self {
        Self::serve_by(net, &mut net.command("merchant"))
    }

    /// The same, with a `command` of the caller's.
    pub fn serve_by(net: &Net, command: &mut Command) -> Self {
        let log = net.path("merchant.log");
        let shop = Self {
            config: Config::load(&net.path("merchant.toml")).unwrap(),
            process: Process::spawn(command.stderr(File::create(&log).unwrap())),
            log,
        };
        eventually("it is ready", || shop.get("/ready").0 == 200);
        shop
    }

    /// Sends `signal`, and waits for its end.
    pub fn stop(mut self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        eventually("it has ended", || {
            self.process.try_wait().unwrap().is_some()
        });
    }

    /// Saves `config`, and has the service read it.
    pub fn reload(&self) -> String {
        let settings = toml::to_string(&self.config).unwrap();
        fs::write(self.log.with_extension("toml"), settings).unwrap();
        hang_up(self.process.id(), &self.log)
    }

    /// The status, which is 0 if there was no answer, and the body.
    pub fn call(&self, key: &str, line: &str, body: &str) -> (u16, String) {
        let exchange = || {
            let mut socket = TcpStream::connect(self.config.listen)?;
            socket.set_read_timeout(Some(PATIENCE))?;
            let request = format!(
                "{line} HTTP/1.0\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\n\
                 Content-Length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(request.as_bytes())?;
            io::read_to_string(socket)
        };
        let answer = exchange().unwrap_or_default();
        let parts = answer.split_once("\r\n\r\n");
        parts.map_or((0, String::new()), |(head, body)| {
            (head[9..12].parse().unwrap(), body.into())
        })
    }

    pub fn get(&self, path: &str) -> (u16, String) {
        self.call(&self.config.api_key, &format!("GET {path}"), "")
    }

    /// Asks until an invoice is opened.
    pub fn invoice(&self) -> Value {
        let mut answer = (0, String::new());
        eventually("it opens an invoice", || {
            answer = self.call(
                &self.config.api_key,
                "POST /v1/invoices",
                r#"{"amount": "5"}"#,
            );
            answer.0 == 200
        });
        serde_json::from_str(&answer.1).unwrap()
    }
}
