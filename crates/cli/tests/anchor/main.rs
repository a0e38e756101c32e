//! Real validator processes with anchors, in PostgreSQL servers that each test starts for itself.

#[allow(dead_code, reason = "the other tests of validators use the rest")]
#[path = "../validator/cluster.rs"]
mod cluster;
#[cfg(target_os = "linux")]
#[path = "../validator/preload.rs"]
mod preload;
#[allow(dead_code, reason = "likewise")]
#[path = "../validator/wire.rs"]
mod wire;

mod faults;
#[path = "../harness/mod.rs"]
mod harness;
mod lives;
mod operating;
mod postgres;
mod switchover;
mod words;

use cluster::{Cluster, eventually};
use lantern_protocol::ValidatorId;
use postgres::Postgres;
use std::process::Command;

/// A running network whose validators were founded with their anchors at `url`.
async fn anchored_at(url: &str) -> Cluster {
    Cluster::with(u64::MAX, |config| config.anchor = Some(url.into())).await
}

async fn anchored() -> (Cluster, Postgres) {
    let postgres = Postgres::new();
    (anchored_at(&postgres.url()).await, postgres)
}

impl Cluster {
    fn name_anchor(&self, id: ValidatorId, url: Option<&str>) {
        let path = self.path(id, "validator.toml");
        let mut config: lantern_node::Config = lantern_net::read_toml(&path).unwrap();
        config.anchor = url.map(Into::into);
        config.save(&path).unwrap();
    }

    #[track_caller]
    fn succeeds(&self, id: ValidatorId, command: &str, saying: &str) {
        let output = self.lantern(id, command);
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(
            output.status.success() && said.contains(saying),
            "{output:?}"
        );
    }

    #[track_caller]
    fn refuses(&self, id: ValidatorId, command: &str, saying: &str) {
        let output = self.lantern(id, command);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(saying),
            "{output:?}"
        );
    }

    async fn refuses_to_start(&mut self, id: ValidatorId, saying: &str) {
        std::fs::remove_file(self.path(id, "log")).ok();
        self.start(id, "");
        let status = eventually("a refusal", async || self.exit(id)).await;
        self.kill(&[id]);
        assert!(
            !status.success() && self.log(id).contains(saying),
            "{}",
            self.log(id)
        );
    }

    async fn logs(&self, id: ValidatorId, line: &str) {
        eventually(line, async || self.log(id).contains(line).then_some(())).await;
    }

    async fn is_unready_for(&self, id: ValidatorId, reason: &str) {
        eventually(reason, async || {
            let said = self.get_with(id, "/ready", 503).await?;
            String::from_utf8_lossy(&said)
                .contains(reason)
                .then_some(())
        })
        .await
    }

    async fn votes(&self, id: ValidatorId) {
        eventually("voting", async || self.get(id, "/ready").await).await;
    }

    /// Copies a file or a folder, in place of whatever is there.
    fn copy(&self, from: (ValidatorId, &str), to: (ValidatorId, &str)) {
        let [from, to] = [from, to].map(|(id, name)| self.path(id, name));
        std::fs::remove_dir_all(&to).ok();
        let copy = Command::new("cp").arg("-RpT").args([from, to]).status();
        assert!(copy.unwrap().success());
    }
}
