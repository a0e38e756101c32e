//! The proof of a read in few bytes.
//!
//! A witness's *body* is its counters, padded with zeros to a whole number of eight-byte words, and then its path. Each lists only
//! the words in which it differs from the one before, and the first follows a body of zeros. A [proposal](crate::Proposal) gets
//! witnesses to sign one root, so that they differ in none.

use crate::{
    Balance, Digest, Invalid, LaneBalance, LaneProof, LaneQuery, LaneWitness, MAX_QUERIES, Network,
    Query, ReadProof, Reading, Signature, ValidatorId, Witness, decode, invalid::require, merkle,
};
use borsh::{BorshDeserialize, BorshSerialize};

const WORD: usize = 8;

/// A [`ReadProof`] or a [`LaneProof`], as bytes: `leaf`, `leaves` and `committee`, and then witnesses to the end, in any order.
/// Each is its signer, its signature, a count of changed words, and those, each after its index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompactProof(pub Vec<u8>);

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    leaf: u16,
    leaves: u16,
    committee: u16,
}

/// A signer, what it says, the path to its root, and its signature.
type Parts<C> = (ValidatorId, C, Vec<Digest>, Signature);

impl CompactProof {
    /// The proof of the query at `leaf` of so many `leaves`. Each group of `witnesses` has given the same counters and path.
    pub fn new<C: BorshSerialize, S: IntoIterator<Item = (ValidatorId, Signature)>>(
        committee: u16,
        (leaf, leaves): (u16, u16),
        witnesses: impl IntoIterator<Item = (C, Vec<Digest>, S)>,
    ) -> Self {
        let mut bytes = crate::encode(&Head {
            leaf,
            leaves,
            committee,
        });
        let (mut body, mut before) = (Vec::new(), Vec::new());
        for (counters, path, signers) in witnesses {
            body.clear();
            (counters.serialize(&mut body)).expect("writing to a vector cannot fail");
            body.resize(body.len().next_multiple_of(WORD), 0);
            body.extend(path.iter().flat_map(|node| node.0));
            before.resize(body.len(), 0);

            for (nth, (signer, signature)) in signers.into_iter().enumerate() {
                bytes.extend_from_slice(&signer.to_le_bytes());
                bytes.extend_from_slice(&signature.0);
                let count = bytes.len();
                bytes.push(0);
                let words = (0..).zip(body.chunks(WORD).zip(before.chunks_mut(WORD)));
                for (index, (word, old)) in words.take_while(|_| nth == 0) {
                    if word != old {
                        old.copy_from_slice(word);
                        bytes[count] += 1;
                        bytes.push(index);
                        bytes.extend_from_slice(word);
                    }
                }
            }
        }
        Self(bytes)
    }

    /// About how long one is, if its `witnesses` all signed different trees of so many `leaves`.
    pub fn length(witnesses: usize, leaves: usize) -> usize {
        let depth = leaves.next_power_of_two().ilog2() as usize;
        let words = 2 + depth * size_of::<Digest>() / WORD;
        witnesses * (size_of::<(ValidatorId, Signature)>() + 1 + words * (1 + WORD))
    }

    /// Checks that this answers the reader's own `query`, and works out the balance. Also gives the proof that it stands for.
    pub fn read(&self, network: &Network, query: &Query) -> Result<(Balance, ReadProof), Invalid> {
        let (head, all) = self.expand(network)?;
        let witness = |(signer, counters, path, signature)| Witness {
            signer,
            counters,
            path,
            signature,
        };
        let proof = ReadProof {
            leaf: head.leaf.into(),
            leaves: head.leaves,
            committee: head.committee,
            witnesses: all.into_iter().map(witness).collect(),
        };
        Ok((proof.verify(network, query)?, proof))
    }

    /// The same, for a `query` that names a lane.
    pub fn read_lane(
        &self,
        network: &Network,
        query: &LaneQuery,
    ) -> Result<(LaneBalance, LaneProof), Invalid> {
        let (head, all) = self.expand(network)?;
        let witness = |(signer, counters, path, signature)| LaneWitness {
            signer,
            counters,
            path,
            signature,
        };
        let proof = LaneProof {
            leaf: head.leaf.into(),
            leaves: head.leaves,
            committee: head.committee,
            witnesses: all.into_iter().map(witness).collect(),
        };
        Ok((proof.verify(network, query)?, proof))
    }

    /// The number of the committee that it claims to be from.
    pub fn committee(&self) -> Option<u16> {
        Some(take::<Head>(&mut &self.0[..]).ok()?.committee)
    }

    /// Its witnesses, in rising order of signer.
    fn expand<C: Reading>(&self, network: &Network) -> Result<(Head, Vec<Parts<C>>), Invalid> {
        let rest = &mut &self.0[..];
        let head: Head = take(rest)?;
        let fits = head.leaf < head.leaves && usize::from(head.leaves) <= MAX_QUERIES;
        require(fits, Invalid::Size)?;

        let length = crate::encode(&C::default()).len();
        let padded = length.next_multiple_of(WORD);
        let depth = merkle::depth(head.leaf.into(), head.leaves.into());
        let mut body = vec![0; padded + depth * size_of::<Digest>()];
        let mut witnesses = Vec::new();
        while !rest.is_empty() {
            require(witnesses.len() < network.size(), Invalid::Size)?;
            let (signer, signature, changes): (ValidatorId, Signature, u8) = take(rest)?;
            for _ in 0..changes {
                let (index, word): (u8, [u8; WORD]) = take(rest)?;
                let (words, _) = body.as_chunks_mut();
                *words.get_mut(usize::from(index)).ok_or(Invalid::Size)? = word;
            }
            let is_padded = body[length..padded].iter().all(|&byte| byte == 0);
            require(is_padded, Invalid::Encoding)?;
            let path = body[padded..].as_chunks().0.iter().copied().map(Digest);
            witnesses.push((signer, decode(&body[..length])?, path.collect(), signature));
        }
        witnesses.sort_by_key(|&(signer, ..)| signer);
        Ok((head, witnesses))
    }
}

fn take<T: BorshDeserialize>(rest: &mut &[u8]) -> Result<T, Invalid> {
    T::deserialize(rest).map_err(|_| Invalid::Encoding)
}
