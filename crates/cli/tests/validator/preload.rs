//! Running a validator under `faults.c`.

use crate::cluster::Cluster;
use lantern_protocol::ValidatorId;
use std::{path::PathBuf, process::Command};

/// Builds `faults.c` in validator `id`'s folder.
pub fn library(cluster: &Cluster, id: ValidatorId) -> PathBuf {
    let library = cluster.path(id, "faults.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/validator/faults.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]);
    assert!(compiler.arg(&library).status().unwrap().success());
    library
}

pub fn start_with_faults(cluster: &mut Cluster, id: ValidatorId) {
    let library = library(cluster, id);
    cluster.kill(&[id]);
    cluster.start(id, &format!("export LD_PRELOAD={}", library.display()));
}
