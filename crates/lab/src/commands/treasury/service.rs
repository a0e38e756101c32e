//! The service's instances and its database, and the faults that befall them.

use super::{Args, Fault};
use crate::testnet::{HOST, Process, lantern};
use anyhow::{Result, ensure};
use lantern_client::{KeyFile, Phrase};
use lantern_merchant::{Config, Endpoint, Merchant};
use lantern_net::NetworkFolder;
use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
};
use tokio::{net::TcpListener, process::Command};

/// SQLite's files. The third, `-shm`, is rebuilt from these.
const SQLITE_FILES: [&str; 2] = ["merchant.db", "merchant.db-wal"];

/// A restore into a database that is in use can lose a deadlock, and is then undone whole.
const RESTORE_ATTEMPTS: usize = 20;

pub struct Service {
    root: PathBuf,
    logs: PathBuf,
    postgres: Option<String>,
    configs: Vec<Config>,
    processes: Vec<Option<Process>>,
}

impl Service {
    /// Starts the instances, each with its own copy of a new hot wallet. Also gives the socket that webhooks go to.
    pub async fn start(
        args: &Args,
        root: &Path,
        network: &NetworkFolder,
    ) -> Result<(Self, TcpListener)> {
        let hooks = TcpListener::bind((HOST, 0)).await?;
        fs::create_dir(root.join("tapped"))?;
        network.save(&root.join("tapped"))?;

        let phrase = Phrase::generate();
        let anywhere = (Ipv4Addr::LOCALHOST, 0).into();
        let mut shared = Config::new(
            "lab".into(),
            "tapped".into(),
            phrase.key(0)?.address(),
            anywhere,
        );
        shared.webhook = Some(Endpoint::new(format!("http://{}", hooks.local_addr()?)));
        shared.witnesses = Some(".".into());
        shared.database = args.postgres.clone().unwrap_or(shared.database);
        shared.send_log_table = args.table.clone();
        Merchant::begin_send_log(&shared, &network.network).await?;

        let mut service = Self {
            root: root.into(),
            logs: args.out.join("logs"),
            postgres: args.postgres.clone(),
            configs: Vec::new(),
            processes: Vec::new(),
        };

        let first_port = lantern_net::reserve_ports(args.instances.into())?;
        for (index, port) in (first_port..).take(args.instances.into()).enumerate() {
            let name = format!("merchant-{index}");
            KeyFile::create(&root.join(&name), &phrase, 0, None)?;
            let is_twin = index > 0 && args.postgres.is_none();
            let config = Config {
                database: if is_twin {
                    format!("{name}.db")
                } else {
                    shared.database.clone()
                },
                listen: (Ipv4Addr::LOCALHOST, port).into(),
                public_url: format!("http://{}:{port}", Ipv4Addr::LOCALHOST),
                wallet: Some(name.clone().into()),
                instance: Some(name.clone()),
                ..shared.clone()
            };
            fs::write(root.join(format!("{name}.toml")), toml::to_string(&config)?)?;
            service.configs.push(config);
            service.processes.push(Some(service.launch(index)?));
        }
        Ok((service, hooks))
    }

    pub fn configs(&self) -> Vec<Config> {
        self.configs.clone()
    }

    fn launch(&self, index: usize) -> Result<Process> {
        let config = self.root.join(format!("merchant-{index}.toml"));
        let command = [
            lantern()?.into(),
            "merchant".into(),
            "--config".into(),
            config.into(),
        ];
        Process::start(&command, &self.logs.join(format!("merchant-{index}.log")))
    }

    fn pause(&self, paused: bool) -> Result<()> {
        self.processes[0]
            .iter()
            .try_for_each(|process| process.pause(paused))
    }

    /// Without a table, the wallet's folder has the send log, and must not go back.
    async fn copy_wallet(&self, from: &str, to: &str) -> Result<()> {
        if self.configs[0].send_log_table.is_none() {
            return Ok(());
        }
        run(Command::new("cp")
            .args(["-aT", from, to])
            .current_dir(&self.root))
        .await
    }

    pub async fn suffer(&mut self, fault: &Fault) -> Result<()> {
        let backup = |name: &str| self.root.join(format!("{name}.backup"));
        match (fault, &self.postgres) {
            (Fault::Pause, _) => self.pause(true),
            (Fault::Resume, _) => self.pause(false),
            (Fault::Run(command), _) => run(Command::new("sh").args(["-c", command])).await,
            (Fault::Kill, _) => {
                self.processes[0] = None;
                self.processes[0] = Some(self.launch(0)?);
                Ok(())
            }

            (Fault::BackUp, Some(url)) => {
                run(Command::new("pg_dump")
                    .args([url, "--clean", "--file"])
                    .arg(backup("postgres")))
                .await
            }
            // The instances keep running, and nobody tells them.
            (Fault::Restore, Some(url)) => {
                let mut psql = Command::new("psql");
                psql.args([
                    url,
                    "--single-transaction",
                    "--set",
                    "ON_ERROR_STOP=1",
                    "--file",
                ]);
                psql.arg(backup("postgres"));
                for _ in 1..RESTORE_ATTEMPTS {
                    if run(&mut psql).await.is_ok() {
                        return Ok(());
                    }
                }
                run(&mut psql).await
            }

            // The service is paused while its files are copied, so that they are of one moment, as
            // in a snapshot of the disk.
            (Fault::BackUp, None) => {
                self.pause(true)?;
                for name in SQLITE_FILES {
                    fs::copy(self.root.join(name), backup(name))?;
                }
                self.copy_wallet("merchant-0", "wallet.backup").await?;
                self.pause(false)
            }
            (Fault::Restore, None) => {
                self.processes[0] = None;
                fs::remove_file(self.root.join("merchant.db-shm"))?;
                for name in SQLITE_FILES {
                    fs::copy(backup(name), self.root.join(name))?;
                }
                self.copy_wallet("wallet.backup", "merchant-0").await?;
                self.processes[0] = Some(self.launch(0)?);
                Ok(())
            }
        }
    }
}

async fn run(command: &mut Command) -> Result<()> {
    let output = command.output().await?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
