//! A quorum read of many accounts, under one set of signatures.
//!
//! Validators see an ordinary [read](crate::Read), in which one reader's queries lie side by side. The reader rebuilds that
//! stretch of each witness's tree, and so needs no path for each account. Honest witnesses differ only where an account
//! moved during the read. So each lists only how it differs from the one before.

use crate::{
    Address, Balance, Counters, Digest, Invalid, MAX_QUERIES, Network, Nonce, Query, ReadResult,
    Signature, ValidatorId, encode, invalid::require, merkle, verify::verify_distinct,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One reader's question about many accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ManyQuery {
    /// The reader's nonce.
    pub nonce: Nonce,
    /// From 1 to 1,024 accounts.
    pub accounts: Vec<Address>,
}

impl ManyQuery {
    /// What validators are asked.
    pub fn queries(&self) -> Vec<Query> {
        let nonce = self.nonce;
        Vec::from_iter(
            self.accounts
                .iter()
                .map(|&account| Query { nonce, account }),
        )
    }
}

/// Where a witness differs from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// The account's index in the question.
    pub index: u16,
    /// What this witness says of it.
    pub counters: Counters,
}

/// One validator's read result, cut down to one reader's queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ManyWitness {
    /// Who signed.
    #[schema(value_type = u16)]
    pub signer: ValidatorId,
    /// In rising order of index.
    pub changes: Vec<Change>,
    /// The nodes beside the queries' leaves, or null if they are those of the witness before.
    pub edges: Option<Vec<Digest>>,
    /// Its signature on the [`ReadResult`].
    pub signature: Signature,
}

/// A quorum's answer about many accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ManyProof {
    /// The first query's index in its read.
    pub leaf: u32,
    /// How many queries the read had.
    pub leaves: u16,
    /// The number of the witnesses' committee.
    #[serde(default, skip_serializing_if = "crate::marked::is_zero")]
    pub committee: u16,
    /// One for each account. The first witness's changes apply to these.
    pub counters: Vec<Counters>,
    /// At least a quorum of witnesses, in any order.
    pub witnesses: Vec<ManyWitness>,
}

impl ManyProof {
    /// The proof from some validators' `answers`: each with its counters, and their [edges](merkle::Tree::edges).
    pub fn new(
        committee: u16,
        leaf: u32,
        leaves: u16,
        answers: impl IntoIterator<Item = (ValidatorId, Vec<Counters>, Vec<Digest>, Signature)>,
    ) -> Self {
        let mut answers = answers.into_iter().peekable();
        let counters = answers.peek().map(|it| it.1.clone()).unwrap_or_default();
        let mut before = (counters.clone(), Vec::new());
        let witness = |(signer, own, edges, signature): (_, Vec<Counters>, Vec<Digest>, _)| {
            let changes = (0..).zip(own.iter().zip(&before.0));
            let changes = changes.filter(|(_, (own, before))| own != before);
            let witness = ManyWitness {
                signer,
                changes: Vec::from_iter(
                    changes.map(|(index, (&counters, _))| Change { index, counters }),
                ),
                edges: (edges != before.1).then(|| edges.clone()),
                signature,
            };
            before = (own, edges);
            witness
        };
        Self {
            leaf,
            leaves,
            committee,
            counters,
            witnesses: answers.map(witness).collect(),
        }
    }

    /// Checks that this answers the reader's own `query`, and works out each account's balance.
    pub fn verify(&self, network: &Network, query: &ManyQuery) -> Result<Vec<Balance>, Invalid> {
        let is_quorum = (network.quorum()..=network.size()).contains(&self.witnesses.len());
        require(is_quorum, Invalid::Quorum)?;
        network.check_is_newest(self.committee)?;
        let queries = query.queries();
        require(
            queries.len() == self.counters.len() && queries.len() <= MAX_QUERIES,
            Invalid::Size,
        )?;

        let hash =
            |index: usize, counters: &Counters| merkle::leaf(&encode(&(queries[index], counters)));
        let mut counters = self.counters.clone();
        let mut hashes = Vec::from_iter(counters.iter().enumerate().map(|(at, it)| hash(at, it)));
        let (leaf, leaves) = (self.leaf as usize, self.leaves);
        let (mut edges, mut last_root) = (&[][..], None);
        let (mut answers, mut results) = (Vec::new(), Vec::new());
        for witness in &self.witnesses {
            require(
                witness.changes.is_sorted_by(|a, b| a.index < b.index),
                Invalid::Order,
            )?;
            for change in &witness.changes {
                let index = usize::from(change.index);
                *counters.get_mut(index).ok_or(Invalid::Size)? = change.counters;
                hashes[index] = hash(index, &change.counters);
            }
            counters.iter().try_for_each(Counters::check_fields)?;
            edges = witness.edges.as_deref().unwrap_or(edges);
            let root = last_root
                .filter(|_| witness.changes.is_empty() && witness.edges.is_none())
                .or_else(|| merkle::climb_range(hashes.clone(), leaf, leaves as usize, edges))
                .ok_or(Invalid::Root)?;
            last_root = Some(root);
            results.push((
                witness.signer,
                ReadResult {
                    leaves,
                    committee: self.committee,
                    root,
                },
                witness.signature,
            ));
            answers.push(counters.clone());
        }
        results.sort_by_key(|&(signer, ..)| signer);
        verify_distinct(network, results.into_iter())?;

        let balance = |index: usize| Balance::of(answers.iter().map(|all| all[index]));
        Ok((0..queries.len()).map(balance).collect())
    }
}
