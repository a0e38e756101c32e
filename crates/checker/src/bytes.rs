//! The protocol's formats, read by hand. Malformed bytes give `None`.

use crate::{Address, ValidatorId};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use std::fmt;

pub type Hash = [u8; 32];

pub fn hash(parts: &[&[u8]]) -> Hash {
    parts
        .iter()
        .fold(Sha256::new(), |hasher, part| hasher.chain_update(part))
        .finalize()
        .into()
}

/// The first `N` of `bytes`.
pub fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes
        .first_chunk()
        .expect("the prefix is shorter than the whole")
}

/// Enough of an address to find it in a log.
pub fn name(address: &Address) -> String {
    hex::encode(&address[..6])
}

/// The bytes not yet read.
pub struct Reader<'a>(&'a [u8]);

/// What `read` makes of `bytes`, if it uses them all.
pub fn parse<'a, T>(bytes: &'a [u8], read: impl FnOnce(&mut Reader<'a>) -> Option<T>) -> Option<T> {
    let mut reader = Reader(bytes);
    read(&mut reader).filter(|_| reader.0.is_empty())
}

impl<'a> Reader<'a> {
    pub fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N).map(prefix)
    }

    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_le_bytes)
    }

    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_le_bytes)
    }

    pub fn u64(&mut self) -> Option<u64> {
        self.array().map(u64::from_le_bytes)
    }

    pub fn u128(&mut self) -> Option<u128> {
        self.array().map(u128::from_le_bytes)
    }

    pub fn list<T>(&mut self, mut read: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.u32()?).map(|_| read(self)).collect()
    }
}

/// A sender and a sequence.
pub type Slot = (Address, u64);

/// A sequence's low bits count within its lane.
pub const COUNT: u64 = (1 << 40) - 1;

/// Slot 0 of the lane that `slot` is in.
pub fn lane_of(slot: Slot) -> Slot {
    (slot.0, slot.1 & !COUNT)
}

/// What stands for the lane of `slot` wherever lanes are kept apart. For lane 0 it is the account, and for any it has the
/// account's [`name`].
pub fn lane_key((mut account, sequence): Slot) -> Address {
    let [.., low, high, _] = sequence.to_le_bytes();
    account[14] ^= low;
    account[15] ^= high;
    account
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub sender: Address,
    pub sequence: u64,
    pub recipient: Address,
    pub amount: u64,
    /// Its base if it is an opening, and otherwise zero.
    pub base: u128,
    pub id: Hash,
}

impl Transfer {
    pub fn new(bytes: &[u8; 96]) -> Self {
        let sequence = u64::from_le_bytes(prefix(&bytes[32..]));
        let opens = sequence > 0 && sequence & COUNT == 0;
        Self {
            base: if opens {
                u128::from_le_bytes(prefix(&bytes[80..]))
            } else {
                0
            },
            sender: prefix(bytes),
            sequence,
            recipient: prefix(&bytes[40..]),
            amount: u64::from_le_bytes(prefix(&bytes[72..])),
            id: hash(&[&[2], bytes]),
        }
    }

    pub fn read(reader: &mut Reader) -> Option<Self> {
        Some(Self::new(&reader.array()?))
    }

    pub fn slot(&self) -> Slot {
        (self.sender, self.sequence)
    }

    pub fn opens(&self) -> bool {
        self.sequence > 0 && self.sequence & COUNT == 0
    }

    /// What it adds to its row's debits. An opening's row begins at its base.
    pub fn debit(&self) -> u128 {
        self.base.saturating_add(self.amount.into())
    }
}

impl fmt::Display for Transfer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}#{} ({} to {})",
            name(&self.sender),
            self.sequence,
            self.amount,
            name(&self.recipient)
        )
    }
}

/// The time of issue, the number of leaves, that of the committee, the root and the signatures' hash, as they are signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Header(pub [u8; 76]);

impl Header {
    pub fn read(reader: &mut Reader) -> Option<Self> {
        reader.array().map(Self)
    }

    pub fn leaves(&self) -> u32 {
        u16::from_le_bytes(prefix(&self.0[8..])).into()
    }

    pub fn committee(&self) -> u16 {
        u16::from_le_bytes(prefix(&self.0[10..]))
    }

    pub fn root(&self) -> Hash {
        prefix(&self.0[12..])
    }
}

/// A transfer, and where a batch holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    pub transfer: Transfer,
    pub run: u16,
    pub offset: u16,
}

impl Placed {
    /// The running hash after this transfer, and its leaf.
    fn hashes(&self, prior: &Hash) -> (Hash, Hash) {
        let running = hash(&[&[3], prior, &self.transfer.id]);
        (
            running,
            hash(&[
                &[0],
                &self.run.to_le_bytes(),
                &self.offset.to_le_bytes(),
                &running,
            ]),
        )
    }
}

/// Reads a batch, unless it does not match its header.
pub fn read_batch(reader: &mut Reader) -> Option<(Header, Vec<Placed>)> {
    let header = Header::read(reader)?;
    let transfers = reader.list(Transfer::read)?;
    let mut placed = Vec::new();
    let mut leaves = Vec::new();
    for (transfers, run) in transfers
        .chunk_by(|a, b| a.sender == b.sender)
        .zip(0..u16::MAX)
    {
        let mut running = [0; 32];
        for (&transfer, offset) in transfers.iter().zip(0..u16::MAX) {
            let place = Placed {
                transfer,
                run,
                offset,
            };
            let leaf = &mut [0; 32];
            (running, *leaf) = place.hashes(&running);
            placed.push(place);
            leaves.push(*leaf);
        }
    }
    (root(&leaves)? == header.root()).then_some((header, placed))
}

// This follows RFC 6962's recursion, from the top down. The system builds its trees from the bottom
// up, so the two are unlikely to share a bug.
fn root(leaves: &[Hash]) -> Option<Hash> {
    if leaves.len() < 2 {
        return leaves.first().copied();
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    Some(hash(&[&[1], &root(left)?, &root(right)?]))
}

/// The root that `path` gives for leaf `index` of `leaves`.
pub fn climb(leaf: Hash, index: u64, leaves: u64, path: &[Hash]) -> Option<Hash> {
    let Some((sibling, below)) = path.split_last() else {
        return (index == 0 && leaves == 1).then_some(leaf);
    };
    let half = (leaves > 1).then(|| leaves.next_power_of_two() / 2)?;
    Some(if index < half {
        hash(&[&[1], &climb(leaf, index, half, below)?, sibling])
    } else {
        hash(&[
            &[1],
            sibling,
            &climb(leaf, index - half, leaves - half, below)?,
        ])
    })
}

/// It is not hashed until it is wanted, since it may be another checker's share.
pub struct Inclusion<'a> {
    transfer: &'a [u8],
    run: u16,
    /// The recipient, amount and reference of each transfer before it that the receipt or bundle has not yet given.
    earlier: &'a [[u8; 56]],
    leaf: u32,
    path: &'a [Hash],
    /// The path of the run's first transfer, if that is among `earlier`.
    first_path: &'a [Hash],
}

impl<'a> Inclusion<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let transfer = reader.take(96)?;
        let run = reader.u16()?;
        let count = reader.u32()?;
        let earlier = reader.take(56 * count as usize)?.as_chunks().0;
        let leaf = reader.u32()?;
        let height = reader.u32()?;
        let path = reader.take(32 * height as usize)?.as_chunks().0;
        let height = reader.u32()?;
        let first_path = reader.take(32 * height as usize)?.as_chunks().0;
        Some(Self {
            transfer,
            run,
            earlier,
            leaf,
            path,
            first_path,
        })
    }

    pub fn sender(&self) -> Address {
        prefix(self.transfer)
    }

    /// Whether `next`, which follows this in a bundle, leaves out this and what comes before it.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        self.run == next.run && self.leaf < next.leaf
    }

    /// The earlier transfers that it lists, and then its own.
    fn transfers(&self) -> impl Iterator<Item = Transfer> {
        let sequence = u64::from_le_bytes(prefix(&self.transfer[32..]));
        let earlier = self
            .earlier
            .iter()
            .zip((1..=self.earlier.len() as u64).rev())
            .map(move |(rest, back)| {
                let bytes = [
                    &self.sender()[..],
                    &sequence.wrapping_sub(back).to_le_bytes(),
                    rest,
                ]
                .concat();
                Transfer::new(&prefix(&bytes))
            });
        earlier.chain([Transfer::new(&prefix(self.transfer))])
    }
}

/// What an inclusion shows.
pub struct Shown {
    /// The earlier transfers that it lists, and then its own.
    pub transfers: Vec<Placed>,
    /// Whether its paths lead from them to the root.
    pub is_included: bool,
}

/// Follows inclusions that continue each other, from the start of their run, in the batch that has `header`.
pub fn follow_run(inclusions: &[Inclusion], header: &Header) -> Vec<Shown> {
    let mut running = [0; 32];
    let mut offset = 0u16;
    let follow = |inclusion: &Inclusion| {
        let mut transfers = Vec::new();
        let mut leaf = [0; 32];
        for transfer in inclusion.transfers() {
            let placed = Placed {
                transfer,
                run: inclusion.run,
                offset,
            };
            (running, leaf) = placed.hashes(&running);
            transfers.push(placed);
            offset = offset.saturating_add(1);
        }

        let leads_to_root = |leaf, index: u32, path| {
            climb(leaf, index.into(), header.leaves().into(), path) == Some(header.root())
        };
        let has_first_path = match transfers[..] {
            [first @ Placed { offset: 0, .. }, .., last] => {
                let index = inclusion.leaf.wrapping_sub(last.offset.into());
                leads_to_root(first.hashes(&[0; 32]).1, index, inclusion.first_path)
            }
            _ => inclusion.first_path.is_empty(),
        };
        Shown {
            transfers,
            is_included: has_first_path && leads_to_root(leaf, inclusion.leaf, inclusion.path),
        }
    };
    inclusions.iter().map(follow).collect()
}

pub struct Vote<'a> {
    pub voter: ValidatorId,
    /// Four bytes for each: the run, and how much of it was accepted.
    pub shortfalls: &'a [u8],
    pub signature: [u8; 64],
}

impl<'a> Vote<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let voter = reader.u16()?;
        let count = reader.u32()?;
        Some(Self {
            voter,
            shortfalls: reader.take(4 * count as usize)?,
            signature: reader.array()?,
        })
    }

    pub fn covers(&self, placed: &Placed) -> bool {
        self.shortfalls.chunks_exact(4).all(|shortfall| {
            prefix(shortfall) != placed.run.to_le_bytes()
                || placed.offset < u16::from_le_bytes(prefix(&shortfall[2..]))
        })
    }
}

/// An account's next sequence, all that it received, and all that it sent.
pub type Counters = [u128; 3];
pub const NEXT: usize = 0;
pub const CREDITED: usize = 1;
pub const DEBITED: usize = 2;

pub struct Witness {
    pub signer: ValidatorId,
    pub counters: Counters,
    pub undecided: bool,
    /// The leaf that holds the query and these counters.
    pub leaf: Hash,
    pub path: Vec<Hash>,
    pub signature: [u8; 64],
}

impl Witness {
    pub fn read(reader: &mut Reader, query: &[u8]) -> Option<Self> {
        let signer = reader.u16()?;
        let said = reader.take(41)?;
        let (counters, undecided) = parse(said, |said| {
            Some((
                [said.u64()?.into(), said.u128()?, said.u128()?],
                said.array()? != [0],
            ))
        })?;
        let leaf = hash(&[&[0], query, said]);
        let path = reader.list(Reader::array)?;
        Some(Self {
            signer,
            counters,
            undecided,
            leaf,
            path,
            signature: reader.array()?,
        })
    }
}
