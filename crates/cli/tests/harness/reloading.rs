//! Sending SIGHUP, and waiting for what comes of it.

use super::{Net, Server, eventually};
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, path::Path};

/// Returns the line in which the process said how its reload went.
pub fn hang_up(pid: u32, log: &Path) -> String {
    let outcomes = || -> Vec<String> {
        let text = fs::read_to_string(log).unwrap();
        let is_outcome = |line: &&str| line.contains("reloaded ") || line.contains("cannot reload");
        text.lines().filter(is_outcome).map(Into::into).collect()
    };
    let before = outcomes().len();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::HUP).unwrap();
    eventually("it has answered SIGHUP", || outcomes().len() > before);
    outcomes().remove(before)
}

impl Net {
    pub fn reload(&self, server: Server) -> String {
        hang_up(self.pid(server), &self.path(&format!("{server:?}.log")))
    }
}
