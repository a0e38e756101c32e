//! Frames: a little-endian `u32` length, then that many bytes.
//!
//! An empty frame is a heartbeat. Each side sends one when it has had nothing to say for a second, so
//! silence means that the connection is dead, and nobody waits for TCP to find that out.
//!
//! A length with its top bit set is of a *packed*, that is compressed, message: a second length
//! follows, and then an LZ4 block of that many bytes. Every batch goes to every validator, so a
//! gateway's throughput is limited by the bytes that it can send.
//!
//! A length with its next bit set is of a *piece* of a long message, and the bit after that marks the last piece.
//! Whole frames may come between the pieces, which is how a vote overtakes a long answer. Only a server sends pieces.
//!
//! A length with only the fourth bit set is of a *numbered* frame: a `u64` follows, and then that many bytes of whole frames.
//! See [`coding`](crate::coding).

use crate::Error;
use borsh::BorshSerialize;
use bytes::{BufMut as _, Bytes};
use lantern_protocol::wire::MAX_FRAME;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// A side that has sent nothing for this long sends a heartbeat.
pub const HEARTBEAT_AFTER: Duration = Duration::from_secs(1);

/// The flags in a frame's length.
pub(crate) const PACKED: u32 = 1 << 31;
pub(crate) const PIECE: u32 = 1 << 30;
pub(crate) const LAST_PIECE: u32 = 1 << 29;
const NUMBERED: u32 = 1 << 28;
pub(crate) const FLAGS: u32 = PACKED | PIECE | LAST_PIECE | NUMBERED;

pub(crate) fn is_numbered(word: u32) -> bool {
    word & FLAGS == NUMBERED
}

/// Packing must make a message shorter, but not by more than this factor, or a few bytes could claim much memory.
const MAX_RATIO: usize = 3;

pub(crate) fn may_pack(length: usize, packed: usize) -> bool {
    packed < length && length <= MAX_RATIO * packed
}

/// A message, ready to send. Clones share the bytes, so a broadcast is encoded once.
#[derive(Clone, Debug)]
pub struct Frame {
    bytes: Bytes,
    /// Only an urgent frame has a place for its parity. The first link that needs that fills it.
    parity: Option<Arc<OnceLock<Vec<u8>>>>,
}

impl Frame {
    /// The empty frame.
    pub const HEARTBEAT: Self = Self::of(Bytes::from_static(&[0; 4]));

    /// The size of a [`Self::piece`]. At 100 Mbit/s, a frame that waits behind one waits 3 ms.
    pub const PIECE: usize = 32 << 10;

    /// The longest frame that can go in datagrams. A longer batch is part of a backlog, which TCP carries more cheaply.
    pub const LONGEST_NUMBERED: usize = 512 << 10;

    const fn of(bytes: Bytes) -> Self {
        Self {
            bytes,
            parity: None,
        }
    }

    /// Encodes `message`. The receiver hangs up on one that is longer than [`MAX_FRAME`].
    pub fn new(message: &impl BorshSerialize) -> Self {
        let length = borsh::object_length(message).expect("counting cannot fail");
        let mut bytes = Vec::with_capacity(4 + length);
        bytes.put_u32_le(length.try_into().unwrap_or(u32::MAX));
        message
            .serialize(&mut bytes)
            .expect("writing to a vector cannot fail");
        Self::of(bytes.into())
    }

    /// The same, but packed if that is allowed. Only for the end that was dialled: a client need not know how to unpack.
    pub fn packed(message: &impl BorshSerialize) -> Self {
        let plain = Self::new(message);
        let length = plain.size() - 4;
        let block = lz4_flex::block::compress(&plain.bytes[4..]);
        if length > MAX_FRAME || !may_pack(length, block.len()) {
            return plain;
        }
        let lengths = [length as u32 | PACKED, block.len() as u32].map(u32::to_le_bytes);
        Self::of([lengths.as_flattened(), &block].concat().into())
    }

    /// Sends `bytes` as they are, with no length before them. Only a test of the receiver wants this.
    pub fn raw(bytes: Vec<u8>) -> Self {
        Self::of(bytes.into())
    }

    /// This frame and then `next`, to be written as one. The pair must not be cut into pieces.
    pub fn and(&self, next: &Self) -> Self {
        Self::of([&self.bytes[..], &next.bytes[..]].concat().into())
    }

    /// The piece with this `index` of a frame that is not packed, and whether it is the last.
    pub fn piece(&self, index: usize) -> (Self, bool) {
        let rest = &self.bytes[4 + index * Self::PIECE..];
        let is_last = rest.len() <= Self::PIECE;
        let piece = &rest[..rest.len().min(Self::PIECE)];
        let word = piece.len() as u32 | PIECE | if is_last { LAST_PIECE } else { 0 };
        (
            Self::of([&word.to_le_bytes(), piece].concat().into()),
            is_last,
        )
    }

    /// Its size on the wire.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Its bytes on the wire.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The same, as one that a payment or a read waits for, if `is_urgent`. Those keep their order among themselves. Where
    /// packets are lost they go in datagrams, and then may pass the others, or be passed.
    pub fn urgent_if(self, is_urgent: bool) -> Self {
        let parity = is_urgent.then(Arc::default);
        Self { parity, ..self }
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.parity.is_some()
    }

    pub(crate) fn parity(&self, encode: impl FnOnce() -> Vec<u8>) -> &[u8] {
        let parity = self.parity.as_ref().expect("only urgent frames are coded");
        parity.get_or_init(encode)
    }

    /// What goes before `size` bytes of frames, to give them a `number`.
    pub(crate) fn number(number: u64, size: usize) -> Self {
        let word = size as u32 | NUMBERED;
        Self::raw([&word.to_le_bytes()[..], &number.to_le_bytes()].concat())
    }

    /// If `frame` is numbered: its number, and what follows that.
    pub fn split_number(frame: &[u8]) -> Option<(u64, &[u8])> {
        let (word, rest) = frame.split_first_chunk()?;
        let (number, rest) = rest.split_first_chunk()?;
        is_numbered(u32::from_le_bytes(*word)).then(|| (u64::from_le_bytes(*number), rest))
    }

    /// The size of the frame that begins with `start`, or else how much of it would tell more.
    pub(crate) fn size_at_least(start: &[u8]) -> Result<usize, Error> {
        let mut words = start.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        let Some(word) = words.next() else {
            return Ok(4);
        };
        match (word & !FLAGS) as usize {
            _ if word & PACKED != 0 => Ok(8 + words.next().unwrap_or(0) as usize),
            length if !is_numbered(word) => Ok(4 + length),
            length @ ..=Self::LONGEST_NUMBERED => Ok(4 + 8 + length),
            _ => Err(Error::Packing),
        }
    }
}

#[test]
fn the_flags_of_a_length_are_frozen() {
    let frame = Frame::new(&[7u8; 2]);
    assert_eq!(frame.bytes[..], [2, 0, 0, 0, 7, 7]);
    assert_eq!(frame.piece(0).0.bytes[..], [2, 0, 0, 0x60, 7, 7]);

    let long = Frame::new(&[7u8; 2 * Frame::PIECE]);
    assert_eq!(long.piece(0).0.bytes[3], 0x40);

    let repeated = [b"0123456789abcdefghijklmnopqrstuvwxyz"; 2];
    assert_eq!(Frame::packed(&repeated).bytes[..4], [72, 0, 0, 0x80]);
}
