//! Fuzz targets for all that Lantern Pay reads from strangers or from a disk.
//!
//! A target takes any bytes, and panics if the code does, or if it breaks the rule that the target names.
//! `cargo test` runs each briefly, on blind mutations of its seeds. `scripts/fuzz` runs them under
//! libFuzzer.

mod compact;
mod datagrams;
mod decoders;
mod files;
mod frames;
mod lineups;
mod log;
mod proofs;
mod samples;
mod settings;
mod signatures;
mod validator;

pub use decoders::{answer, ask, chunk, json, link, record, stream, text};
pub use files::{holders, parcel, table};
pub use settings::{key_file, settings};
pub use {
    compact::compact, datagrams::datagrams, frames::frames, log::log, proofs::proofs,
    signatures::signatures, validator::validator,
};

/// A target, with well-formed inputs to start from.
pub struct Target {
    /// The name of its binary.
    pub name: &'static str,
    /// The target.
    pub run: fn(&[u8]),
    /// The inputs.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: [Target; 20] = [
    Target {
        name: "datagrams",
        run: datagrams,
        seeds: datagrams::seeds,
    },
    Target {
        name: "ask",
        run: ask,
        seeds: samples::asks,
    },
    Target {
        name: "compact",
        run: compact,
        seeds: compact::seeds,
    },
    Target {
        name: "answer",
        run: answer,
        seeds: samples::answers,
    },
    Target {
        name: "stream",
        run: stream,
        seeds: samples::stream,
    },
    Target {
        name: "record",
        run: record,
        seeds: samples::records,
    },
    Target {
        name: "chunk",
        run: chunk,
        seeds: samples::blobs,
    },
    Target {
        name: "json",
        run: json,
        seeds: samples::json,
    },
    Target {
        name: "text",
        run: text,
        seeds: samples::texts,
    },
    Target {
        name: "link",
        run: link,
        seeds: samples::links,
    },
    Target {
        name: "log",
        run: log,
        seeds: log::seeds,
    },
    Target {
        name: "validator",
        run: validator,
        seeds: validator::seeds,
    },
    Target {
        name: "proofs",
        run: proofs,
        seeds: proofs::seeds,
    },
    Target {
        name: "table",
        run: table,
        seeds: files::tables,
    },
    Target {
        name: "holders",
        run: holders,
        seeds: files::holders_files,
    },
    Target {
        name: "parcel",
        run: parcel,
        seeds: files::parcels,
    },
    Target {
        name: "frames",
        run: frames,
        seeds: frames::seeds,
    },
    Target {
        name: "settings",
        run: settings,
        seeds: settings::settings_files,
    },
    Target {
        name: "key_file",
        run: key_file,
        seeds: settings::key_files,
    },
    Target {
        name: "signatures",
        run: signatures,
        seeds: signatures::seeds,
    },
];

/// As many steps as `bytes` starts with, up to a limit, so that nearly any input is some script.
fn script<Step: borsh::BorshDeserialize>(mut bytes: &[u8]) -> impl Iterator<Item = Step> {
    std::iter::from_fn(move || Step::deserialize(&mut bytes).ok()).take(48)
}
