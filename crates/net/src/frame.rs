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

use crate::{
    Error, Grant,
    connection::{Stream, within},
    records::Allowance,
};
use borsh::BorshSerialize;
use bytes::{BufMut as _, Bytes};
use lantern_protocol::wire::MAX_FRAME;
use std::time::Duration;
use tokio::io::{AsyncReadExt as _, ReadHalf};

/// A side that has sent nothing for this long sends a heartbeat.
pub const HEARTBEAT_AFTER: Duration = Duration::from_secs(1);
/// Silence for this long ends a connection. It allows for three heartbeats that are late.
const DEAD_AFTER: Duration = Duration::from_secs(4);

/// The most memory that a length alone can claim. Beyond this, it grows with the bytes that arrive.
const FIRST_ALLOCATION: usize = 128 << 10;

/// The flags in a frame's length.
const PACKED: u32 = 1 << 31;
const PIECE: u32 = 1 << 30;
const LAST_PIECE: u32 = 1 << 29;

/// Packing must make a message shorter, but not by more than this factor, or a few bytes could claim much memory.
const MAX_RATIO: usize = 3;

fn may_pack(length: usize, packed: usize) -> bool {
    packed < length && length <= MAX_RATIO * packed
}

/// A message, ready to send. Clones share the bytes, so a broadcast is encoded once.
#[derive(Clone, Debug)]
pub struct Frame(pub(crate) Bytes);

impl Frame {
    /// The empty frame.
    pub const HEARTBEAT: Self = Self(Bytes::from_static(&[0; 4]));

    /// The size of a [`Self::piece`]. At 100 Mbit/s, a frame that waits behind one waits 3 ms.
    pub const PIECE: usize = 32 << 10;

    /// Encodes `message`. The receiver hangs up on one that is longer than [`MAX_FRAME`].
    pub fn new(message: &impl BorshSerialize) -> Self {
        let length = borsh::object_length(message).expect("counting cannot fail");
        let mut bytes = Vec::with_capacity(4 + length);
        bytes.put_u32_le(length.try_into().unwrap_or(u32::MAX));
        message
            .serialize(&mut bytes)
            .expect("writing to a vector cannot fail");
        Self(bytes.into())
    }

    /// The same, but packed if that is allowed. Only for the end that was dialled: a client need not know how to unpack.
    pub fn packed(message: &impl BorshSerialize) -> Self {
        let plain = Self::new(message);
        let length = plain.size() - 4;
        let block = lz4_flex::block::compress(&plain.0[4..]);
        if length > MAX_FRAME || !may_pack(length, block.len()) {
            return plain;
        }
        let lengths = [length as u32 | PACKED, block.len() as u32].map(u32::to_le_bytes);
        Self([lengths.as_flattened(), &block].concat().into())
    }

    /// Sends `bytes` as they are, with no length before them. Only a test of the receiver wants this.
    pub fn raw(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }

    /// This frame and then `next`, to be written as one. The pair must not be cut into pieces.
    pub fn and(&self, next: &Self) -> Self {
        Self([&self.0[..], &next.0[..]].concat().into())
    }

    /// The piece with this `index` of a frame that is not packed, and whether it is the last.
    pub fn piece(&self, index: usize) -> (Self, bool) {
        let rest = &self.0[4 + index * Self::PIECE..];
        let is_last = rest.len() <= Self::PIECE;
        let piece = &rest[..rest.len().min(Self::PIECE)];
        let word = piece.len() as u32 | PIECE | if is_last { LAST_PIECE } else { 0 };
        (Self([&word.to_le_bytes(), piece].concat().into()), is_last)
    }

    /// Its size on the wire.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

/// The receiving half of a connection. After an error or a cancelled call, it is of no more use.
pub struct Reader {
    half: ReadHalf<Stream>,
    /// How the message whose length was just read comes.
    form: Form,
    /// The pieces so far of one message, if this side takes pieces. A server does not: it must make room for a
    /// message before it reads any of it.
    pieces: Option<Vec<u8>>,
    records: Allowance,
}

enum Form {
    Plain,
    Packed,
    /// It came in pieces, which have all been read.
    Joined(Vec<u8>),
}

impl Reader {
    pub(crate) fn new(half: ReadHalf<Stream>, takes_pieces: bool, records: Allowance) -> Self {
        Self {
            half,
            form: Form::Plain,
            pieces: takes_pieces.then(Vec::new),
            records,
        }
    }

    /// The bytes of the next message.
    pub async fn next(&mut self) -> Result<Vec<u8>, Error> {
        let length = self.length().await?;
        self.body(length).await
    }

    /// The length of the next message, for a caller that must make room before [`Self::body`].
    pub async fn length(&mut self) -> Result<usize, Error> {
        self.length_noting(|| ()).await
    }

    /// The same. It calls `between_frames` at first, and after each heartbeat or piece.
    pub(crate) async fn length_noting(
        &mut self,
        between_frames: impl Fn(),
    ) -> Result<usize, Error> {
        loop {
            between_frames();
            let word = within(DEAD_AFTER, self.half.read_u32_le()).await?;
            self.records
                .earn((word & !(PACKED | PIECE | LAST_PIECE)) as usize);
            if word & (PACKED | PIECE) == PIECE && self.pieces.is_some() {
                let Some(message) = self.read_piece(word).await? else {
                    continue;
                };
                let length = message.len();
                self.form = Form::Joined(message);
                return Ok(length);
            }

            self.form = if word & PACKED != 0 {
                Form::Packed
            } else {
                Form::Plain
            };
            match (word & !PACKED) as usize {
                // An honest side sends one a second, so the pause only slows a flood of them.
                0 => tokio::time::sleep(Duration::from_millis(1)).await,
                length @ ..=MAX_FRAME => return Ok(length),
                length => return Err(Error::Oversized(length)),
            }
        }
    }

    /// The message whose `length` was just read.
    pub async fn body(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        match std::mem::replace(&mut self.form, Form::Plain) {
            Form::Plain => return self.read(length).await,
            Form::Joined(message) => return Ok(message),
            Form::Packed => {}
        }

        let packed = within(DEAD_AFTER, self.half.read_u32_le()).await? as usize;
        if !may_pack(length, packed) {
            return Err(Error::Packing);
        }
        let bytes = lz4_flex::block::decompress(&self.read(packed).await?, length).ok();
        bytes
            .filter(|bytes| bytes.len() == length)
            .ok_or(Error::Packing)
    }

    /// Reads the piece that `word` announces. Returns its message, if that is now whole.
    async fn read_piece(&mut self, word: u32) -> Result<Option<Vec<u8>>, Error> {
        let length = (word & !(PIECE | LAST_PIECE)) as usize;
        let is_last = word & LAST_PIECE != 0;
        if length != Frame::PIECE && !(is_last && (1..Frame::PIECE).contains(&length)) {
            return Err(Error::Packing);
        }

        let piece = self.read(length).await?;
        let pieces = self.pieces.get_or_insert_default();
        if pieces.len() + length > MAX_FRAME {
            return Err(Error::Oversized(pieces.len() + length));
        }
        pieces.extend(piece);
        Ok(is_last.then(|| std::mem::take(pieces)))
    }

    async fn read(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        while bytes.len() < length {
            let missing = length - bytes.len();
            if bytes.len() == bytes.capacity() {
                bytes.reserve_exact(missing.min(FIRST_ALLOCATION.max(3 * bytes.len())));
            }
            if within(
                DEAD_AFTER,
                self.half.read_buf(&mut (&mut bytes).limit(missing)),
            )
            .await?
                == 0
            {
                return Err(Error::Closed);
            }
        }
        Ok(bytes)
    }
}

/// A message that arrived. It holds part of its link's budget, and a link whose budget is spent
/// stops reading, which is back-pressure on the server.
#[derive(Debug)]
pub struct Received {
    /// The message, not yet decoded.
    pub bytes: Vec<u8>,
    /// Keep this for as long as the message, or what was decoded from it, waits in a queue.
    pub share: Grant,
}

#[test]
fn the_flags_of_a_length_are_frozen() {
    let frame = Frame::new(&[7u8; 2]);
    assert_eq!(frame.0[..], [2, 0, 0, 0, 7, 7]);
    assert_eq!(frame.piece(0).0.0[..], [2, 0, 0, 0x60, 7, 7]);

    let long = Frame::new(&[7u8; 2 * Frame::PIECE]);
    assert_eq!(long.piece(0).0.0[3], 0x40);

    let repeated = [b"0123456789abcdefghijklmnopqrstuvwxyz"; 2];
    assert_eq!(Frame::packed(&repeated).0[..4], [72, 0, 0, 0x80]);
}
