//! A long frame is cut into equal *shards*, and Reed-Solomon *parity* shards are added. Any so many of them as the frame
//! was cut into rebuild it. To do that with parity is to *mend* it.

use crate::Frame;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// The longest shard.
pub const SHARD: usize = 1_280;

/// A frame has this much parity, and one shard more for each so many of its own. A payment waits for some thousands of
/// frames on 67 links. If 1% of packets are lost at random, this leaves a few frames in a million to be repaired.
const LEAST_PARITY: usize = 3;
const SHARDS_PER_PARITY: usize = 8;

const SUPPORTED: &str = "the code supports every layout, and shards are checked as they come";

/// How a frame of some size is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    size: usize,
    pub originals: usize,
    parity: usize,
    /// The size of each shard. The code needs an even one.
    pub width: usize,
}

impl Layout {
    pub fn of(size: usize) -> Self {
        let originals = size.div_ceil(SHARD).max(2);
        Self {
            size,
            originals,
            parity: LEAST_PARITY + originals / SHARDS_PER_PARITY,
            width: size.div_ceil(originals).next_multiple_of(2),
        }
    }

    pub fn shards(&self) -> usize {
        self.originals + self.parity
    }

    fn write_original(&self, frame: &[u8], index: usize, out: &mut Vec<u8>) {
        let end = out.len() + self.width;
        out.extend_from_slice(frame.chunks(self.width).nth(index).unwrap_or_default());
        out.resize(end, 0);
    }

    fn encode(&self, frame: &[u8]) -> Result<Vec<u8>, reed_solomon_simd::Error> {
        let mut encoder = ReedSolomonEncoder::new(self.originals, self.parity, self.width)?;
        let mut shard = Vec::new();
        for index in 0..self.originals {
            shard.clear();
            self.write_original(frame, index, &mut shard);
            encoder.add_original_shard(&shard)?;
        }
        Ok(Vec::from_iter(encoder.encode()?.recovery_iter()).concat())
    }
}

/// Appends one shard of an urgent `frame`. Its parity is worked out once, however many links send it.
pub fn write(frame: &Frame, index: usize, out: &mut Vec<u8>) {
    let layout = Layout::of(frame.size());
    let Some(index) = index.checked_sub(layout.originals) else {
        return layout.write_original(frame.bytes(), index, out);
    };
    let parity = frame.parity(|| layout.encode(frame.bytes()).expect(SUPPORTED));
    out.extend_from_slice(&parity[index * layout.width..][..layout.width]);
}

/// Has the code build its tables, which would hold up the first batch for tens of milliseconds.
pub fn prepare_tables() {
    let mut assembly = Assembly::new(Layout::of(4));
    (1..=2).for_each(|index| assembly.add(index, &[0; 2]));
    assembly.into_bytes();
}

/// What has come of one numbered frame.
#[derive(Debug)]
pub struct Assembly {
    /// A short frame has none.
    layout: Option<Layout>,
    /// The shards, in the order in which they came.
    indexes: Vec<u16>,
    bytes: Vec<u8>,
}

impl Assembly {
    pub(super) fn short(frame: &[u8]) -> Self {
        Self {
            layout: None,
            indexes: Vec::new(),
            bytes: frame.to_vec(),
        }
    }

    pub(super) fn new(layout: Layout) -> Self {
        Self {
            layout: Some(layout),
            indexes: Vec::with_capacity(layout.originals),
            bytes: Vec::with_capacity(layout.originals * layout.width),
        }
    }

    /// The memory that it takes, which never grows.
    pub(super) fn cost(&self) -> usize {
        // A map's nodes may be half empty.
        2 * size_of::<(u64, Self)>() + 2 * self.indexes.capacity() + self.bytes.capacity()
    }

    pub(super) fn lacks(&self, layout: Layout, index: u16) -> bool {
        self.layout == Some(layout) && !self.is_whole() && !self.indexes.contains(&index)
    }

    pub(super) fn add(&mut self, index: u16, shard: &[u8]) {
        self.indexes.push(index);
        self.bytes.extend_from_slice(shard);
    }

    pub(super) fn is_whole(&self) -> bool {
        (self.layout).is_none_or(|layout| self.indexes.len() == layout.originals)
    }

    pub(super) fn needs_mending(&self) -> bool {
        let count = self.indexes.len() as u16;
        self.is_whole() && self.indexes.iter().any(|&index| index >= count)
    }

    /// The frame, as it would have been written on the stream. This is where it is mended.
    pub fn into_bytes(mut self) -> Vec<u8> {
        if let Some(layout) = self.layout {
            if self.needs_mending() || !self.indexes.is_sorted() {
                self.bytes = self.decode(layout).expect(SUPPORTED);
            }
            self.bytes.truncate(layout.size);
        }
        self.bytes
    }

    fn decode(&self, layout: Layout) -> Result<Vec<u8>, reed_solomon_simd::Error> {
        let mut frame = vec![0; self.bytes.len()];
        let mut place = |index: usize, shard: &[u8]| {
            frame[index * layout.width..][..layout.width].copy_from_slice(shard);
        };
        let mut decoder = ReedSolomonDecoder::new(layout.originals, layout.parity, layout.width)?;
        for (&index, shard) in self.indexes.iter().zip(self.bytes.chunks(layout.width)) {
            match usize::from(index).checked_sub(layout.originals) {
                Some(index) => decoder.add_recovery_shard(index, shard)?,
                None => {
                    decoder.add_original_shard(index.into(), shard)?;
                    place(index.into(), shard);
                }
            }
        }
        for (index, shard) in decoder.decode()?.restored_original_iter() {
            place(index, shard);
        }
        Ok(frame)
    }
}
