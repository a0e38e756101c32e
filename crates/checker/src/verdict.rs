//! The promises, and what was found for and against each.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use std::fmt;

/// How many violations of one promise are told in full. The rest are only counted.
const EXAMPLES: usize = 8;

/// One of the ten promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Promise {
    /// P1: a transfer counts as confirmed only once a quorum has signed it.
    Confirmed,
    /// P2: signatures are persisted before they are sent, and nothing confirmed is lost.
    Durable,
    /// P3: at most one transfer is signed, and so certified, for each slot.
    Unique,
    /// P4: the supply never changes, and no balance goes negative.
    Conserved,
    /// P5: an honest sender that reaches a quorum is confirmed within bounded time.
    Live,
    /// P6: anyone who holds a signed transfer can finish it.
    Finishable,
    /// P7: anyone who holds a certificate can deliver it.
    Deliverable,
    /// P8: a quorum read reflects all that was certified before it began.
    Fresh,
    /// P9: a lagging validator catches up.
    CatchUp,
    /// P10: a validator with an old or empty disk catches up before it votes or answers.
    Amnesia,
}

/// Each promise, with what its evidence counts.
const PROMISES: [(Promise, &str); 10] = [
    (Promise::Confirmed, "receipts verified"),
    (
        Promise::Durable,
        "final transfers sought in every final state",
    ),
    (Promise::Unique, "slots for which two transfers were signed"),
    (Promise::Conserved, "ledgers summed, and overdrafts tried"),
    (Promise::Live, "honest payments timed"),
    (Promise::Finishable, "transfers abandoned"),
    (Promise::Deliverable, "certificates delivered"),
    (Promise::Fresh, "reads bounded"),
    (
        Promise::CatchUp,
        "final states of validators that lagged or crashed",
    ),
    (
        Promise::Amnesia,
        "final states and readouts of validators that lost a disk",
    ),
];

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CatchUp => write!(f, "P9 Catch-up"),
            _ => write!(f, "P{} {self:?}", *self as u8 + 1),
        }
    }
}

/// What was found about one promise.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Finding {
    /// How often the promise was put to the test. Zero means that this run says nothing about it.
    pub evidence: u64,
    /// How often it was broken.
    pub violations: u64,
    /// The first few violations.
    pub examples: Vec<String>,
}

/// What was found about every promise. As JSON, it maps each promise's name to its [`Finding`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict([Finding; 10]);

impl Verdict {
    /// Whether `promise` was broken.
    pub fn broken(&self, promise: Promise) -> bool {
        self.0[promise as usize].violations > 0
    }

    /// How often `promise` was put to the test.
    pub fn evidence(&self, promise: Promise) -> u64 {
        self.0[promise as usize].evidence
    }

    /// The first few violations of each promise, each led by its name. Empty if every promise held.
    pub fn violations(&self) -> Vec<String> {
        self.findings()
            .flat_map(|(promise, finding)| {
                finding
                    .examples
                    .iter()
                    .map(move |example| format!("{promise}: {example}"))
            })
            .collect()
    }

    /// Every promise, with its finding.
    pub fn findings(&self) -> impl Iterator<Item = (Promise, &Finding)> {
        PROMISES.iter().map(|(promise, _)| *promise).zip(&self.0)
    }

    /// Adds what was found in another record.
    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.0.iter_mut().zip(other.0) {
            ours.evidence += theirs.evidence;
            ours.violations += theirs.violations;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES);
        }
    }

    pub(crate) fn saw(&mut self, promise: Promise, evidence: u64) {
        self.0[promise as usize].evidence += evidence;
    }

    pub(crate) fn violate(&mut self, promise: Promise, how: impl fmt::Display) {
        let finding = &mut self.0[promise as usize];
        finding.violations += 1;
        if finding.examples.len() < EXAMPLES {
            finding.examples.push(how.to_string());
        }
    }

    /// Notes a violation that must be told, however many came before it.
    pub(crate) fn violate_first(&mut self, promise: Promise, how: String) {
        let finding = &mut self.0[promise as usize];
        finding.violations += 1;
        finding.examples.insert(0, how);
        finding.examples.truncate(EXAMPLES);
    }
}

impl Serialize for Verdict {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(
            self.findings()
                .map(|(promise, finding)| (promise.to_string(), finding)),
        )
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((promise, unit), finding) in PROMISES.iter().zip(&self.0) {
            let state = match finding {
                Finding {
                    violations: 0,
                    evidence: 0,
                    ..
                } => "not exercised".to_string(),
                Finding { violations: 0, .. } => "held".to_string(),
                Finding { violations, .. } => format!("BROKEN {violations}x"),
            };
            writeln!(
                f,
                "{:<15} {state:<14} {} {unit}",
                promise.to_string(),
                finding.evidence
            )?;
            finding
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        Ok(())
    }
}
