//! **A confirmed payout keeps each line that statements have given it.**
//!
//! Its money may have been listed as discovered, or within a write-off, before the books learned whose it was. The payout
//! notes each such line, and until when it stood. Statements reverse it then, and list what replaced it.

use super::{Books, PAGE, payout_write::PayoutWrite, write_off::stands_for};
use crate::{Error, Payout, records::EarlierLine};
use lantern_protocol::Millis;

impl Books {
    /// How many payouts have earlier lines. It only rises.
    pub async fn count_corrected(&self) -> Result<i64, Error> {
        self.count("SELECT count(*) FROM payouts WHERE corrected_at IS NOT NULL")
            .await
    }

    /// Shows `visit` each payout that was corrected at `from` or later.
    pub async fn corrected_since(
        &self,
        from: Millis,
        mut visit: impl FnMut(Payout),
    ) -> Result<(), Error> {
        let clause = format!(
            "WHERE corrected_at IS NOT NULL AND corrected_at >= $1 AND id > $2 ORDER BY id LIMIT {PAGE}"
        );
        let mut after = Some(String::new());
        while let Some(id) = after {
            let page: Vec<Payout> = self.select(&clause, &[from.into(), id.into()]).await?;
            after = page.get(PAGE - 1).map(|last| last.id.to_string());
            page.into_iter().for_each(&mut visit);
        }
        Ok(())
    }
}

impl PayoutWrite<'_> {
    /// `payout`, whose money has been listed as `listed` until now.
    pub(super) fn replacing(&self, listed: &Payout, mut payout: Payout) -> Payout {
        let label = |it: &Payout| (it.id, it.kind, it.invoice, it.customer.clone());
        let Some(since) = listed.corrected_at.or(listed.confirmed_at) else {
            return payout;
        };
        if label(listed) != label(&payout) {
            let until = self.inner.checked_now().max(since);
            let (id, kind) = (listed.id, listed.kind);
            payout.earlier_lines.clone_from(&listed.earlier_lines);
            payout.earlier_lines.push(EarlierLine { id, kind, until });
            (payout.confirmed_at, payout.corrected_at) = (listed.confirmed_at, Some(until));
        }
        payout
    }

    /// The same, if one of the `lines` of write-offs has stood for `slot`.
    pub(super) fn taken_from(&self, lines: &[Payout], slot: u64, payout: Payout) -> Payout {
        match lines.iter().find(|line| stands_for(line, slot)) {
            Some(line) => self.replacing(line, payout),
            None => payout,
        }
    }

    /// Keeps this write's corrections out of any period that a statement has given out.
    pub(super) async fn date_corrections(&mut self) -> Result<(), Error> {
        if !self.inner.is_logged {
            return Ok(());
        }
        for change in self.changes.values_mut() {
            let payout = &mut change.latest;
            let before = change
                .stored
                .as_ref()
                .map_or(0, |it| it.earlier_lines.len());
            for line in payout.earlier_lines.iter_mut().skip(before) {
                line.until = line.until.max(self.inner.closed_until().await?);
                payout.corrected_at = Some(line.until);
            }
        }
        Ok(())
    }
}
