//! A network that lives wholly on this machine, and leaves only its logs behind.

use super::{Files, Host, Shape, Spec};
use crate::wallets::Opening;
use anyhow::{Context, Result};
use lantern_net::reserve_ports;
use std::{
    fs,
    path::{Path, PathBuf, absolute},
};

pub const HOST: &str = "127.0.0.1";

/// Where the nodes that the lab plays are. It is not [`HOST`], so none of them is started as a process.
pub const PLAYED: &str = "127.0.0.2";

impl Shape {
    /// This shape, on free ports of this machine.
    pub fn here(self, gateways: u16, seed: u64) -> Result<Spec> {
        let port = reserve_ports(2 * self.validators + 3 * gateways)?;
        self.here_from(port, gateways, seed)
    }

    /// This shape on this machine, for checking a plan. It is never started, so its ports need not be free.
    pub fn on_paper(self, gateways: u16) -> Result<Spec> {
        self.here_from(10_000, gateways, 0)
    }

    fn here_from(self, port: u16, gateways: u16, seed: u64) -> Result<Spec> {
        self.on(
            vec![HOST.into()],
            vec![HOST.into(); gateways.into()],
            port,
            seed,
        )
    }
}

/// A folder that is deleted when this is dropped.
pub struct Scratch {
    path: PathBuf,
    /// Validators' witnesses go with it. They are in memory, as when it ships, so that no run measures a write to disk for them.
    witnesses: PathBuf,
}

impl Scratch {
    pub fn create(parent: &Path) -> Result<Self> {
        let path = parent.join(format!("scratch-{}", std::process::id()));
        fs::create_dir_all(&path).with_context(|| format!("creating {}", path.display()))?;
        let mut witnesses = format!("/dev/shm/lantern-lab-{:016x}", rand::random::<u64>()).into();
        if fs::create_dir(&witnesses).is_err() {
            witnesses = absolute(path.join("witnesses"))?;
            fs::create_dir_all(&witnesses)?;
        }
        Ok(Self { path, witnesses })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes the nodes' files here. The opening state is here too, unless there is a `cache`.
    pub fn found(&self, spec: &Spec, cache: Option<&Path>) -> Result<(Files, Opening)> {
        let mut files = Files::create(&self.path.join("nodes"), spec.clone(), HOST.into())?;
        files.witnesses = Some(self.witnesses.clone());
        let opening = files.found(cache.unwrap_or(&self.path))?;
        Ok((files, opening))
    }

    /// Starts a new network, with its logs under `out`, and waits until it is ready.
    pub async fn start(&self, spec: &Spec, out: &Path) -> Result<Host> {
        let (files, _) = self.found(spec, None)?;
        let mut host = Host::start(files, &out.join("logs"))?;
        host.files.clone().ready(|| host.check()).await?;
        Ok(host)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        for folder in [&self.witnesses, &self.path] {
            if let Err(error) = fs::remove_dir_all(folder) {
                eprintln!("{} was not deleted: {error}", folder.display());
            }
        }
    }
}
