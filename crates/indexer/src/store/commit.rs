//! A commit: the rows that some entries add to each table.

use super::Head;
use crate::{
    position::{PER_ENTRY, Position},
    proof::{Proof, header_of},
    row::Row,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{Address, Entry, Millis, Reference, Slot, Transfer, TransferId, encode};
use siphasher::sip::SipHasher13;
use std::{collections::BTreeMap, hash::Hasher as _};

/// A way to find a transfer.
#[derive(Clone, Copy, Debug)]
pub enum Key {
    Id(TransferId),
    Slot(Slot),
    Reference(Reference),
    Sender(Address),
    Recipient(Address),
}

/// A database's own secret, with which it hashes its keys. Without it, nobody can make a transfer that shares a key
/// with someone else's, and so slows their searches.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Salt([u8; 16]);

impl Salt {
    pub(super) fn random() -> Self {
        Self(rand::random())
    }

    /// The number that stands for `key`. It has 63 bits, since SQLite's integers are signed.
    pub fn hash(self, key: Key) -> u64 {
        match key {
            Key::Id(id) => self.hash_of(&[&[0], &id.0]),
            Key::Slot(slot) => self.hash_of(&[&[1], &slot.sender.0, &slot.sequence.to_le_bytes()]),
            Key::Reference(reference) => self.hash_of(&[&[2], &reference.0]),
            Key::Sender(sender) => self.hash_of(&[&[3], &sender.0]),
            Key::Recipient(recipient) => self.hash_of(&[&[4], &recipient.0]),
        }
    }

    /// The rows of `keys` for `rows`, in that table's order.
    pub fn key_rows(self, rows: &[Row]) -> Vec<KeyRow> {
        let mut keys = Vec::new();
        for row in rows {
            keys.extend(keys_of(&row.transfer).map(|key| KeyRow {
                key: self.hash(key),
                position: row.position,
                issued: row.issued,
            }));
        }
        keys.sort_unstable_by_key(|row| u128::from(row.key) << 64 | u128::from(row.position));
        keys
    }

    /// A number that tells this database from any other, and may be shown.
    pub fn name(self) -> u64 {
        self.hash_of(&[])
    }

    fn hash_of(self, parts: &[&[u8]]) -> u64 {
        let mut hasher = SipHasher13::new_with_key(&self.0);
        for part in parts {
            hasher.write(part);
        }
        hasher.finish() >> 1
    }
}

fn keys_of(transfer: &Transfer) -> impl Iterator<Item = Key> {
    let always = [
        Key::Id(transfer.id()),
        Key::Slot(transfer.slot()),
        Key::Sender(transfer.sender),
        Key::Recipient(transfer.recipient),
    ];
    let has_reference = transfer.reference != Reference::default();
    always
        .into_iter()
        .chain(has_reference.then_some(Key::Reference(transfer.reference)))
}

/// A row of `keys`. It repeats the time, so that a search between two times need not read the transfers that it skips.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyRow {
    pub key: u64,
    pub position: Position,
    pub issued: Millis,
}

/// What a key adds to a sum of keys, here and in SQL. It changes with any column, and wraps.
pub fn weight(row: &KeyRow) -> u64 {
    (row.key.wrapping_add(row.issued)).wrapping_mul(row.position.wrapping_mul(2) | 1)
}
pub const WEIGHT: &str = "(key + issued) * (position * 2 + 1)";

/// A row of `spans`: the transfers of one commit whose batches were issued in one second.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub second: u64,
    pub head: Head,
    pub(super) amount: u128,
}

impl Span {
    /// The spans of one commit's `rows`.
    pub fn of(rows: &[Row]) -> Vec<Self> {
        let mut spans = BTreeMap::new();
        for row in rows {
            let second = row.issued / 1_000;
            let span = spans.entry(second).or_insert(Self {
                second,
                head: Head::default(),
                amount: 0,
            });
            span.head = span.head.and(Head {
                first: row.position,
                last: row.position,
                transfers: 1,
            });
            span.amount += u128::from(row.transfer.amount);
        }
        spans.into_values().collect()
    }

    /// Counts in another of the same second.
    pub fn add(&mut self, other: Self) {
        self.head = self.head.and(other.head);
        self.amount += other.amount;
    }

    /// The amount is stored as two columns, split at 32 bits, since a sum over one column of 64 could overflow.
    pub fn amount_high(&self) -> u64 {
        (self.amount >> 32) as u64
    }

    pub fn amount_low(&self) -> u64 {
        u64::from(self.amount as u32)
    }

    /// The amount that sums of those two columns stand for.
    pub fn join_amount(high: u64, low: u64) -> u128 {
        (u128::from(high) << 32) + u128::from(low)
    }
}

/// The rows that one commit adds. Each list is in its table's order, and none is empty.
pub struct Commit {
    pub(super) transfers: Vec<Row>,
    pub(super) proofs: Vec<(Position, Vec<u8>)>,
    pub(super) keys: Vec<KeyRow>,
    pub(super) spans: Vec<Span>,
}

impl Commit {
    /// The commit of `entries` from `start` on. Each comes with the indexes of its new transfers, of which it has some.
    pub fn new(salt: Salt, start: Position, entries: &[(Entry, Vec<usize>)]) -> Self {
        let mut transfers = Vec::new();
        let mut proofs = Vec::new();
        for ((entry, new), number) in entries.iter().zip(0..) {
            let position = start + number * PER_ENTRY;
            let issued = header_of(entry).issued;
            transfers.extend(new.iter().map(|&leaf| Row {
                position: position + leaf as u64,
                issued,
                transfer: entry.transfers()[leaf],
            }));
            proofs.push((position, encode(&Proof::new(entry, new))));
        }

        Self {
            spans: Span::of(&transfers),
            keys: salt.key_rows(&transfers),
            transfers,
            proofs,
        }
    }

    pub fn head(&self) -> Head {
        self.spans
            .iter()
            .fold(Head::default(), |head, span| head.and(span.head))
    }
}
