//! The bytes of a compact batch: its header, its serial number, any lineup, its transfers in shorthand, the checksums of its names if
//! it has any, and the signatures of all but its repeats.

use crate::{
    Directory, kind,
    names::{self, GROUP},
};
use borsh::BorshDeserialize;
use lantern_protocol::{
    Address, Batch, Header, Invalid, Lineup, MAX_BATCH, Signature, SignedBatch, SignedTransfer,
    Transfer, encode,
    shorthand::{self, Draft, Repeat},
    varint::{read_array, read_varint, write_varint},
    wire::RequestError,
};
use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

/// More than any one leaf takes.
const LONGEST_LEAF: usize = 200;

/// The bytes of `signed`. `is_named` says of each place in shorthand whether its prefix will do, and may be empty.
/// If the reader `has_lineup`, from the batch with the serial number before, that is left out.
pub fn write(
    signed: &SignedBatch,
    serial: u64,
    has_lineup: bool,
    repeats: &[Repeat],
    is_named: &[bool],
    salt: u64,
) -> Vec<u8> {
    let kind = match signed.lineup.is_zero() {
        true => kind::VOTE,
        false => kind::VOTE_IN_LINEUP,
    };
    let mut bytes = encode(&(kind, signed.batch.header()));
    bytes.reserve(signed.signatures.len() * size_of::<SignedTransfer>());
    write_varint(&mut bytes, serial.into());
    if kind == kind::VOTE_IN_LINEUP {
        bytes.extend(encode(&(!has_lineup).then_some(&signed.lineup)));
    }

    let mut named = Vec::with_capacity(is_named.len());
    let shorten = |place: usize, address: &Address| {
        let is_named = is_named.get(place) == Some(&true);
        named.extend(is_named.then_some(*address));
        is_named
    };
    shorthand::write(&mut bytes, signed.batch.transfers(), repeats, shorten);
    if !named.is_empty() {
        bytes.extend(salt.to_le_bytes());
    }
    for group in named.chunks(GROUP) {
        bytes.extend(names::checksum(salt, group).to_le_bytes());
    }

    for leaf in between(repeats, signed.signatures.len()).flatten() {
        bytes.extend_from_slice(&signed.signatures[leaf].0);
    }
    bytes
}

/// The stretches of so many `leaves` that are not `repeats`.
pub fn between(repeats: &[Repeat], leaves: usize) -> impl Iterator<Item = Range<usize>> {
    let starts = repeats.iter().map(|repeat| repeat.leaf + repeat.count);
    let ends = repeats.iter().map(|repeat| repeat.leaf).chain([leaves]);
    (std::iter::once(0).chain(starts).zip(ends)).map(|(start, end)| start..end)
}

/// A batch as it came.
pub struct Packed {
    pub id: u64,
    pub header: Header,
    pub serial: u64,
    /// Nothing, if it was left out, and the batch before is not kept.
    lineup: Option<Lineup>,
    frame: Vec<u8>,
    /// Where its transfers begin in the frame.
    body: usize,
    /// Worked out by the first thread that needs it, be that for this batch or for one that repeats it.
    own: OnceLock<Result<Own, RequestError>>,
}

/// All that a batch's own bytes say. Repeats are blank, and are never referred to, so no batch waits for a chain of others.
struct Own {
    transfers: Vec<Transfer>,
    signatures: Arc<[Signature]>,
    repeats: Vec<Repeat>,
}

impl Packed {
    /// Reads no more than the head of the batch that is at `start` in `frame`, and is of that `kind`.
    /// `last` is the connection's latest batch.
    pub fn new(
        id: u64,
        kind: u8,
        frame: Vec<u8>,
        start: usize,
        last: Option<&Self>,
    ) -> Result<Self, Invalid> {
        let mut rest = &frame[start..];
        let header = Header::deserialize(&mut rest).map_err(|_| Invalid::Encoding)?;
        let serial: u64 = read_varint(&mut rest)?;
        let lineup = match kind {
            kind::VOTE => Some(Lineup::ZERO),
            _ => {
                let written = Option::deserialize(&mut rest).map_err(|_| Invalid::Encoding)?;
                let before = last.filter(|last| last.serial.checked_add(1) == Some(serial));
                written.or_else(|| before?.lineup.clone())
            }
        };
        let leaves = header.leaves as usize;
        if !(1..=MAX_BATCH).contains(&leaves) || rest.len() > leaves * LONGEST_LEAF {
            return Err(Invalid::Size);
        }
        Ok(Self {
            id,
            header,
            serial,
            lineup,
            body: frame.len() - rest.len(),
            frame,
            own: OnceLock::new(),
        })
    }

    /// About how long it would be if it had come plain, less its header.
    pub fn weight(&self) -> usize {
        let named = self.lineup.as_ref().filter(|lineup| !lineup.is_zero());
        let lineup = named.map_or(0, |lineup| size_of::<u32>() + lineup.weight());
        lineup + usize::from(self.header.leaves) * size_of::<SignedTransfer>()
    }

    /// The batch, given the `earlier` ones of its connection, in order.
    pub fn expand(
        &self,
        directory: &Directory,
        earlier: &[Arc<Self>],
    ) -> Result<SignedBatch, RequestError> {
        let lineup = self.lineup.clone().ok_or(RequestError::NotKept)?;
        let own = self.own(directory)?;
        let (mut transfers, mut signatures) = (own.transfers.clone(), own.signatures.clone());
        for repeat in &own.repeats {
            let serial = self.serial.wrapping_sub(repeat.back);
            let at = earlier.binary_search_by_key(&serial, |batch| batch.serial);
            let from = repeat.source..repeat.source + repeat.count;
            let source = (at.ok().and_then(|at| earlier[at].own(directory).ok()))
                .filter(|source| from.end <= source.transfers.len())
                .ok_or(RequestError::NotKept)?;

            let to = repeat.leaf..repeat.leaf + repeat.count;
            transfers[to.clone()].copy_from_slice(&source.transfers[from.clone()]);
            Arc::make_mut(&mut signatures)[to].copy_from_slice(&source.signatures[from]);
        }

        // A name may have been taken for the wrong account, so the gateway need not be at fault.
        let batch =
            Batch::with_header(self.header, transfers).map_err(|_| RequestError::NotKept)?;
        Ok(SignedBatch {
            batch: Arc::new(batch),
            signatures,
            lineup,
        })
    }

    fn own(&self, directory: &Directory) -> Result<&Own, RequestError> {
        let own = self.own.get_or_init(|| self.read(directory));
        own.as_ref().map_err(|error| *error)
    }

    fn read(&self, directory: &Directory) -> Result<Own, RequestError> {
        let (bytes, leaves) = (&mut &self.frame[self.body..], self.header.leaves as usize);
        let mut draft = Draft::read(bytes, leaves)?;
        let repeats = std::mem::take(&mut draft.repeats);
        let addresses = resolve(bytes, &draft.prefixes, directory)?;

        let mut signatures: Arc<[_]> = std::iter::repeat_n(Signature([0; 64]), leaves).collect();
        let blanks = Arc::make_mut(&mut signatures);
        for leaf in between(&repeats, leaves).flatten() {
            blanks[leaf] = Signature(read_array(bytes)?);
        }
        if !bytes.is_empty() {
            return Err(Invalid::Encoding.into());
        }
        Ok(Own {
            transfers: draft.fill(&addresses)?,
            signatures,
            repeats,
        })
    }
}

/// The account that each of `prefixes` stands for, by the checksums at the front of `bytes`.
fn resolve(
    bytes: &mut &[u8],
    prefixes: &[u32],
    directory: &Directory,
) -> Result<Vec<Address>, RequestError> {
    let mut addresses = Vec::with_capacity(prefixes.len());
    if prefixes.is_empty() {
        return Ok(addresses);
    }

    let salt = u64::from_le_bytes(read_array(bytes)?);
    for group in prefixes.chunks(GROUP) {
        directory.prefetch(group);
        let (start, mut rivals) = (addresses.len(), Vec::new());
        for (place, &prefix) in group.iter().enumerate() {
            let mut holders = directory.holders(prefix);
            addresses.push(*holders.next().ok_or(RequestError::NotKept)?);
            rivals.extend(holders.map(|rival| (place, *rival)));
        }

        let checksum = u128::from_le_bytes(read_array(bytes)?);
        if !rivals.is_empty() {
            names::choose(salt, &mut addresses[start..], &rivals, checksum);
        }
    }
    Ok(addresses)
}
