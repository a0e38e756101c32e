//! Writing and reading the chunks of a state.

use crate::{
    Account, Address, Digest, Invalid, Lane, Manifest, State, encode,
    varint::{read_varint, write_varint},
};
use std::borrow::Cow;

/// The least that an account takes in a chunk.
const LEAST_BYTES: usize = 35;

/// What some accounts add up to, and the proof that they are in order.
#[derive(Debug, Default)]
struct Tally {
    last: Option<Lane>,
    transfers: u64,
    accounts: u64,
    supply: u128,
}

impl Tally {
    /// Counts the next account, and appends it to `bytes`.
    #[inline]
    fn write(&mut self, account: &Account, bytes: &mut Vec<u8>) {
        assert!(
            self.last.replace(account.lane()) < Some(account.lane()),
            "accounts come in order"
        );
        bytes.extend_from_slice(&account.address.0);
        // Most counters are small, and this takes 40 million accounts from 2.6 GB to 1.6.
        write_varint(bytes, account.next.into());
        write_varint(bytes, account.balance.into());
        write_varint(bytes, account.debited);
        self.transfers += account.next_slot().count();
        self.supply += u128::from(account.balance);
        self.accounts += 1;
    }
}

/// A stretch of a state's accounts. It can be encoded on any thread, before anyone knows where its chunks will end.
#[derive(Debug, Default)]
pub struct EncodedAccounts {
    bytes: Vec<u8>,
    lengths: Vec<u8>,
    first: Option<Lane>,
    tally: Tally,
}

impl EncodedAccounts {
    /// An empty stretch, with room for about so many `accounts`.
    pub fn with_capacity(accounts: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(accounts * LEAST_BYTES * 4 / 3),
            lengths: Vec::with_capacity(accounts),
            ..Self::default()
        }
    }

    /// Adds the next account.
    #[inline]
    pub fn push(&mut self, account: &Account) {
        let before = self.bytes.len();
        self.first.get_or_insert_with(|| account.lane());
        self.tally.write(account, &mut self.bytes);
        self.lengths.push((self.bytes.len() - before) as u8);
    }
}

/// Turns accounts, given in order of address, into the blobs of a state.
#[derive(Debug, Default)]
pub struct ChunkWriter {
    chunk_accounts: u64,
    chunk: Vec<u8>,
    manifest: Manifest,
    tally: Tally,
}

impl ChunkWriter {
    /// A writer of chunks of `chunk_accounts` accounts.
    pub fn new(chunk_accounts: u32) -> Self {
        Self {
            chunk_accounts: chunk_accounts.into(),
            ..Self::default()
        }
    }

    /// Adds the next account, and hands a full chunk to `put`.
    pub fn push(&mut self, account: &Account, put: &mut impl FnMut(Digest, &[u8])) {
        self.tally.write(account, &mut self.chunk);
        if self.tally.accounts.is_multiple_of(self.chunk_accounts) {
            self.end_chunk(put);
        }
    }

    /// Adds the next `stretches`. `put_all` gets every chunk that they fill, so that it can hash and store them side by
    /// side. It returns their names, in order.
    pub fn extend(
        &mut self,
        stretches: &[EncodedAccounts],
        put_all: impl FnOnce(&[Cow<[u8]>]) -> Vec<Digest>,
    ) {
        let mut full = Vec::new();
        for stretch in stretches.iter().filter(|stretch| stretch.first.is_some()) {
            assert!(self.tally.last < stretch.first, "accounts come in order");
            self.tally.last = stretch.tally.last;
            self.tally.transfers += stretch.tally.transfers;
            self.tally.supply += stretch.tally.supply;

            let (mut bytes, mut lengths) = (&stretch.bytes[..], &stretch.lengths[..]);
            while !lengths.is_empty() {
                let room =
                    (self.chunk_accounts - self.tally.accounts % self.chunk_accounts) as usize;
                let (taken, part);
                (taken, lengths) = lengths.split_at(room.min(lengths.len()));
                (part, bytes) = bytes.split_at(taken.iter().copied().map(usize::from).sum());
                self.tally.accounts += taken.len() as u64;

                if taken.len() == room && self.chunk.is_empty() {
                    full.push(Cow::Borrowed(part));
                    continue;
                }
                self.chunk.extend_from_slice(part);
                if taken.len() == room {
                    full.push(Cow::Owned(std::mem::take(&mut self.chunk)));
                }
            }
        }

        let names = put_all(&full);
        assert_eq!(names.len(), full.len(), "each chunk has a name");
        self.manifest.extend(names);
    }

    /// The sum of the balances so far.
    pub fn supply(&self) -> u128 {
        self.tally.supply
    }

    /// Hands the last chunk and the manifest to `put`.
    pub fn finish(mut self, put: &mut impl FnMut(Digest, &[u8])) -> State {
        if !self.chunk.is_empty() {
            self.end_chunk(put);
        }
        let bytes = encode(&self.manifest);
        let manifest = Digest::of(&[&bytes]);
        put(manifest, &bytes);
        State {
            transfers: self.tally.transfers,
            accounts: self.tally.accounts,
            manifest,
        }
    }

    fn end_chunk(&mut self, put: &mut impl FnMut(Digest, &[u8])) {
        let name = Digest::of(&[&self.chunk]);
        put(name, &self.chunk);
        self.manifest.push(name);
        self.chunk.clear();
    }
}

/// The accounts in a chunk.
pub fn decode_chunk(mut bytes: &[u8]) -> Result<Vec<Account>, Invalid> {
    let mut accounts = Vec::with_capacity(bytes.len() / LEAST_BYTES);
    while !bytes.is_empty() {
        let address;
        (address, bytes) = bytes.split_first_chunk().ok_or(Invalid::Encoding)?;
        let next = read_varint(&mut bytes)?;
        let balance = read_varint(&mut bytes)?;
        accounts.push(Account {
            address: Address(*address),
            next,
            balance,
            debited: read_varint(&mut bytes)?,
        });
    }
    Ok(accounts)
}

#[test]
fn stretches_of_any_length_make_the_same_blobs_as_single_accounts() {
    let accounts = Vec::from_iter((0..40u8).map(|number| Account {
        address: Address([number; 32]),
        next: number.into(),
        balance: 1 << number,
        debited: 1 << (3 * number),
    }));
    for (chunk_accounts, length) in [1, 4, 7, 40, 64]
        .into_iter()
        .flat_map(|chunk| [1, 3, 8, 40].map(|length| (chunk, length)))
    {
        let (mut writer, mut expected) = (ChunkWriter::new(chunk_accounts), Vec::new());
        let mut put = |_, bytes: &[u8]| expected.push(bytes.to_vec());
        accounts
            .iter()
            .for_each(|account| writer.push(account, &mut put));
        let whole = (writer.supply(), writer.finish(&mut put));

        let (mut writer, mut blobs) = (ChunkWriter::new(chunk_accounts), Vec::new());
        let stretches = Vec::from_iter(accounts.chunks(length).flat_map(|accounts| {
            let mut stretch = EncodedAccounts::default();
            accounts.iter().for_each(|account| stretch.push(account));
            [stretch, EncodedAccounts::default()]
        }));
        for stretches in stretches.chunks(3) {
            writer.extend(stretches, |chunks| {
                blobs.extend(chunks.iter().map(|chunk| chunk.to_vec()));
                chunks.iter().map(|chunk| Digest::of(&[chunk])).collect()
            });
        }
        let in_parts = (
            writer.supply(),
            writer.finish(&mut |_, bytes| blobs.push(bytes.to_vec())),
        );
        assert_eq!((in_parts, blobs), (whole, expected));
    }
}
