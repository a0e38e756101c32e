//! Receipts: what a merchant hands goods over on. One verifies offline, against the committee alone.

use crate::{
    Batch, Certificate, Digest, Header, Invalid, Network, Transfer, Verified, Verify,
    batch::{Leaf, tree},
    merkle::{self, Tree},
    running_hash,
    verify::require,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A transfer, and where it lies in a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Inclusion {
    /// The transfer.
    pub transfer: Transfer,
    /// Its run's index in the batch.
    pub run: u16,
    /// Its index in the run.
    pub offset: u16,
    /// The running hash of the run before it.
    pub prior: Digest,
    /// Its index in the batch.
    pub leaf: u32,
    /// The Merkle path from that leaf to the header's root.
    pub path: Vec<Digest>,
}

impl Inclusion {
    /// Checks that `certificate` certifies the transfer. Many can share one certificate's cost this way.
    pub fn verify_in(&self, network: &Network, certificate: &Verified<Certificate>) -> Result<(), Invalid> {
        self.check(network, certificate)
    }

    fn check(&self, network: &Network, certificate: &Certificate) -> Result<(), Invalid> {
        self.check_path(&certificate.header)?;
        require(certificate.covers(network, self.run, self.offset), Invalid::Quorum)
    }

    pub(crate) fn check_path(&self, header: &Header) -> Result<(), Invalid> {
        let running = running_hash(self.prior, [self.transfer.id()]);
        let leaf = Digest::of(&[&Leaf { run: self.run, offset: self.offset, running }.bytes()]);
        require(merkle::climb(leaf, self.leaf, header.leaves, &self.path) == Some(header.root), Invalid::Root)
    }
}

/// The proof that one transfer is certified, and so final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The transfer, and its place in the batch.
    pub inclusion: Inclusion,
    /// The votes on the batch.
    pub certificate: Certificate,
}

impl Receipt {
    /// The transfer that it proves.
    pub fn transfer(&self) -> &Transfer {
        &self.inclusion.transfer
    }
}

impl Verify for Receipt {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        self.inclusion.check(network, &self.certificate)?;
        self.certificate.verify(network)
    }
}

/// Receipts from one batch, with their certificate written once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Bundle {
    /// The transfers.
    pub inclusions: Vec<Inclusion>,
    /// The votes on the batch.
    pub certificate: Certificate,
}

impl Bundle {
    /// Each receipt on its own.
    pub fn receipts(&self) -> impl Iterator<Item = Receipt> {
        let inclusions = self.inclusions.iter().cloned();
        inclusions.map(|inclusion| Receipt { inclusion, certificate: self.certificate.clone() })
    }
}

impl Verify for Bundle {
    fn verify(&self, network: &Network) -> Result<(), Invalid> {
        self.inclusions.iter().try_for_each(|inclusion| inclusion.check(network, &self.certificate))?;
        self.certificate.verify(network)
    }
}

/// A batch's tree, built once to place any number of its transfers.
#[derive(Debug)]
pub struct Prover<'a> {
    batch: &'a Batch,
    leaves: Vec<Leaf>,
    tree: Tree,
}

impl<'a> Prover<'a> {
    /// Builds the tree of `batch`.
    pub fn new(batch: &'a Batch) -> Self {
        let (leaves, tree) = tree(batch.transfers());
        Self { batch, leaves, tree }
    }

    /// Places the transfer at `leaf`.
    pub fn inclusion(&self, leaf: usize) -> Inclusion {
        let Leaf { run, offset, .. } = self.leaves[leaf];
        let prior = if offset == 0 { Digest::default() } else { self.leaves[leaf - 1].running };
        let transfer = self.batch.transfers()[leaf];
        Inclusion { transfer, run, offset, prior, leaf: leaf as u32, path: self.tree.path(leaf) }
    }
}
