//! A bound on how many TLS records the other side may send.
//!
//! Each record costs its receiver a decryption, however little it holds, and callers are charged only for frames and their
//! bytes. So each frame earns a few records, in proportion to its length, and a connection that sends more is closed.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
};

/// How many records may come ahead of the frames that earn them. TLS reads a few kilobytes ahead.
const AHEAD: isize = 1_024;
/// A frame earns this many, since a write may end within it.
const PER_FRAME: isize = 2;
/// And one more for each so many bytes. An honest record holds 16 KiB, or about a packet on a congested link.
const BYTES_PER_RECORD: usize = 256;

/// A record's header ends with the length of its body.
const HEADER: usize = 5;

/// How many more records one connection may send.
#[derive(Clone)]
pub(crate) struct Allowance(Arc<AtomicIsize>);

impl Allowance {
    /// A frame of `length` bytes has been announced. What earlier ones did not use cannot be saved up.
    pub fn earn(&self, length: usize) {
        let earned = PER_FRAME + (length / BYTES_PER_RECORD) as isize;
        self.0.fetch_min(AHEAD, Relaxed);
        self.0.fetch_add(earned, Relaxed);
    }
}

/// Finds the records in the bytes that a socket receives.
pub(crate) struct RecordCounter {
    pub allowance: Allowance,
    /// As much of the next header as has come.
    header: Vec<u8>,
    /// How much of the last record's body has yet to come.
    body: usize,
}

impl RecordCounter {
    pub fn new() -> Self {
        Self {
            allowance: Allowance(Arc::new(AHEAD.into())),
            header: Vec::with_capacity(HEADER),
            body: 0,
        }
    }

    /// Takes the next `bytes`, and fails if they begin too many records.
    pub fn count(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        loop {
            let skipped = self.body.min(bytes.len());
            self.body -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else {
                return Ok(());
            };
            bytes = rest;

            self.header.push(byte);
            if let [_, _, _, high, low] = self.header[..] {
                self.header.clear();
                self.body = u16::from_be_bytes([high, low]).into();
                if self.allowance.0.fetch_sub(1, Relaxed) <= 0 {
                    return Err(io::Error::other("it sent a flood of tiny TLS records"));
                }
            }
        }
    }
}
