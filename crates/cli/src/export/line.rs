//! One line of an export: transfers that no earlier line holds, and the proof that they are final.

use super::Seen;
use lantern_protocol::{Bundle, Entry, Network, Prover, Receipt, Transfer, Verify as _};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub transfers: Vec<Transfer>,
    proof: Proof,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Proof {
    Bundle(Bundle),
    Receipt(Box<Receipt>),
}

impl Line {
    /// The line for what a verified `entry` certifies beyond what was `seen`, if anything.
    pub fn of(network: &Network, entry: &Entry, seen: &mut Seen) -> Option<Self> {
        let all = entry.transfers();
        let new: Vec<_> = entry
            .certified(network)
            .into_iter()
            .flatten()
            .filter(|&at| seen.insert(all[at].slot()))
            .collect();
        let proof = match entry {
            _ if new.is_empty() => return None,
            Entry::Receipt(run) => Proof::Receipt(Box::new(run.receipt().clone())),
            Entry::Batch(batch, certificate) => {
                let prover = Prover::new(batch);
                let inclusions = new.iter().map(|&leaf| prover.inclusion(leaf)).collect();
                Proof::Bundle(Bundle {
                    inclusions,
                    certificate: certificate.clone(),
                })
            }
        };
        Some(Self {
            transfers: new.iter().map(|&at| all[at]).collect(),
            proof,
        })
    }

    pub fn is_proved(&self, network: &Network) -> bool {
        let (verdict, proved): (_, HashSet<_>) = match &self.proof {
            Proof::Bundle(bundle) => (
                bundle.verify(network),
                bundle
                    .inclusions
                    .iter()
                    .map(|inclusion| inclusion.transfer)
                    .collect(),
            ),
            Proof::Receipt(receipt) => (
                receipt.verify(network),
                receipt.inclusion.transfers().collect(),
            ),
        };
        verdict.is_ok()
            && self
                .transfers
                .iter()
                .all(|transfer| proved.contains(transfer))
    }
}
