//! The bytes of a connection's frames, from its stream and its datagrams together.
//!
//! Until the other side numbers a frame, they come straight from the stream. From then on, each of the stream's frames is
//! gathered here first, so that one that is half sent holds up no frame that came in datagrams. One that is longer than
//! the peer's [share](crate::coding::Share) is not gathered, since its reader must first make room for it.

use crate::{
    Error, Frame,
    coding::OutOfOrder,
    datagrams::Datagrams,
    error::within,
    frame::{self, FLAGS},
    records::Allowance,
    socket::Stream,
};
use bytes::{Buf as _, BufMut as _, Bytes};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt as _, ReadHalf},
    time::{Instant, sleep_until},
};

/// Silence on the stream for this long ends a connection. It allows for three heartbeats that are late.
const DEAD_AFTER: Duration = Duration::from_secs(4);

/// The most memory that a length alone can claim. Beyond this, it grows with the bytes that arrive.
const FIRST_ALLOCATION: usize = 128 << 10;

pub(crate) struct Inlet {
    half: ReadHalf<Stream>,
    records: Allowance,
    pub datagrams: Option<Arc<Datagrams>>,
    /// What has come of the stream's next frame, once frames are gathered.
    gathered: Option<Vec<u8>>,
    /// How long the stream has been waited for, since it last gave anything.
    silence: Duration,
    /// Frames that are read before anything else.
    ready: Bytes,
    /// Whether the frame that is being read may go on in the stream.
    is_streaming: bool,
}

impl Inlet {
    pub fn new(half: ReadHalf<Stream>, records: Allowance) -> Self {
        Self {
            half,
            records,
            datagrams: None,
            gathered: None,
            silence: Duration::ZERO,
            ready: Bytes::new(),
            is_streaming: true,
        }
    }

    /// The word with which the next frame begins.
    pub async fn first_word(&mut self) -> Result<u32, Error> {
        if self.gathered.is_none() {
            let word = self.word().await?;
            self.records.earn((word & !FLAGS) as usize);
            if !frame::is_numbered(word) || self.datagrams.is_none() {
                return Ok(word);
            }
            self.gathered = Some(word.to_le_bytes().into());
        }
        while self.ready.is_empty()
            && let Some(datagrams) = self.datagrams.clone()
        {
            self.ready = Bytes::new();
            self.ready = self.next_frames(&datagrams).await?;
            if self.ready.is_empty() {
                tokio::task::consume_budget().await;
            }
        }
        self.word().await
    }

    /// The next word of the same frame.
    pub async fn word(&mut self) -> Result<u32, Error> {
        if self.ready.is_empty() && self.is_streaming {
            return within(DEAD_AFTER, self.half.read_u32_le()).await;
        }
        self.ready.try_get_u32_le().map_err(|_| Error::Packing)
    }

    /// The next `length` bytes of the same frame.
    pub async fn read(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = self.ready[..length.min(self.ready.len())].to_vec();
        self.ready.advance(bytes.len());
        if bytes.len() < length && !self.is_streaming {
            return Err(Error::Packing);
        }
        while bytes.len() < length {
            read_more(&mut self.half, &mut bytes, length, DEAD_AFTER).await?;
        }
        Ok(bytes)
    }

    /// What comes next by either way, which may be nothing new.
    async fn next_frames(&mut self, datagrams: &Datagrams) -> Result<Bytes, Error> {
        let gathered = self.gathered.get_or_insert_default();
        self.is_streaming = false;
        loop {
            if let Some(assembly) = datagrams.with(|coder, _| coder.pop()) {
                return Ok(assembly.into_bytes().into());
            }

            let size = Frame::size_at_least(gathered)?;
            let word = gathered.first_chunk().copied().map(u32::from_le_bytes);
            let is_too_long =
                size > datagrams.share.bytes() && !word.is_some_and(frame::is_numbered);
            if gathered.len() == size || is_too_long {
                self.is_streaming = is_too_long;
                return unwrap(std::mem::take(gathered).into(), datagrams).await;
            }

            let (began, patience) = (Instant::now(), DEAD_AFTER.saturating_sub(self.silence));
            tokio::select! {
                biased;
                read = read_more(&mut self.half, gathered, size, patience) => {
                    read?;
                    self.silence = Duration::ZERO;
                    if let Ok(word) = gathered[..].try_into() {
                        self.records.earn((u32::from_le_bytes(word) & !FLAGS) as usize);
                    }
                }
                () = datagrams.reader.notified() => self.silence += began.elapsed(),
            }
        }
    }
}

/// What there is to deliver in a `frame` of the stream.
async fn unwrap(frame: Bytes, datagrams: &Datagrams) -> Result<Bytes, Error> {
    let Some((number, inner)) = Frame::split_number(&frame) else {
        return Ok(frame);
    };
    let is_new = datagrams.with(|coder, _| coder.on_numbered(number));
    if is_new.map_err(|OutOfOrder| Error::Packing)? && !inner.is_empty() {
        return Ok(frame.slice_ref(inner));
    }

    // No reader will see this frame, or charge for it.
    let now = std::time::Instant::now();
    datagrams.share.charge(now, 1 + (inner.len() >> 10));
    if let Some(until) = datagrams.share.barred_until(now) {
        sleep_until(until.into()).await;
    }
    Ok(Bytes::new())
}

/// Brings `bytes` nearer to `length`. Cancelling it loses nothing.
async fn read_more(
    half: &mut ReadHalf<Stream>,
    bytes: &mut Vec<u8>,
    length: usize,
    patience: Duration,
) -> Result<(), Error> {
    let missing = length - bytes.len();
    if bytes.len() == bytes.capacity() {
        bytes.reserve_exact(missing.min(FIRST_ALLOCATION.max(3 * bytes.len())));
    }
    match within(patience, half.read_buf(&mut bytes.limit(missing))).await? {
        0 => Err(Error::Closed),
        _ => Ok(()),
    }
}
