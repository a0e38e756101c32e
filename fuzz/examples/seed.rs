//! Writes each target's seeds into its corpus, and prints its name.

use std::{fs, io, path::Path};

/// The golden files hold every kind of record that any version has written.
fn frozen_records() -> io::Result<Vec<Vec<u8>>> {
    let mut records = Vec::new();
    for folder in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("golden"))? {
        let lines = fs::read_to_string(folder?.path().join("records.txt")).unwrap_or_default();
        for (_, bytes) in lines.lines().filter_map(|line| line.split_once(' ')) {
            records.push(hex::decode(bytes).map_err(io::Error::other)?);
        }
    }
    Ok(records)
}

fn main() -> io::Result<()> {
    for target in lantern_fuzz::TARGETS {
        let corpus = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("corpus")
            .join(target.name);
        fs::create_dir_all(&corpus)?;
        let mut seeds = (target.seeds)();
        if target.name == "record" {
            seeds.extend(frozen_records()?);
        }
        for (number, seed) in seeds.iter().enumerate() {
            fs::write(corpus.join(format!("seed-{number}")), seed)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
