//! What we depend on: its licences, our reasons for it, and what the libraries that others embed must do without.

use serde_json::Value;
use spdx::{Expression, Licensee, ParseMode};
use std::{collections::BTreeSet, fs, path::PathBuf, process::Command};

/// The licences that are permissive, and compatible with Apache 2.0.
const PERMISSIVE: [&str; 14] = [
    "0BSD",
    "Apache-2.0",
    "Apache-2.0 WITH LLVM-exception",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MIT-0",
    "NCSA",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
];

/// The folders that have an npm lock file.
const NPM_PROJECTS: [&str; 2] = ["sdk/typescript", "crates/demo/tests"];

/// A third party's crate or npm package.
struct Package {
    name: String,
    licence: String,
    is_direct: bool,
}

fn root() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn cargo(arguments: &str) -> String {
    let mut command = Command::new(env!("CARGO"));
    command.current_dir(root()).args(arguments.split(' '));
    let output = command.arg("--locked").output().unwrap();

    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "cargo {arguments}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

/// Every crate in the lock file, for any platform.
fn crates() -> Vec<Package> {
    let metadata = cargo("metadata --all-features --format-version 1");
    let metadata: Value = serde_json::from_str(&metadata).unwrap();
    let all = metadata["packages"].as_array().unwrap().iter();
    let (ours, theirs): (Vec<_>, Vec<_>) = all.partition(|package| package["source"].is_null());

    let direct: BTreeSet<_> = ours
        .iter()
        .flat_map(|package| package["dependencies"].as_array().unwrap())
        .map(|dependency| text(&dependency["name"]))
        .collect();
    let describe = |package: &Value| Package {
        name: text(&package["name"]),
        licence: text(&package["license"]),
        is_direct: direct.contains(&text(&package["name"])),
    };
    theirs.into_iter().map(describe).collect()
}

/// Every package in the lock file of an npm `project`.
fn npm_packages(project: &str) -> Vec<Package> {
    let lock = fs::read(root().join(project).join("package-lock.json")).unwrap();
    let lock: Value = serde_json::from_slice(&lock).unwrap();
    let ours = &lock["packages"][""];

    let describe = |(path, package): (&String, &Value)| {
        let (_, name) = path.rsplit_once("node_modules/")?;
        let is_listed = |list| !ours[list][name].is_null();
        Some(Package {
            name: name.to_owned(),
            licence: text(&package["license"]),
            is_direct: is_listed("dependencies") || is_listed("devDependencies"),
        })
    };
    let all = lock["packages"].as_object().unwrap();
    all.iter().filter_map(describe).collect()
}

/// Whether an SPDX expression can be met with permissive licences alone.
fn is_permissive(licence: &str) -> bool {
    let allowed = PERMISSIVE.map(|name| Licensee::parse(name).unwrap());
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|expression| {
        expression.evaluate(|needed| allowed.iter().any(|ours| ours.satisfies(needed)))
    })
}

/// The crates that a program links if it depends on `library` alone, with its default features.
fn linked_by(library: &str) -> BTreeSet<String> {
    let tree = cargo(&format!("tree -p {library} -e normal --prefix none"));
    let names = tree.lines().filter_map(|line| line.split(' ').next());
    names.map(str::to_owned).collect()
}

fn assert_does_without(library: &str, unwanted: &[&str]) {
    let linked = linked_by(library);
    assert!(linked.contains("ed25519-zebra"), "{linked:?}");
    for name in unwanted {
        assert!(
            !linked.contains(*name),
            "{library} links {name}: see `cargo tree -p {library} -e normal -i {name}`"
        );
    }
}

#[test]
fn every_package_has_a_permissive_licence_and_each_direct_one_a_reason() {
    assert!(is_permissive("(MIT OR GPL-3.0-only) AND Zlib"));
    assert!(!is_permissive("MIT AND GPL-3.0-only") && !is_permissive(""));

    let reasons = fs::read_to_string(root().join("docs/security.md")).unwrap();
    let npm = NPM_PROJECTS.into_iter().flat_map(npm_packages);
    let mut faults = BTreeSet::new();
    for package in crates().into_iter().chain(npm) {
        let Package { name, licence, .. } = &package;
        if !is_permissive(licence) {
            faults.insert(format!("{name} has the licence {licence:?}"));
        }
        if package.is_direct && !reasons.contains(&format!("`{name}`")) {
            faults.insert(format!("docs/security.md gives no reason for {name}"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn the_protocol_links_no_async_runtime() {
    assert_does_without("lantern-protocol", &["tokio", "futures-core"]);
}

#[test]
fn the_sdk_links_no_server_and_no_alpha_cryptography() {
    let unwanted = [
        "lantern-core",
        "lantern-gateway",
        "lantern-http",
        "axum",
        "commonware-cryptography",
        "commonware-cryptography-curve25519",
    ];
    assert_does_without("lantern-client", &unwanted);
}

/// Bug Z3311.
#[test]
fn the_binary_links_no_alpha_curve() {
    assert_does_without("lantern-cli", &["commonware-cryptography-curve25519"]);
}

/// The library for hashes finds its AVX-512 code only with `std`, and would silently be slower without.
#[test]
fn the_binary_keeps_the_hashes_avx_512_code() {
    let hashes = "commonware-cryptography";
    let tree = cargo(&format!(
        "tree -p lantern-cli -e normal -i {hashes} --depth 0 --format {{f}}"
    ));
    assert!(
        tree.trim().split(',').any(|feature| feature == "std"),
        "{tree}"
    );
}

/// Only a key made from a public seed signs with the fast library.
#[test]
fn nothing_that_ships_signs_with_the_alpha_library() {
    let shipped = linked_by("lantern-cli");
    let ours = shipped
        .iter()
        .filter_map(|name| name.strip_prefix("lantern-"));
    let mut paths: Vec<_> = ours
        .map(|name| root().join("crates").join(name).join("src"))
        .collect();

    let mut mentions = Vec::new();
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(
                fs::read_dir(path)
                    .unwrap()
                    .map(|entry| entry.unwrap().path()),
            );
        } else if fs::read_to_string(&path).is_ok_and(|code| code.contains("from_public_seed")) {
            mentions.push(path);
        }
    }
    assert_eq!(mentions, [root().join("crates/protocol/src/crypto.rs")]);
}
