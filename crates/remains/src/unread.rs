//! What was gathered, and could not be counted. Any of it may hold a payment.

use lantern_protocol::Invalid;
use serde::Serialize;
use std::{
    collections::BTreeSet,
    fmt::Display,
    path::{Path, PathBuf},
};

/// A file or a folder that may hold, or have held, more than was counted.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Unread {
    /// Where it is. A name that is not text is shown as nearly as can be.
    pub path: String,
    /// What is wrong with it.
    pub why: String,
}

/// Each file is named once for each reason.
#[derive(Default)]
pub struct UnreadList(BTreeSet<Unread>);

impl UnreadList {
    pub fn add(&mut self, path: &Path, why: impl Display) {
        let (path, why) = (PathBuf::from_iter(path.components()), why.to_string());
        let path = path.display().to_string();
        self.0.insert(Unread { path, why });
    }

    pub fn add_invalid(&mut self, path: &Path, invalid: Invalid) {
        match invalid {
            Invalid::Committee => self.add(
                path,
                "it is signed by validators that no roster names; add a store, or a rosters.json, that has their roster",
            ),
            _ => self.add(path, format!("a proof in it is invalid: {invalid}")),
        }
    }

    pub fn into_vec(self) -> Vec<Unread> {
        self.0.into_iter().collect()
    }
}
