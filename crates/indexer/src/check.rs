//! Reading a piece of the history back, to see that all of it can be served.
//!
//! Each entry's receipts are rebuilt and verified, signatures included. Its rows must have their keys, and the spans
//! must count exactly those rows.

use crate::{
    blocking::blocking,
    position::{Position, Window, entry_of},
    search::ENTRIES_AT_ONCE,
    shared::{Shared, View},
    store::{Row, Span, StoreError},
};
use std::collections::BTreeMap;

pub const SOME_ARE_HIDDEN: &str = "searches cannot find some transfers";

/// What a piece holds, and what is wrong with it.
pub struct Piece {
    /// It begins and ends with a commit.
    pub window: Window,
    /// The rows whose receipts verify, in order.
    pub rows: Vec<Row>,
    /// The entries whose receipts do not.
    pub broken: Vec<Position>,
    /// The entries that have rows which were set aside before.
    pub set_aside: Vec<Position>,
    /// Whether a search can miss some of `rows`, because their keys or their spans are lost.
    pub is_hidden: bool,
    /// Whether the spans count other transfers than `rows`.
    pub is_miscounted: bool,
    /// Whether only some of their keys were looked for.
    pub is_sampled: bool,
}

impl Piece {
    /// The first piece of `window`, which must begin and end with a commit. It waits for a database that is down.
    pub async fn check(shared: &Shared, view: &View, window: Window) -> Result<Self, StoreError> {
        let piece = shared.insist(|| Self::read(view, window)).await?;
        if piece.damage().is_none() {
            return Ok(piece);
        }
        // Rows that are being moved between shards can slip between two shards' answers.
        shared.insist(|| Self::read(view, window)).await
    }

    pub fn damage(&self) -> Option<&'static str> {
        if !self.broken.is_empty() {
            Some("the receipts of some transfers cannot be rebuilt")
        } else if self.is_hidden {
            Some(SOME_ARE_HIDDEN)
        } else if self.is_miscounted {
            Some("some transfers are lost, or are counted twice")
        } else {
            None
        }
    }

    async fn read(view: &View, window: Window) -> Result<Self, StoreError> {
        let (window, spans) = view.store.whole_piece(window).await?;
        let (set_aside, mut rows): (Vec<_>, Vec<_>) = (view.store.rows(&[window]).await?)
            .into_iter()
            .partition(|row| view.aside.contains(row.position));

        // An entry that has lost every row is broken too, or its keys would go on leading searches to that loss.
        let mut entries = view.store.entries(window).await?;
        entries.retain(|&entry| !view.aside.covers(Window::of_entry(entry)));
        entries.extend(entries_of(&rows));
        entries.sort_unstable();
        entries.dedup();

        let mut broken = Vec::new();
        for group in entries.chunks(ENTRIES_AT_ONCE) {
            let verified = view.verified_entries(group).await?;
            let failed = group.iter().zip(verified).filter(|(_, it)| it.is_err());
            broken.extend(failed.map(|(&entry, _)| entry));
        }
        rows.retain(|row| broken.binary_search(&entry_of(row.position)).is_err());

        let salt = view.store.salt;
        let (keys, rows) = blocking(move || (salt.key_rows(&rows), rows)).await;
        let has_keys = view.store.has_keys(window, keys, view.head).await?;

        let [stored, wanted] = [spans, Span::of(&rows)].map(by_second);
        let is_spanned = |(second, wanted): (&u64, &Span)| {
            stored.get(second).is_some_and(|stored| {
                let (stored, wanted) = (stored.head, wanted.head);
                // A span that is lost between two others hid its rows until the later one was written.
                stored.first <= wanted.first
                    && wanted.last <= stored.last
                    && wanted.transfers <= stored.transfers
            })
        };
        Ok(Self {
            window,
            broken,
            set_aside: entries_of(&set_aside),
            is_hidden: !has_keys || !wanted.iter().all(is_spanned),
            is_miscounted: stored != wanted,
            is_sampled: view.store.samples_keys(view.head),
            rows,
        })
    }
}

fn entries_of(rows: &[Row]) -> Vec<Position> {
    let mut entries = Vec::from_iter(rows.iter().map(|row| entry_of(row.position)));
    entries.dedup();
    entries
}

/// Joins the spans of several commits.
fn by_second(spans: Vec<Span>) -> BTreeMap<u64, Span> {
    let mut joined = BTreeMap::new();
    for span in spans {
        let entry = joined.entry(span.second);
        entry
            .and_modify(|sum: &mut Span| sum.add(span))
            .or_insert(span);
    }
    joined
}
