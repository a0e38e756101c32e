//! The validator's components call only downwards, so that each can be read without those above it.

use std::{collections::BTreeSet, fs, path::Path};

/// The modules of `src`, lowest first. One may name only those in earlier rows.
const LAYERS: &[&[&str]] = &[
    &[
        "caller", "disk", "event", "memory", "tuning", "weight", "witness",
    ],
    &["replica"],
    &["jobs", "budget", "fetching", "standing", "held_vote"],
    &["interface"],
    &["net"],
    &["follow"],
    &[
        "finish",
        "reads",
        "clock_polls",
        "lives",
        "checkpoint",
        "roster",
        "serve",
    ],
    &["Validator"],
    &["requests", "restore"],
    &["continuity"],
    &["anchoring"],
];

fn layer_of(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

/// The code of a file, or of every file under a folder, without comments.
fn code(path: &Path) -> String {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let lines = text.lines().map(|line| line.split("//").next().unwrap());
    lines.map(|line| format!("{line}\n")).collect()
}

/// The modules that `code` names at the start of a path, and the validator itself if it names that.
fn named_modules(code: &str) -> BTreeSet<&'static str> {
    // A caller's `Source` has a variant of that name, and `tuning` has a part named after each component.
    let mut code = code.replace("Validator(", "");
    while let Some(start) = code.find("tuning::") {
        let length = code[start..].find(';').unwrap();
        let end = start + end_of_path(&code[start..start + length]);
        code.replace_range(start..end, "");
    }

    let words: Vec<_> = code
        .split(|c: char| !c.is_alphanumeric() && !"_:".contains(c))
        .collect();
    let is_named = |module: &&str| {
        let is_path =
            |word: &&str| word.split("::").any(|part| part == *module) && word.contains("::");
        words.iter().any(is_path) || (*module == "Validator" && words.contains(module))
    };
    LAYERS
        .iter()
        .flat_map(|layer| layer.iter())
        .copied()
        .filter(is_named)
        .collect()
}

/// Where the path at the start of `text` ends, with any braces that it opens.
fn end_of_path(text: &str) -> usize {
    let mut depth = 0;
    for (at, character) in text.char_indices() {
        match character {
            '{' => depth += 1,
            '}' | ',' if depth == 0 => return at,
            '}' => depth -= 1,
            _ => {}
        }
    }
    text.len()
}

#[test]
fn no_component_names_one_beside_or_above_it() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if module == "lib" || module == "tuning" {
            continue;
        }

        let layer = layer_of(module).unwrap_or_else(|| panic!("give `{module}` a place in LAYERS"));
        for named in named_modules(&code(&path)) {
            let is_below = layer_of(named) < Some(layer);
            assert!(named == module || is_below, "`{module}` names `{named}`");
        }
    }
}

#[test]
fn the_check_sees_imports_and_paths_but_not_tuning() {
    let code = "use super::{net::Net, tuning::{finish::A, reads::{B, C}}, follow::F};
        fn f(v: &Validator) { crate::serve::g(checkpoint) }";
    let expected = ["net", "follow", "serve", "Validator"];
    assert_eq!(named_modules(code), expected.into());
}

#[test]
fn the_safety_core_depends_on_no_crate_of_ours_but_the_protocol() {
    let manifest = include_str!("../../safety/Cargo.toml");
    let ours: Vec<_> = manifest
        .lines()
        .filter(|line| line.starts_with("lantern-"))
        .collect();
    assert_eq!(ours, ["lantern-protocol.workspace = true"]);
}
