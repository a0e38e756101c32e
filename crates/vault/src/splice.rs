//! Writing each large part of an entry only once.
//!
//! The log holds a batch once, however many certificates it gets, and of a longer receipt for a run only what that adds. A liar
//! can make hundreds of either in a second, each a megabyte when whole. So such an entry is copied as a *splice*: pieces that
//! are either bytes, or a stretch of a parcel that the same writer made in the same hour. Together they are the entry's bytes.
//!
//! Nothing checks a stretch as it is read. The entry proves itself, as any other does.

use borsh::{BorshDeserialize, BorshSerialize};

/// Some bytes of a parcel in the same folder.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stretch {
    pub parcel: String,
    pub start: u32,
    pub end: u32,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Piece {
    Bytes(Vec<u8>),
    Stretch(Stretch),
}

/// An entry that needs other bytes of its vault: see [`Splicer`](crate::Splicer).
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Splice(pub(crate) Vec<Piece>);
