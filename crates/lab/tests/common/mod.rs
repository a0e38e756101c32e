//! Runs the lab as its users do.

use serde_json::Value;
use std::{
    fs::read_dir,
    path::Path,
    process::Command,
    sync::{Mutex, MutexGuard, Once},
    time::SystemTime,
};

const LAB: &str = env!("CARGO_BIN_EXE_lantern-lab");

/// Keeps one network at a time on the machine, which may have only two cores.
pub fn alone() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE
        .lock()
        .unwrap_or_else(|poisoned| poisoned.into_inner())
}

/// The lab needs `lantern` beside it. `cargo test --workspace` builds that, but `-p lantern-lab` does not, and
/// would test whichever old one it found.
fn build_lantern() {
    let sources = read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap();
    let sources = sources.map(|entry| last_change(&entry.unwrap().path().join("src")));
    if last_change(&Path::new(LAB).with_file_name("lantern")) < sources.max().flatten() {
        let mut build = Command::new(env!("CARGO"));
        build.args(["build", "--quiet", "--workspace", "--bin", "lantern"]);
        build.args((!cfg!(debug_assertions)).then_some("--release"));
        assert!(build.status().unwrap().success());
    }
}

/// When the file at `path`, or any below it, was last written.
fn last_change(path: &Path) -> Option<SystemTime> {
    match read_dir(path) {
        Ok(entries) => entries
            .filter_map(|entry| last_change(&entry.ok()?.path()))
            .max(),
        Err(_) => path.metadata().ok()?.modified().ok(),
    }
}

/// The lab, run in `folder` with the words of `line`.
pub fn lab(folder: &Path, line: &str) -> Command {
    static BUILT: Once = Once::new();
    BUILT.call_once(build_lantern);
    let mut command = Command::new(LAB);
    command
        .current_dir(folder)
        .args(line.split_whitespace())
        .arg("--json");
    command
}

/// Runs the lab to its end, which must be a success, and returns its last line.
pub fn succeed(folder: &Path, line: &str) -> Value {
    let output = lab(folder, line).output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{line}\n{}\n{stdout}",
        String::from_utf8_lossy(&output.stderr)
    );
    stdout
        .lines()
        .last()
        .map_or(Value::Null, |line| serde_json::from_str(line).unwrap())
}

/// Checks that every promise held, and that all of `offered` payments were confirmed.
pub fn assert_clean(result: &Value, offered: u64) {
    assert_eq!(result["violations"], serde_json::json!([]));
    assert_eq!(
        (result["offered"].as_u64(), result["confirmed"].as_u64()),
        (Some(offered), Some(offered))
    );
}
