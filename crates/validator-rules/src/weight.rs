//! Estimates of the size of records and entries. Checkpoints fall due by these, and memory is limited by them.

use lantern_core::certificate_weight;
use lantern_protocol::{Certificate, Entry, Transfer};
use lantern_safety::{Lock, Record, Settled};

/// Roughly how many bytes a record takes.
pub fn record_weight(record: &Record) -> u64 {
    let bytes = match record {
        Record::Voted(signed, _) => signed.signatures.len() * 160,
        Record::Certified(_, certificate) => certificate_weight(certificate),
        Record::Learnt(entry) | Record::Late(entry) => entry_weight(entry),
        Record::Missing(_, stretches) => size_of_val(stretches.as_slice()),
        Record::Extends(extension) => {
            borsh::object_length(extension).expect("counting cannot fail")
        }
        Record::Locks(locks) => locks.iter().map(Lock::bytes).sum(),
        Record::Proofs(proofs) => size_of_val(proofs.as_slice()),
        Record::Cursors(cursors) => cursors.len() * 100,
        Record::Roster(proved) => borsh::object_length(proved).expect("counting cannot fail"),
        Record::Floors(claims) => size_of_val(claims.as_slice()),
        Record::Recovery(_)
        | Record::Life(_)
        | Record::Ballot(_)
        | Record::Anchor(_)
        | Record::Unanchored(_)
        | Record::Asked(_)
        | Record::Tenures(_)
        | Record::Established(_)
        | Record::Alone(_)
        | Record::Reported(_)
        | Record::Founded
        | Record::Suspect
        | Record::Cut
        | Record::Jump(_)
        | Record::Overdue(..)
        | Record::StillMissing(..) => 0,
    };
    bytes as u64 + 64
}

/// What a replay spends on a certificate that was logged without its batch, beyond what it settles. It goes over every
/// transfer that is certified, and liars can certify one batch in thousands of parts.
pub(super) fn repeats_weight(settled: &Settled) -> u64 {
    let certified = (settled.listing.certified_set())
        .map_or(0, |set| u32::from(set.header.leaves) - set.left_out.count());
    16 * (u64::from(certified) - settled.applied.len() as u64)
}

/// What a receipt takes beside its certificate and its run.
const RECEIPT_BYTES: usize = 600;

/// About the [`entry_weight`] of a receipt that is not yet made, for a run of so many `transfers`.
pub(super) fn receipt_weight(certificate: &Certificate, transfers: usize) -> usize {
    certificate_weight(certificate) + RECEIPT_BYTES + 2 * transfers * size_of::<Transfer>()
}

/// Roughly how many bytes an entry takes, on disk or in memory.
pub fn entry_weight(entry: &Entry) -> usize {
    let proof = match entry {
        Entry::Batch(_, certificate) => certificate_weight(certificate),
        Entry::Receipt(run) => {
            let receipt = run.receipt();
            let inclusion = &receipt.inclusion;
            let run = size_of_val(&*inclusion.earlier) + size_of_val(&*inclusion.first_path);
            certificate_weight(&receipt.certificate) + run + RECEIPT_BYTES
        }
    };
    size_of_val(entry.transfers()) + proof
}
