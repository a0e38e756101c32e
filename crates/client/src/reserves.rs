//! Proof of reserves: what some accounts held at a checkpoint, and that someone has their keys. It verifies offline.
//!
//! A quorum signed the checkpoint, which names its manifest, which names each chunk of the state. A proof holds the chunks in
//! which its accounts lie. Rows are in order of address, so it also shows that no other chunk could hold one of them: each
//! balance is exact, and all are of one moment. Money that moved between the accounts counts once.

use crate::wallet::is_blank;
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{
    Account, Address, Backend, Checkpoint, Claim, Digest, Invalid, Lane, MAX_BATCH, Manifest,
    Network, Signable, Signature, Verify as _, decode_chunk, encode,
};
use std::{
    collections::HashSet,
    io::{self, Read, Write},
};
use unicode_normalization::UnicodeNormalization as _;

/// Nothing else is signed under this domain, so no challenge can be made into a transfer, a link or a vote.
const DOMAIN: &str = "lantern/control";

/// A proof's first bytes, with the version of its format.
const MAGIC: &[u8] = b"lantern reserves 1\n";

/// An auditor's words, which an account signs to show that its key is at hand.
#[derive(Clone, Copy, Debug)]
pub struct Challenge {
    /// For the [tidy](Self::tidy) text.
    tidy: [u8; 64],
    /// For the text as it came, which is what release 0.3.0 signs.
    verbatim: [u8; 64],
}

impl Challenge {
    /// The challenge that has this `text`, on `network`. Texts that look the same are one challenge, whatever their line ends,
    /// their spacing and the encoding of their accents.
    pub fn new(network: &Network, text: &str) -> Self {
        Self {
            tidy: Self::verbatim(network, &Self::tidy(text)).tidy,
            ..Self::verbatim(network, text)
        }
    }

    /// The one that has just these bytes, as release 0.3.0 signed it.
    pub fn verbatim(network: &Network, text: &str) -> Self {
        let bytes = [network.id().0, Digest::of(&[text.as_bytes()]).0].concat();
        let verbatim = bytes.try_into().expect("it is two hashes");
        Self {
            tidy: verbatim,
            verbatim,
        }
    }

    /// The spelling of `text` that is signed.
    pub fn tidy(text: &str) -> String {
        let marks = text.chars().filter(|c| c.is_whitespace() || !is_blank(*c));
        Vec::from_iter(String::from_iter(marks.nfc()).split_whitespace()).join(" ")
    }

    /// What an account signs.
    pub fn signable(&self) -> Signable {
        Signable::new(DOMAIN, &self.tidy)
    }

    /// The first of `accounts` that has a signature, and one that is wrong for both spellings.
    pub fn first_forged(&self, accounts: &[Listing]) -> Option<Address> {
        let all_signed = |accounts: &[Listing], message: &[u8; 64]| {
            let claims = accounts.iter().filter_map(|(signer, signature)| {
                Some(Claim {
                    signer,
                    message,
                    signature: signature.as_ref()?,
                })
            });
            Backend::default().verify(DOMAIN, &Vec::from_iter(claims))
        };
        let is_bad =
            |some: &&[Listing]| !all_signed(some, &self.tidy) && !all_signed(some, &self.verbatim);
        // A batch may be bad only because it mixes the spellings.
        let suspects = accounts.chunks(MAX_BATCH).filter(is_bad);
        let forged = suspects.flat_map(|some| some.chunks(1)).find(is_bad)?;
        Some(forged[0].0)
    }
}

/// An account, and its signature on a [`Challenge`] if it gave one.
pub type Listing = (Address, Option<Signature>);

/// Why a proof shows nothing.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum ReservesError {
    #[error("it is no proof of reserves, or it is cut short")]
    Malformed,
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("it leaves out a part of the ledger in which {0} may lie")]
    LeftOut(Address),
    #[error(
        "so many of the keys that signed its checkpoint have been replaced that it could be forged; ask for a new proof"
    )]
    Retired,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ReservesError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Self::Malformed,
            _ => Self::Io(error),
        }
    }
}

/// The first of `accounts`, which are in order, from `low` through `high`.
fn first_between(accounts: &[Listing], low: Address, high: Address) -> Option<Address> {
    let first = accounts.get(accounts.partition_point(|it| it.0 < low))?;
    Some(first.0).filter(|&first| first <= high)
}

const LOWEST: Address = Address([0; 32]);
const HIGHEST: Address = Address([u8::MAX; 32]);

/// Writes a proof as the chunks of a state arrive. After [`MAGIC`] come, in Borsh, the checkpoint, the manifest, the accounts
/// in order, and then each chunk or nothing.
pub struct ReservesWriter<'a, W> {
    out: W,
    accounts: &'a [Listing],
    /// Addresses whose chunks it has too, though it does not list them.
    unlisted: &'a [Listing],
    /// The chunk that waits for the next one's first address, and its own last.
    waiting: Option<(Vec<u8>, Address)>,
    /// The last address before that chunk.
    before: Address,
}

impl<'a, W: Write> ReservesWriter<'a, W> {
    /// Begins the proof for `accounts`, which must be distinct and in order.
    pub fn new(
        mut out: W,
        checkpoint: &Checkpoint,
        manifest: &Manifest,
        accounts: &'a [Listing],
    ) -> io::Result<Self> {
        out.write_all(MAGIC)?;
        (checkpoint, manifest, accounts).serialize(&mut out)?;
        Ok(Self {
            out,
            accounts,
            unlisted: &[],
            waiting: None,
            before: LOWEST,
        })
    }

    /// Has the proof [show](Reserves::sum_shown) the balances of `unlisted` too, which are in order, and are none of its accounts.
    pub fn showing(self, unlisted: &'a [Listing]) -> Self {
        Self { unlisted, ..self }
    }

    /// Takes the manifest's next chunk.
    pub fn add(&mut self, chunk: Vec<u8>) -> Result<(), ReservesError> {
        let rows = decode_chunk(&chunk)?;
        let (first, last) = rows.first().zip(rows.last()).ok_or(Invalid::Size)?;
        self.write_waiting(first.address)?;
        self.waiting = Some((chunk, last.address));
        Ok(())
    }

    /// Ends the proof, once it has had every chunk.
    pub fn finish(mut self) -> io::Result<W> {
        self.write_waiting(HIGHEST)?;
        Ok(self.out)
    }

    fn write_waiting(&mut self, after: Address) -> io::Result<()> {
        let Some((chunk, last)) = self.waiting.take() else {
            return Ok(());
        };
        let lies_here = |some| first_between(some, self.before, after).is_some();
        let is_needed = lies_here(self.accounts) || lies_here(self.unlisted);
        self.before = last;
        is_needed.then_some(chunk).serialize(&mut self.out)
    }
}

/// What one account had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// All of it. This is zero if it had never been paid.
    pub balance: u128,
    /// What it could spend, which is neither its reserve nor anything in a closed lane.
    pub spendable: u64,
}

/// A proof whose balances have been verified. Its signatures have not: see [`Challenge::first_forged`].
#[derive(Clone, Debug)]
pub struct Reserves {
    /// The checkpoint, whose claim has the date.
    pub checkpoint: Checkpoint,
    /// The accounts, each once.
    pub accounts: Vec<Listing>,
    /// What each had.
    pub holdings: Vec<Holding>,
    /// The lanes that they had.
    pub lanes: Vec<Lane>,
}

impl Reserves {
    /// Reads a proof, and checks it against `network`.
    pub fn verify(network: &Network, proof: impl Read) -> Result<Self, ReservesError> {
        Self::read(network, proof, |_| ())
    }

    /// The sum of the balances that a proof shows for `addresses`, whether or not it lists them.
    pub fn sum_shown(
        network: &Network,
        proof: impl Read,
        addresses: &HashSet<Address>,
    ) -> Result<u128, ReservesError> {
        let mut sum = 0;
        Self::read(network, proof, |row| {
            if addresses.contains(&row.address) {
                sum += u128::from(row.balance);
            }
        })?;
        Ok(sum)
    }

    fn read(
        network: &Network,
        mut proof: impl Read,
        mut see: impl FnMut(&Account),
    ) -> Result<Self, ReservesError> {
        let mut magic = [0; MAGIC.len()];
        proof.read_exact(&mut magic)?;
        if magic != MAGIC {
            return Err(ReservesError::Malformed);
        }
        let checkpoint = Checkpoint::deserialize_reader(&mut proof)?.verified(network)?;
        if network.could_be_forged(checkpoint.claim.lineup.committee) {
            return Err(ReservesError::Retired);
        }
        let manifest = Manifest::deserialize_reader(&mut proof)?;
        if Digest::of(&[&encode(&manifest)]) != checkpoint.claim.state.manifest {
            return Err(Invalid::Root.into());
        }
        let accounts = Vec::<Listing>::deserialize_reader(&mut proof)?;
        if !accounts.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(Invalid::Order.into());
        }
        if accounts.iter().any(|it| it.0.is_weak()) {
            return Err(Invalid::WeakKey.into());
        }

        let check_gap = |from: Option<Address>, to| match from {
            Some(from) => first_between(&accounts, from, to).map(ReservesError::LeftOut),
            None => None,
        };
        let mut holdings = vec![Holding::default(); accounts.len()];
        let (mut last, mut gap, mut lanes) = (LOWEST, None, Vec::new());
        for name in manifest {
            let Some(chunk) = Option::<Vec<u8>>::deserialize_reader(&mut proof)? else {
                gap = Some(last);
                continue;
            };
            if Digest::of(&[&chunk]) != name {
                return Err(Invalid::Root.into());
            }
            for row in decode_chunk(&chunk)? {
                check_gap(gap.take(), row.address).map_or(Ok(()), Err)?;
                last = row.address;
                see(&row);
                if let Ok(index) = accounts.binary_search_by_key(&last, |it| it.0) {
                    lanes.push(row.lane());
                    holdings[index].balance += u128::from(row.balance);
                    // An account's highest lane comes last.
                    holdings[index].spendable =
                        row.balance.saturating_sub(network.parameters().reserve);
                }
            }
        }
        check_gap(gap, HIGHEST).map_or(Ok(()), Err)?;
        if proof.read(&mut [0])? > 0 {
            return Err(ReservesError::Malformed);
        }
        Ok(Self {
            checkpoint: checkpoint.into_inner(),
            accounts,
            holdings,
            lanes,
        })
    }
}
