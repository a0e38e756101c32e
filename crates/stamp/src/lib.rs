//! Stamps a binary with the commit that it is built from.
//!
//! This is a macro, and not a build script, so that a new commit rebuilds only the binary whose `main` uses it. A build
//! script would also rebuild every test of that package.

use proc_macro::TokenStream;
use std::{path::Path, process::Command};

/// The files that go into a binary. A change to any other, such as a document, leaves the build that of its commit.
const SOURCES: [&str; 4] = ["crates", "deploy", "Cargo.toml", "Cargo.lock"];

/// The commit's hash as a `&str`, followed by `.modified` if the sources differ from it.
///
/// The variable `LANTERN_COMMIT` takes its place, if that is set at build time. With neither that nor a git repository,
/// the string is empty.
#[proc_macro]
pub fn commit(_: TokenStream) -> TokenStream {
    let commit = from_git().unwrap_or_default();

    // Cargo rebuilds whatever includes a file that has changed, and git writes one of these whenever HEAD moves.
    let includes: String = ["HEAD", "logs/HEAD"]
        .into_iter()
        .filter_map(|name| git(&["rev-parse", "--git-path", name]))
        .filter_map(|path| Some(workspace()?.join(path)))
        .filter(|path| path.is_file())
        .map(|path| format!("const _: &[u8] = include_bytes!({path:?});"))
        .collect();

    format!("{{ {includes} option_env!(\"LANTERN_COMMIT\").unwrap_or({commit:?}) }}")
        .parse()
        .expect("this is an expression")
}

fn from_git() -> Option<String> {
    let hash = git(&["rev-parse", "HEAD"])?;
    let changes = git(&[&["status", "--porcelain", "--"], &SOURCES[..]].concat())?;
    let suffix = if changes.is_empty() { "" } else { ".modified" };
    Some(hash + suffix)
}

/// The root of the workspace, if it is also that of a repository. Sources that were unpacked inside some other
/// repository must not take its commit.
fn workspace() -> Option<std::path::PathBuf> {
    let package = std::env::var_os("CARGO_MANIFEST_DIR")?;
    let root = Path::new(&package).ancestors().nth(2)?;
    root.join(".git").exists().then(|| root.to_owned())
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git")
        .current_dir(workspace()?)
        .arg("--no-optional-locks")
        .args(arguments)
        .output()
        .ok()?;

    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}
