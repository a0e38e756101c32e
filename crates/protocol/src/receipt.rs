//! Receipts: what a merchant hands goods over on. One verifies offline, against the committee alone.
//!
//! A receipt holds its run from the start, and proves every transfer in it. That is needed because
//! a transfer settles only after those before it, and validators that lose their disks may forget
//! which those were. A shorter receipt, which named its predecessors only by a hash, could be valid
//! and yet never settle.
//!
//! It also has the Merkle paths of its first and last transfers, from which the path of every
//! transfer between them can be computed. So each earlier recipient in the run can be given a
//! receipt of their own, even if the batch itself is lost.

mod abridged;
mod earlier;
mod longest;

pub use earlier::{Earlier, Predecessor};
pub use longest::Longest;

use crate::{
    Batch, Certificate, Digest, Header, Invalid, Network, Transfer, Verified, Verify,
    batch::{Leaf, running_hash, tree},
    invalid::require,
    merkle::{self, Span, Tree},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{cell::OnceCell, ops::Range, sync::Arc};
use utoipa::ToSchema;

/// A transfer, those before it in its run, and where it lies in a batch.
///
/// Those of one run share their memory, so they are cheap to clone. But each one encodes its whole run, of up to 229 KB.
/// To store or send many, encode a [`Bundle`].
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Inclusion {
    /// The transfer.
    pub transfer: Transfer,
    /// Its run's index in the batch.
    pub run: u16,
    /// The transfers before it, from the start of the run.
    #[schema(value_type = Vec<Predecessor>)]
    pub earlier: Earlier,
    /// Its index in the batch.
    pub leaf: u32,
    /// The Merkle path from that leaf to the header's root.
    pub path: Vec<Digest>,
    /// The Merkle path of the run's first transfer. It is empty if that is this one.
    #[schema(value_type = Vec<Digest>)]
    pub first_path: Arc<[Digest]>,
}

impl Inclusion {
    /// The transfer's index in its run.
    pub fn offset(&self) -> u16 {
        self.earlier.len() as u16
    }

    /// The run, from its start through this transfer.
    pub fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.predecessors(0).chain([self.transfer])
    }

    /// Checks that `certificate` certifies the transfer. Many can share one certificate's cost this way.
    pub fn verify_in(
        &self,
        network: &Network,
        certificate: &Verified<Certificate>,
    ) -> Result<(), Invalid> {
        check_all(network, std::slice::from_ref(self), certificate)
    }

    pub(crate) fn check_path(&self, header: &Header) -> Result<(), Invalid> {
        self.check_path_after(self.hash_predecessors(0, Digest::default()), header)
    }

    /// The sequence at which the run starts. A forged one may wrap round, and then matches no batch.
    fn first_sequence(&self) -> u64 {
        self.transfer.sequence.wrapping_sub(self.offset().into())
    }

    /// The earlier transfers, from the offset `from` on.
    fn predecessors(&self, from: usize) -> impl Iterator<Item = Transfer> {
        (from..self.earlier.len()).map(|offset| {
            let sequence = self.first_sequence().wrapping_add(offset as u64);
            self.earlier[offset].at(self.transfer.sender, sequence)
        })
    }

    /// The running hash of all the earlier transfers, given that of the first `known` of them.
    fn hash_predecessors(&self, known: usize, hash: Digest) -> Digest {
        running_hash(hash, self.predecessors(known).map(|transfer| transfer.id()))
    }

    /// Whether its earlier transfers are known, without comparing them, to begin with those of `other`.
    fn extends(&self, other: &Self) -> bool {
        self.earlier.extends(&other.earlier)
            && self.transfer.sender == other.transfer.sender
            && self.first_sequence() == other.first_sequence()
    }

    /// Checks both paths, given the running hash of all the earlier transfers.
    fn check_path_after(&self, prior: Digest, header: &Header) -> Result<(), Invalid> {
        let is_at = |transfer: Transfer, prior, offset, index, path| {
            let leaf = Leaf {
                run: self.run,
                offset,
                running: running_hash(prior, [transfer.id()]),
            };
            merkle::climb(
                Digest::of(&[&leaf.bytes()]),
                index,
                header.leaves.into(),
                path,
            ) == Some(header.root)
        };
        require(
            is_at(self.transfer, prior, self.offset(), self.leaf, &self.path),
            Invalid::Root,
        )?;

        let Some(first) = self.predecessors(0).next() else {
            return require(self.first_path.is_empty(), Invalid::Root);
        };
        let first_leaf = self
            .leaf
            .checked_sub(self.offset().into())
            .ok_or(Invalid::Root)?;
        require(
            is_at(first, Digest::default(), 0, first_leaf, &self.first_path),
            Invalid::Root,
        )
    }

    /// What the later inclusions of its run have as their `first_path`.
    fn path_to_start(&self) -> Arc<[Digest]> {
        if self.earlier.is_empty() {
            self.path.as_slice().into()
        } else {
            self.first_path.clone()
        }
    }
}

/// Checks that `certificate` covers each of `inclusions`. Neighbours from one run hash its transfers once between them.
///
/// The certificate must have been verified, since that bounds the work. A forger who could choose
/// the root could supply thousands of long runs that all pass here, none sharing its neighbour's
/// hash.
fn check_all(
    network: &Network,
    inclusions: &[Inclusion],
    certificate: &Certificate,
) -> Result<(), Invalid> {
    let mut last: Option<(&Inclusion, Digest)> = None;
    for inclusion in inclusions {
        let prior = match last {
            Some((last, hash)) if inclusion.extends(last) => {
                inclusion.hash_predecessors(last.earlier.len(), hash)
            }
            _ => inclusion.hash_predecessors(0, Digest::default()),
        };
        inclusion.check_path_after(prior, &certificate.header)?;
        require(
            certificate.covers(network, inclusion.run, inclusion.offset()),
            Invalid::Quorum,
        )?;
        last = Some((inclusion, prior));
    }
    Ok(())
}

/// The proof that one transfer is certified, and so final, with those before it in its run.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Receipt {
    /// The transfer, and its place in the batch.
    pub inclusion: Inclusion,
    /// The votes on the batch.
    pub certificate: Certificate,
}

impl Receipt {
    /// The transfer that it is the receipt for.
    pub fn transfer(&self) -> &Transfer {
        &self.inclusion.transfer
    }

    /// Receipts for those transfers of its run that are `wanted`, if there are any. It must be valid.
    pub fn bundle(&self, wanted: impl Fn(&Transfer) -> bool) -> Option<Bundle> {
        let last = &self.inclusion;
        if !last.transfers().any(|transfer| wanted(&transfer)) {
            return None;
        }

        let mut running = Digest::default();
        let leaves = last.transfers().zip(0..).map(|(transfer, offset)| {
            running = running_hash(running, [transfer.id()]);
            Digest::of(&[&Leaf {
                run: last.run,
                offset,
                running,
            }
            .bytes()])
        });
        let start = last.leaf as usize - last.earlier.len();
        let width = self.certificate.header.leaves as usize;
        let first_path = last.path_to_start();
        let span = Span::new(start, leaves.collect(), width, &first_path, &last.path);

        let chosen = last
            .transfers()
            .enumerate()
            .filter(|(_, transfer)| wanted(transfer));
        let inclusions = chosen.map(|(offset, transfer)| Inclusion {
            transfer,
            run: last.run,
            earlier: last.earlier.prefix(offset),
            leaf: (start + offset) as u32,
            path: span.path(start + offset),
            first_path: if offset == 0 {
                Arc::default()
            } else {
                first_path.clone()
            },
        });
        Some(Bundle {
            inclusions: inclusions.collect(),
            certificate: self.certificate.clone(),
        })
    }
}

impl Verify for Receipt {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        self.certificate.verify(network)?;
        check_all(
            network,
            std::slice::from_ref(&self.inclusion),
            &self.certificate,
        )
    }
}

/// Receipts from one batch, with their certificate and each run written once.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Bundle {
    /// The transfers, best in order of leaf. Once encoded, one that follows another of its run lists as `earlier` only
    /// the transfers between the two, and has an empty `first_path`.
    #[borsh(
        serialize_with = "abridged::write",
        deserialize_with = "abridged::read"
    )]
    #[serde(with = "abridged")]
    pub inclusions: Vec<Inclusion>,
    /// The votes on the batch.
    pub certificate: Certificate,
}

impl Bundle {
    /// Each receipt on its own.
    pub fn receipts(&self) -> impl Iterator<Item = Receipt> {
        let inclusions = self.inclusions.iter().cloned();
        inclusions.map(|inclusion| Receipt {
            inclusion,
            certificate: self.certificate.clone(),
        })
    }

    /// How many bytes it takes once encoded.
    pub fn size(&self) -> usize {
        borsh::object_length(self).expect("a bundle's length fits in memory")
    }
}

impl Verify for Bundle {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        self.certificate.verify(network)?;
        check_all(network, &self.inclusions, &self.certificate)
    }
}

/// A batch's Merkle tree, built once to make the [`Inclusion`] of any number of its transfers.
#[derive(Debug)]
pub struct InclusionBuilder<'a> {
    batch: &'a Batch,
    leaves: Vec<Leaf>,
    tree: Tree,
    /// Each run's leaves, and the list that its inclusions share once one of them needs it.
    runs: Vec<(Range<usize>, OnceCell<Earlier>)>,
}

impl<'a> InclusionBuilder<'a> {
    /// Builds the tree of `batch`.
    pub fn new(batch: &'a Batch) -> Self {
        let (leaves, tree) = tree(batch.transfers());
        let runs = batch
            .runs()
            .map(|leaves| (leaves, OnceCell::new()))
            .collect();
        Self {
            batch,
            leaves,
            tree,
            runs,
        }
    }

    /// The inclusion of the transfer at `leaf`.
    pub fn inclusion(&self, leaf: usize) -> Inclusion {
        let Leaf { run, offset, .. } = self.leaves[leaf];
        let transfers = self.batch.transfers();

        let (leaves, shared) = &self.runs[usize::from(run)];
        let all_but_last = || {
            let predecessors = transfers[leaves.start..leaves.end - 1]
                .iter()
                .map(Predecessor::from);
            Earlier::try_from(Vec::from_iter(predecessors)).expect("no run of a batch is too long")
        };
        let earlier = match offset {
            0 => Earlier::default(),
            _ => shared.get_or_init(all_but_last).prefix(offset.into()),
        };

        let path = self.tree.path(leaf);
        let first_path = if offset == 0 {
            Arc::default()
        } else {
            self.tree.path(leaves.start).into()
        };

        Inclusion {
            transfer: transfers[leaf],
            run,
            earlier,
            leaf: leaf as u32,
            path,
            first_path,
        }
    }
}
