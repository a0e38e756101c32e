//! How much a payee's books lack, by one quorum read and validators' word on which payments it counted.
//!
//! An honest witness's `credited` holds every payment that was certified before the read began. Take from it the payments in
//! the books that this witness counted. What is left is exactly what the books lack of that witness's ledger.
//!
//! A payment that the witness has not placed may or may not be counted, so each witness gives two bounds. Of any `f + 1`
//! witnesses one is honest. So the `f + 1`-th least upper bound is at least what the books lacked when the read began, and
//! the `f + 1`-th greatest lower bound is money that truly was paid. A quorum has `f + 1` honest witnesses, so liars can
//! push neither bound beyond what the honest say.
//!
//! Nothing here depends on a clock, or on a gateway's word.

use super::{Credits, CreditsQuery, verify_pages};
use crate::{
    Balance, Digest, Generation, Invalid, Network, Nonce, Query, ReadProof, Signed, Slot,
    ValidatorId, encode, invalid::require, merkle,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};

/// Bounds on what the books lack. They are negative if the books count something twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lack {
    /// At least this much has been paid that they do not hold.
    pub at_least: i128,
    /// Of all that the read had to count, they lack at most this.
    pub at_most: i128,
}

/// A point in one validator's numbering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    numbering: Nonce,
    place: u64,
    /// That of the key which named it. A retired key could have named its successor's numbering.
    #[serde(default)]
    generation: Generation,
}

/// For each of some validators, where it stood when it answered a read. Keep them, to learn later what has come since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<ValidatorId, Mark>);

/// The numbering that each of some validators last named. Keep them, to learn later who has restarted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numberings(BTreeMap<ValidatorId, Nonce>);

/// What one validator has said.
#[derive(Clone, Debug)]
struct Said {
    generation: Generation,
    numbering: Nonce,
    /// The place of its answer to the read, if it is a witness.
    read: Option<u64>,
}

/// One quorum read of an account, and what validators have since said of it.
#[derive(Clone, Debug)]
pub struct Reckoning {
    /// What the read proved.
    pub balance: Balance,
    /// The one that answered it.
    committee: u16,
    faults: usize,
    quorum: usize,
    /// Each witness's root, and its `credited`.
    witnesses: BTreeMap<ValidatorId, (Digest, u128)>,
    said: BTreeMap<ValidatorId, Said>,
    places: HashMap<Slot, BTreeMap<ValidatorId, Option<u64>>>,
}

/// No true sum is near the limit, so only a liar's is cut.
fn signed(sum: u128) -> i128 {
    i128::try_from(sum).unwrap_or(i128::MAX)
}

impl Reckoning {
    /// Checks that `proof` answers the reader's own `query`.
    pub fn new(network: &Network, query: &Query, proof: &ReadProof) -> Result<Self, Invalid> {
        let balance = proof.verify(network, query)?;
        let mut witnesses = BTreeMap::new();
        for witness in &proof.witnesses {
            let leaf = merkle::leaf(&encode(&(query, witness.counters)));
            let root = merkle::climb(leaf, proof.leaf, proof.leaves.into(), &witness.path);
            let root = root.ok_or(Invalid::Root)?;
            witnesses.insert(witness.signer, (root, witness.counters.credited));
        }
        Ok(Self {
            balance,
            committee: proof.committee,
            faults: network.faults(),
            quorum: network.quorum(),
            witnesses,
            said: BTreeMap::new(),
            places: HashMap::new(),
        })
    }

    /// The question that asks about `slots`.
    pub fn query(&self, slots: &[Slot]) -> CreditsQuery {
        CreditsQuery {
            roots: self.witnesses.values().map(|(root, _)| *root).collect(),
            slots: slots.to_vec(),
        }
    }

    /// Checks and takes in the answers to [the question](Self::query) about `slots`. Says whether every witness answered.
    pub fn hear(
        &mut self,
        network: &Network,
        slots: &[Slot],
        pages: &[Signed<Credits>],
    ) -> Result<bool, Invalid> {
        verify_pages(network, &self.query(slots), pages)?;
        let is_same = |page: &Signed<Credits>| page.statement.committee == self.committee;
        require(pages.iter().all(is_same), Invalid::Replaced)?;
        let committee = network.committee_numbered(self.committee)?;
        let mut witnessed = 0;
        for page in pages {
            let (signer, credits) = (page.signer, &page.statement);
            let root = self.witnesses.get(&signer).map(|(root, _)| *root);
            let read = credits.read.filter(|read| Some(read.root) == root);
            let read = read.map(|read| read.place);
            let numbering = credits.numbering;
            let said = self.said.entry(signer).or_insert(Said {
                generation: committee.generation(signer),
                numbering,
                read,
            });

            // Once it has restarted, or forgotten what came after the read, its places say nothing of the read.
            if (said.numbering, said.read) != (numbering, read) {
                continue;
            }
            witnessed += usize::from(read.is_some());
            for (slot, place) in slots.iter().zip(&credits.places) {
                let places = self.places.entry(*slot).or_default();
                let known = places.entry(signer).or_default();
                *known = known.or(*place);
            }
        }
        Ok(witnessed == self.witnesses.len())
    }

    /// What the books lack. They hold `sure`, which every honest witness counted, and the `unsure` payments, each once.
    ///
    /// A payment is sure if it was held before the read began, and either the read is not flagged as undecided, or an
    /// earlier reckoning showed that [it is settled](Self::is_settled).
    pub fn lack(&self, sure: u128, unsure: &[(Slot, u64)]) -> Lack {
        let (mut least, mut most) = (Vec::new(), Vec::new());
        for (&witness, &(_, credited)) in &self.witnesses {
            let (mut counted, mut unplaced) = (sure, 0);
            for &(slot, amount) in unsure {
                match self.has_counted(witness, slot) {
                    Some(true) => counted = counted.saturating_add(amount.into()),
                    Some(false) => {}
                    None => unplaced += i128::from(amount),
                }
            }
            let lack = signed(credited) - signed(counted);
            most.push(lack);
            least.push(lack.saturating_sub(unplaced));
        }
        most.sort_unstable();
        least.sort_unstable();
        Lack {
            at_least: least[least.len() - 1 - self.faults],
            at_most: most[self.faults],
        }
    }

    fn has_counted(&self, witness: ValidatorId, slot: Slot) -> Option<bool> {
        let read = self.said.get(&witness)?.read?;
        let place = self.places.get(&slot)?.get(&witness)?;
        Some(place.is_some_and(|place| place <= read))
    }

    /// Whether a quorum has settled `slot`. Every later read then counts it, even if its sender equivocated.
    pub fn is_settled(&self, slot: Slot) -> bool {
        let places = self.places.get(&slot).into_iter().flatten();
        places.filter(|(_, place)| place.is_some()).count() >= self.quorum
    }

    /// Whether an honest witness has said that its answer did not count `slot`.
    pub fn is_left_out(&self, slot: Slot) -> bool {
        let says_so = |witness: &&ValidatorId| self.has_counted(**witness, slot) == Some(false);
        self.witnesses.keys().filter(says_so).count() > self.faults
    }

    /// Whether a quorum still has its `numberings`. No loss has then been accepted since, for that restarts more than `f`.
    pub fn has_run_since(&self, numberings: &Numberings) -> bool {
        let is_same = |(validator, said): &(&ValidatorId, &Said)| {
            numberings.0.get(validator) == Some(&said.numbering)
        };
        self.said.iter().filter(is_same).count() >= self.quorum
    }

    /// Brings `numberings` up to date.
    pub fn renew(&self, numberings: &mut Numberings) {
        let named = self.said.iter().map(|(&it, said)| (it, said.numbering));
        numberings.0.extend(named);
    }

    /// Where each witness stood when it answered, if all have said.
    pub fn marks(&self) -> Option<Marks> {
        let mut marks = Marks::default();
        self.add_marks(&mut marks);
        (marks.0.len() == self.witnesses.len()).then_some(marks)
    }

    /// Gives `marks` this read's, for each witness that has none there in its present numbering.
    pub fn add_marks(&self, marks: &mut Marks) {
        self.add_marks_if(marks, |_| true);
    }

    /// The same, only for the witnesses whose `credited` is `wanted`.
    pub fn add_marks_if(&self, marks: &mut Marks, wanted: impl Fn(u128) -> bool) {
        for (&witness, &(_, credited)) in &self.witnesses {
            let kept = marks
                .0
                .get(&witness)
                .map(|it| (it.generation, it.numbering));
            if let Some(&Said {
                generation,
                numbering,
                read: Some(place),
            }) = self.said.get(&witness)
                && kept != Some((generation, numbering))
                && wanted(credited)
            {
                marks.0.insert(
                    witness,
                    Mark {
                        numbering,
                        place,
                        generation,
                    },
                );
            }
        }
    }

    /// Whether an honest validator had not settled `slot` at its mark. The payment was then certified after the earliest
    /// of those reads began, unless its sender equivocated.
    pub fn is_after(&self, marks: &Marks, slot: Slot) -> bool {
        self.count_after(marks, slot) > self.faults
    }

    /// Whether no validator had settled `slot` at its mark. The payment is then no part of what that read found lacking.
    pub fn is_after_all(&self, marks: &Marks, slot: Slot) -> bool {
        self.count_after(marks, slot) == marks.0.len()
    }

    /// Whether an honest validator had settled `slot` by its mark. A place that is forgotten may lie on either side.
    pub fn is_before(&self, marks: &Marks, slot: Slot) -> bool {
        let is_before = |place: Option<u64>, mark| place.is_some_and(|it| (1..=mark).contains(&it));
        self.count_placed(marks, slot, is_before) > self.faults
    }

    fn count_after(&self, marks: &Marks, slot: Slot) -> usize {
        self.count_placed(marks, slot, |place, mark| place.is_none_or(|it| it > mark))
    }

    /// How many validators give `slot` a place that `fits` their marks.
    fn count_placed(&self, marks: &Marks, slot: Slot, fits: fn(Option<u64>, u64) -> bool) -> usize {
        let is_so = |(validator, place): &(&ValidatorId, &Option<u64>)| {
            marks.0.get(validator).is_some_and(|mark| {
                let said = &self.said[validator];
                (mark.generation, mark.numbering) == (said.generation, said.numbering)
                    && fits(**place, mark.place)
            })
        };
        let places = self.places.get(&slot).into_iter().flatten();
        places.filter(is_so).count()
    }
}
