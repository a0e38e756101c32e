//! Logging the smaller proof. A sender can pad a batch with thousands of transfers that are refused, or that settled long ago. If its
//! few new runs are logged as receipts, the padding is in no honest log or feed. A receipt keeps its batch's header, and so its date.

use super::Replica;
use crate::weight::{entry_weight, receipt_weight};
use lantern_protocol::{Entry, InclusionBuilder, Receipt};
use lantern_safety::CertifiedEntry;

impl Replica {
    /// A receipt for each run that holds news, if the batch is not in the log, and those weigh under half of it.
    pub(super) fn thinned(&self, certified: &CertifiedEntry) -> Option<Vec<Entry>> {
        let entry @ Entry::Batch(batch, certificate) = certified.entry() else {
            return None;
        };
        if self.is_logged(&certificate.header) {
            return None;
        }

        // A run's earlier slots may be missing though its last is parked.
        let open = self.certified_sets.open(&certificate.header);
        let slot = |leaf: usize| batch.transfers()[leaf].slot();
        let is_unsettled = |&leaf: &usize| {
            open.is_none_or(|open| open.contains(leaf)) && !self.has_slot_settled(slot(leaf))
        };
        let is_news = |leaf| self.safety.parked().get(slot(leaf)).is_none();

        let mut room = entry_weight(entry) / 2;
        let mut lasts = Vec::new();
        for run in certified.runs() {
            if run.clone().rev().take_while(is_unsettled).any(is_news) {
                room = room.checked_sub(receipt_weight(certificate, run.len()))?;
                lasts.push(run.end - 1);
            }
        }

        let builder = (!lasts.is_empty()).then(|| InclusionBuilder::new(batch))?;
        let receipt = |leaf| Receipt {
            inclusion: builder.inclusion(leaf),
            certificate: certificate.clone(),
        };
        Some(lasts.into_iter().map(|leaf| receipt(leaf).into()).collect())
    }
}
