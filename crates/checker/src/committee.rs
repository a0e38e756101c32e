//! The committee, and whether one of its members signed something.

use crate::{
    ValidatorId,
    bytes::{Hash, Header, Reader, Vote, hash, parse},
};
use ed25519_consensus::{Signature, VerificationKey, batch};
use std::collections::{BTreeMap, HashSet};

/// How many good signatures are remembered. The receipts of one batch arrive close together.
const REMEMBERED: usize = 1 << 17;

pub struct Committee {
    network: Hash,
    epoch: u64,
    /// Every seat's key, by the number of each roster that changed any. The genesis is 0.
    keys: BTreeMap<u16, Vec<VerificationKey>>,
    pub supply: u64,
    pub reserve: u64,
    good: HashSet<Hash>,
}

/// That `signer` signed `message`.
pub struct Claim {
    committee: u16,
    signer: ValidatorId,
    message: Vec<u8>,
    signature: [u8; 64],
}

impl Claim {
    fn id(&self) -> Hash {
        hash(&[&self.signer.to_le_bytes(), &self.signature, &self.message])
    }
}

impl Committee {
    pub fn new(genesis: &[u8]) -> Option<Self> {
        let text = |reader: &mut Reader| reader.list(Reader::array::<1>);
        parse(genesis, |reader| {
            let _version = reader.u16()?;
            let _name = text(reader)?;
            let _test_and_decimals = reader.take(2)?;
            let epoch = reader.u64()?;
            let keys =
                reader.list(|member| text(member).and(member.array::<32>())?.try_into().ok())?;
            let _parameters = reader.take(36)?;
            let reserve = reader.u64()?;
            let supply = reader.u64()?;
            let _state = reader.take(48)?;

            // The rest is the asset's name.
            while reader.take(1).is_some() {}
            Some(Self {
                network: hash(&[&[4], genesis]),
                epoch,
                keys: [(0, keys)].into(),
                supply,
                reserve,
                good: HashSet::new(),
            })
        })
        .filter(|committee| !committee.keys[&0].is_empty())
    }

    pub fn succeed(&mut self, number: u16, keys: &[[u8; 32]]) {
        let keys = keys.iter().map_while(|&key| key.try_into().ok());
        self.keys.insert(number, keys.collect());
    }

    pub fn quorum(&self) -> usize {
        let size = self.keys[&0].len();
        size - (size - 1) / 3
    }

    pub fn claim(
        &self,
        (committee, signer): (u16, ValidatorId),
        domain: &str,
        statement: &[&[u8]],
        signature: [u8; 64],
    ) -> Claim {
        let message = [
            &[domain.len() as u8],
            domain.as_bytes(),
            &self.network,
            &statement.concat(),
        ]
        .concat();
        Claim {
            committee,
            signer,
            message,
            signature,
        }
    }

    /// Those of `votes` that are really on `header`, one for each voter.
    pub fn genuine<'a>(&mut self, header: &Header, votes: Vec<Vote<'a>>) -> Vec<Vote<'a>> {
        let claim = |vote: &Vote| {
            let count = (vote.shortfalls.len() as u32 / 4).to_le_bytes();
            let ballot = [
                &self.epoch.to_le_bytes()[..],
                &header.0,
                &count,
                vote.shortfalls,
            ];
            self.claim(
                (header.committee(), vote.voter),
                "lantern/vote",
                &ballot,
                vote.signature,
            )
        };
        let claims: Vec<_> = votes.iter().map(claim).collect();
        let verdicts = self.verify(&claims);
        votes
            .into_iter()
            .zip(verdicts)
            .filter_map(|(vote, holds)| holds.then_some(vote))
            .collect()
    }

    /// Whether each claim holds, and is its signer's first that does.
    pub fn verify(&mut self, claims: &[Claim]) -> Vec<bool> {
        if self.good.len() > REMEMBERED {
            self.good.clear();
        }

        let ids: Vec<_> = claims.iter().map(Claim::id).collect();
        let new = claims
            .iter()
            .zip(&ids)
            .filter(|(_, id)| !self.good.contains(*id));
        let new: Vec<_> = new
            .filter_map(|(claim, id)| {
                Some((
                    claim,
                    id,
                    self.keys
                        .get(&claim.committee)?
                        .get(usize::from(claim.signer))?,
                ))
            })
            .collect();
        let all_hold = new.len() > 1 && {
            let mut together = batch::Verifier::new();
            for (claim, _, key) in &new {
                together.queue((
                    (**key).into(),
                    Signature::from(claim.signature),
                    &claim.message,
                ));
            }
            together.verify(rand_core::OsRng).is_ok()
        };
        for (claim, id, key) in new {
            if all_hold || key.verify(&claim.signature.into(), &claim.message).is_ok() {
                self.good.insert(*id);
            }
        }

        let mut signers = HashSet::new();
        let holds =
            |(claim, id): (&Claim, _)| self.good.contains(id) && signers.insert(claim.signer);
        claims.iter().zip(&ids).map(holds).collect()
    }
}
