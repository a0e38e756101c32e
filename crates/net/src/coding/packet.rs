//! What a datagram holds: one shard, or else a report and any number of short frames.

use super::shards::SHARD;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;

/// A whole shard and its head. Sealed, it makes a packet of 1,371 bytes over IPv6, which passes through most tunnels.
pub const LONGEST_BODY: usize = 15 + SHARD;
/// A frame up to this size fits beside the longest report.
pub const LONGEST_SHORT: usize = 1_100;
/// The most ranges in a report. Frames beyond those are repaired, though they need not be.
pub const MOST_RANGES: usize = 8;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Head {
    Shard(Shard),
    Report(Report),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The frame's number and its size, from which the rest of its layout follows.
    pub number: u64,
    pub size: u32,
    pub index: u16,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Microseconds since the connection began.
    pub clock: u64,
    pub echo: Option<Echo>,
    /// The highest serial that has come.
    pub newest: u64,
    /// Its sender wants to begin coding, and asks for a report.
    pub is_probe: bool,
    /// Its sender has itself seen packets lost.
    pub is_lossy: bool,
    /// Its sender has missed too many datagrams since the last probe.
    pub is_strained: bool,
    /// The numbers of the frames that have come whole.
    pub held: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Echo {
    /// That of the latest report from the other side.
    pub clock: u64,
    /// Microseconds since that came.
    pub held: u64,
}

impl Head {
    /// The head of `body`, and what follows it.
    pub fn read(mut body: &[u8]) -> Option<(Self, &[u8])> {
        if body.len() > LONGEST_BODY {
            return None;
        }
        Some((Self::deserialize(&mut body).ok()?, body))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        self.serialize(out)
            .expect("writing to a vector cannot fail");
    }
}

/// Appends a short frame, unless `out` would then pass `end`.
pub fn write_short(number: u64, frame: &[u8], out: &mut Vec<u8>, end: usize) -> bool {
    let (number, size) = (number.to_le_bytes(), (frame.len() as u16).to_le_bytes());
    let fits = out.len() + number.len() + size.len() + frame.len() <= end;
    if fits {
        for part in [&number[..], &size, frame] {
            out.extend_from_slice(part);
        }
    }
    fits
}

/// Takes the next short frame off `rest`.
pub fn read_short<'a>(rest: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, after) = rest.split_first_chunk()?;
    let (size, after) = after.split_first_chunk()?;
    let (frame, after) = after.split_at_checked(u16::from_le_bytes(*size).into())?;
    *rest = after;
    Some((u64::from_le_bytes(*number), frame))
}

#[test]
fn the_format_is_frozen_and_the_longest_datagrams_fit() {
    let (number, size, index) = (1, 2, 3);
    let mut out = Vec::new();
    Head::Shard(Shard {
        number,
        size,
        index,
    })
    .write(&mut out);
    assert_eq!(hex::encode(&out), "000100000000000000020000000300");
    assert_eq!(out.len() + SHARD, LONGEST_BODY);

    let report = Report {
        clock: 1,
        echo: Some(Echo { clock: 2, held: 3 }),
        newest: 4,
        is_probe: true,
        is_lossy: true,
        is_strained: false,
        held: vec![0..5; MOST_RANGES],
    };
    out.clear();
    Head::Report(report).write(&mut out);
    let expected = "01 0100000000000000 01 0200000000000000 0300000000000000 0400000000000000 010100 \
        08000000 0000000000000000 0500000000000000";
    assert!(hex::encode(&out).starts_with(&expected.replace(' ', "")));
    assert!(write_short(7, &[0; LONGEST_SHORT], &mut out, LONGEST_BODY));
}
