//! Reads, held between what was certified before they began and what can have been by their end.
//!
//! Byzantine validators can choose their answers so that a quorum's median is any one honest
//! answer. So every honest answer is held to the bounds, and a stale one is caught even if nobody
//! exploited it.

use crate::{
    Address, Fault, Micros, Promise, Setup, Summary, ValidatorId,
    books::Bounds,
    bytes::{CREDITED, Counters, DEBITED, Witness, climb, name, parse, prefix},
    committee::Committee,
    watch::Sample,
};
use std::collections::HashMap;

/// A nonce, then an account.
type Query = [u8; 48];

struct Begun {
    at: Micros,
    opening: u128,
    bounds: Bounds,
    /// The most that any finished read had shown.
    shown: Counters,
}

pub struct Reads {
    liars: Vec<ValidatorId>,
    sees_every_vote: bool,
    begun: HashMap<Query, Begun>,
    pub shown: HashMap<Address, Counters>,
}

impl Reads {
    pub fn new(setup: &Setup) -> Self {
        let liars = setup.liars.clone();
        let sees_every_vote = setup.sees_every_vote;
        Self {
            liars,
            sees_every_vote,
            begun: HashMap::new(),
            shown: HashMap::new(),
        }
    }

    pub fn begin(&mut self, at: Micros, query: Query, opening: u64, &bounds: &Bounds) {
        let account = prefix(&query[16..]);
        let shown = self.shown.get(&account).copied().unwrap_or_default();
        // Asking again with the same nonce may bring the first answer, so the first beginning counts.
        self.begun.entry(query).or_insert(Begun {
            at,
            opening: opening.into(),
            bounds,
            shown,
        });
    }

    pub fn give_up(&mut self, query: &Query) {
        self.begun.remove(query);
    }

    pub fn end(
        &mut self,
        at: Micros,
        query: &Query,
        witnesses: &[Witness],
        now: &Bounds,
        summary: &mut Summary,
    ) {
        let account = prefix(&query[16..]);
        let Some(begun) = self.begun.remove(query) else {
            return summary.verdict.violate(
                Promise::Fresh,
                format!("a read of {} never began", name(&account)),
            );
        };

        let undecided = witnesses.iter().any(|witness| witness.undecided);
        let mut least = if undecided {
            begun.bounds.firm
        } else {
            begun.bounds.certified
        };
        let mut most = if self.sees_every_vote {
            now.reached
        } else {
            now.sent
        };
        least[CREDITED] += begun.opening;
        most[CREDITED] = most[CREDITED].saturating_add(begun.opening);
        if !undecided {
            least = highest(least, begun.shown);
        }

        let outside = |who: &str, said: Counters| {
            (0..3).any(|at| !(least[at]..=most[at]).contains(&said[at])).then(|| {
                let account = name(&account);
                format!(
                    "{who} put {account} at {said:?} (next, credited, debited), outside {least:?} to {most:?}"
                )
            })
        };

        summary.verdict.saw(Promise::Fresh, 1);
        let answer = median(witnesses);
        if let Some(how) = outside("a read", answer) {
            return summary.verdict.violate(Promise::Fresh, how);
        }

        for witness in witnesses
            .iter()
            .filter(|witness| !self.liars.contains(&witness.signer))
        {
            let forgot = summary.suffered(witness.signer, Fault::Amnesia, 0..=at);
            summary.verdict.saw(Promise::Amnesia, forgot.into());
            if let Some(how) = outside(&format!("validator {}", witness.signer), witness.counters) {
                summary.verdict.violate(
                    if forgot {
                        Promise::Amnesia
                    } else {
                        Promise::Fresh
                    },
                    how,
                );
            }
        }

        let shown = self.shown.entry(account).or_default();
        *shown = highest(*shown, answer);
        let credited = answer[CREDITED] - begun.opening;
        summary.watch.sample(Sample {
            account,
            began: begun.at,
            ended: at,
            credited,
        });
    }
}

/// The witnesses of `proof`, if a quorum of them really answered `query`.
pub fn witnesses(committee: &mut Committee, query: &Query, proof: &[u8]) -> Option<Vec<Witness>> {
    let (index, leaves, number, witnesses) = parse(proof, |reader| {
        Some((
            reader.u32()?,
            reader.u16()?,
            reader.u16()?,
            reader.list(|reader| Witness::read(reader, query))?,
        ))
    })?;
    let claim = |witness: &Witness| {
        let root = climb(witness.leaf, index.into(), leaves.into(), &witness.path)?;
        Some(committee.claim(
            (number, witness.signer),
            "lantern/readout",
            &[&leaves.to_le_bytes(), &number.to_le_bytes(), &root],
            witness.signature,
        ))
    };
    let claims: Vec<_> = witnesses.iter().map(claim).collect::<Option<_>>()?;
    (claims.len() >= committee.quorum() && !committee.verify(&claims).contains(&false))
        .then_some(witnesses)
}

fn median(witnesses: &[Witness]) -> Counters {
    let mut answer = [0, 1, 2].map(|counter| {
        let mut said: Vec<_> = witnesses
            .iter()
            .map(|witness| witness.counters[counter])
            .collect();
        *said.select_nth_unstable(witnesses.len() / 2).1
    });
    answer[CREDITED] = answer[CREDITED].max(answer[DEBITED]);
    answer
}

fn highest(a: Counters, b: Counters) -> Counters {
    [0, 1, 2].map(|at| a[at].max(b[at]))
}
