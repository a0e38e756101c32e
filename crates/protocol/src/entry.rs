//! Entries: what validators learn, number in their feeds, and pass on. Each proves itself, so it does
//! not matter who brings one.

use crate::{
    Address, Batch, Certificate, Digest, Generation, Header, Invalid, Life, Millis, Network,
    Protocol, Receipt, Slot, Statement, Transfer, ValidatorId, Verify, crypto::tag, encode,
    invalid::require,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, sync::Arc};
use utoipa::ToSchema;

/// A point in one validator's feed: all that it had recorded before `index`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Position {
    /// It changes whenever the validator recovers, and is at first zero. Indexes of different incarnations are unrelated.
    #[schema(value_type = u64)]
    pub incarnation: Millis,
    /// How many records its log had held, votes included.
    pub index: u64,
}

impl Position {
    /// The bit of `incarnation` that [`Self::as_former`] sets. No time has it.
    const FORMER: Millis = 1 << 63;

    /// This position, for a reader that knows that its incarnation has ended. A validator whose log has outlived that
    /// incarnation, as it does a reboot, reads on from here. Any other takes it for an unknown one, and reads from the start.
    pub fn as_former(self) -> Self {
        let incarnation = self.incarnation | Self::FORMER;
        Self {
            incarnation,
            ..self
        }
    }

    /// The incarnation that it names, if it came from [`Self::as_former`].
    pub fn former_incarnation(self) -> Option<Millis> {
        self.incarnation.checked_sub(Self::FORMER)
    }

    /// That of the key whose feed this is. A life names its own feed, and every time of day is of generation 0.
    pub fn generation(self) -> Generation {
        Life::try_from(self.incarnation & !Self::FORMER).map_or(0, Life::generation)
    }

    /// Whether a reader of a feed that has got this far has read all that came before `target`.
    pub fn has_reached(self, target: Self) -> bool {
        self.incarnation == target.incarnation && self.index >= target.index
    }
}

impl Statement for Position {
    const DOMAIN: &'static str = "lantern/position";

    fn key<'a>(&self, network: &'a Network, signer: ValidatorId) -> Result<&'a Address, Invalid> {
        // Under the older rules a validator may sign any number, and gateways of 0.2.0 pass that on with honest ones.
        let has_lives = network.protocol() >= Protocol::LINEUPS;
        network.key_of_generation(signer, if has_lives { self.generation() } else { 0 })
    }
}

/// A receipt, with the transfers that it proves written out. Its bytes are the receipt's alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ProvedRun {
    receipt: Receipt,
    #[borsh(skip)]
    transfers: Vec<Transfer>,
}

impl ProvedRun {
    /// The receipt, which is for the last of the transfers.
    pub fn receipt(&self) -> &Receipt {
        &self.receipt
    }
}

impl From<Receipt> for ProvedRun {
    fn from(receipt: Receipt) -> Self {
        Self {
            transfers: receipt.inclusion.transfers().collect(),
            receipt,
        }
    }
}

impl BorshDeserialize for ProvedRun {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Receipt::deserialize_reader(reader).map(Self::from)
    }
}

/// Identifies what an entry proves, and not the proof. Two certificates of different votes that
/// cover the same transfers share an id, so a follower fetches only one of them.
pub type EntryId = Digest;

/// Some of a batch's leaves: a bit for each, from the lowest bit of the first word.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaves(pub Vec<u64>);

impl Leaves {
    /// Every leaf of the batch that has `header`.
    pub fn all(header: &Header) -> Self {
        let leaves = u32::from(header.leaves);
        let word = |first: u32| u64::MAX >> (first + 64).saturating_sub(leaves);
        Self((0..leaves).step_by(64).map(word).collect())
    }

    /// How many there are.
    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Whether `leaf`, which must have a bit, is one of them.
    #[inline]
    pub fn contains(&self, leaf: usize) -> bool {
        self.0[leaf / 64] >> (leaf % 64) & 1 == 1
    }

    /// Takes out `leaf`, which must have a bit.
    #[inline]
    pub fn remove(&mut self, leaf: usize) {
        self.0[leaf / 64] &= !(1 << (leaf % 64));
    }
}

/// Which transfers of a batch a certificate covers, without the votes that prove it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSet {
    /// The batch.
    pub header: Header,
    /// The leaves that are not certified, with trailing zero words dropped. The votes' shortfalls
    /// say the same, but they can say it in many ways and at great length. This form is canonical,
    /// so it can be hashed, and is at most a kilobyte.
    pub left_out: Leaves,
}

impl CertifiedSet {
    fn new(header: Header, certified: &[Range<usize>]) -> Self {
        let mut left_out = Leaves::all(&header);
        certified
            .iter()
            .cloned()
            .flatten()
            .for_each(|leaf| left_out.remove(leaf));
        while left_out.0.pop_if(|word| *word == 0).is_some() {}
        Self { header, left_out }
    }

    /// The id of every entry that has this certified set.
    pub fn id(&self) -> EntryId {
        // A validator computes thousands of ids a second, so the buffer is sized once, by estimate.
        let mut bytes = Vec::with_capacity(self.weight());
        borsh::to_writer(&mut bytes, &(0u8, self)).expect("writing to a vector cannot fail");
        Digest::of(&[tag::ENTRY, &bytes])
    }

    /// Those of the leaves in `among` that its entries certify.
    pub fn covered(&self, among: Leaves) -> impl Iterator<Item = usize> {
        among.0.into_iter().enumerate().flat_map(|(at, word)| {
            let mut word = word & !self.left_out.0.get(at).unwrap_or(&0);
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros())?;
                word &= word - 1;
                Some(64 * at + bit as usize)
            })
        })
    }

    /// Roughly how many bytes it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.left_out.0)
    }
}

/// How a feed names an entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Listing {
    /// By its id alone.
    Id(EntryId),
    /// By its certified set. A follower that has already settled those transfers, under another
    /// certificate, can then see that it need not fetch the entry.
    CertifiedSet(CertifiedSet),
    /// A receipt, by its id and the last slot that it proves. A follower that has settled that slot need not fetch it. Nothing
    /// binds the two together, so that holds only for the feed that lists them. This came with version 6 of the wire.
    Receipt(EntryId, Slot),
}

impl Listing {
    /// The entry's id.
    pub fn id(&self) -> EntryId {
        match self {
            Self::Id(id) | Self::Receipt(id, _) => *id,
            Self::CertifiedSet(certified_set) => certified_set.id(),
        }
    }

    /// The entry's certified set, if that is given.
    pub fn certified_set(&self) -> Option<&CertifiedSet> {
        if let Self::CertifiedSet(certified_set) = self {
            Some(certified_set)
        } else {
            None
        }
    }
}

/// A proof that some transfers are certified, with those transfers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// The transfers of a batch that a certificate covers are final.
    Batch(Arc<Batch>, Certificate),
    /// One run is final, from its start through a receipt's transfer.
    Receipt(Box<ProvedRun>),
    // Tag 2 is reserved, on the wire and in the log.
}

impl From<Receipt> for Entry {
    fn from(receipt: Receipt) -> Self {
        Self::Receipt(Box::new(receipt.into()))
    }
}

impl Entry {
    /// The id of a valid entry.
    pub fn id(&self, network: &Network) -> EntryId {
        self.listing(network).id()
    }

    /// How a feed names a valid entry.
    pub fn listing(&self, network: &Network) -> Listing {
        self.listing_from(&self.certified(network))
    }

    /// The same, for a caller that has worked out what is [`certified`](Self::certified).
    pub fn listing_from(&self, certified: &[Range<usize>]) -> Listing {
        match self {
            Self::Batch(batch, _) => {
                Listing::CertifiedSet(CertifiedSet::new(batch.header(), certified))
            }
            Self::Receipt(run) => Listing::Receipt(
                Digest::of(&[tag::ENTRY, &encode(&(1u8, &run.transfers))]),
                run.receipt.transfer().slot(),
            ),
        }
    }

    /// The transfers that it carries, certified or not.
    pub fn transfers(&self) -> &[Transfer] {
        match self {
            Self::Batch(batch, _) => batch.transfers(),
            Self::Receipt(run) => &run.transfers,
        }
    }

    /// Which of [`Self::transfers`] a valid entry certifies: ranges that are not empty, each of one sender's consecutive transfers.
    pub fn certified(&self, network: &Network) -> Vec<Range<usize>> {
        match self {
            Self::Batch(batch, certificate) => batch
                .prefixes(&certificate.shortfalls(network))
                .filter(|run| !run.is_empty())
                .collect(),
            Self::Receipt(run) => std::iter::once(0..run.transfers.len()).collect(),
        }
    }
}

impl Verify for Entry {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        match self {
            Self::Batch(batch, certificate) => {
                require(batch.header() == certificate.header, Invalid::Root)?;
                certificate.verify(network)
            }
            Self::Receipt(run) => run.receipt.verify(network),
        }
    }
}
