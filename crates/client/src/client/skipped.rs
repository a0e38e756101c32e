//! Every transfer that a read may have left out, for a payee that must not call anything unpaid too soon.
//!
//! Each stretch of slots needs the pages of some quorum, since any has an honest voter. So of more pages than that, those
//! are taken that say least. A liar's endless list, or its claim to have forgotten something, then counts as its silence.

use super::Client;
use crate::Error;
use lantern_protocol::{Address, Slot, Transfer, UndecidedPage, Verify as _};
use std::{cmp::Reverse, collections::HashSet};

/// The most pages that are read. Anyone can lengthen the list, at the price of frozen accounts.
const MAX_PAGES: usize = 256;

/// The transfers from or to an account that are undecided, or that an opening may block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Skipped {
    /// Each was signed by its sender. That it is still open may be one validator's word.
    pub transfers: HashSet<Transfer>,
    /// The most that one which is not among them can be for.
    pub unlisted: u64,
}

impl Client {
    /// What a read of `account` that is flagged as undecided may have left out.
    pub async fn skipped(&self, account: Address) -> Result<Skipped, Error> {
        let (mut skipped, mut after) = (Skipped::default(), None);
        for _ in 0..MAX_PAGES {
            let mut reaches = Vec::new();
            for page in self.undecided_pages(account, after, true).await? {
                let end = self.take_in(&page, &mut skipped.transfers);
                reaches.push((page.unlisted, end.filter(|_| page.more)));
            }
            reaches.sort_by_key(|&(unlisted, end)| (unlisted, end.map(Reverse)));
            reaches.truncate(self.network.quorum());
            skipped.unlisted = reaches
                .iter()
                .fold(skipped.unlisted, |most, it| it.0.max(most));
            after = reaches.iter().filter_map(|it| it.1).min();
            if after.is_none() {
                return Ok(skipped);
            }
        }
        skipped.unlisted = u64::MAX;
        Ok(skipped)
    }

    /// Adds what is genuine on `page` to `transfers`, and gives its last slot.
    fn take_in(&self, page: &UndecidedPage, transfers: &mut HashSet<Transfer>) -> Option<Slot> {
        let mut last = None;
        for signed in page.listed().take(UndecidedPage::LIMIT) {
            let transfer = signed.transfer;
            if page.is_about(&transfer)
                && (transfers.contains(&transfer) || signed.verify(&self.network).is_ok())
            {
                transfers.insert(transfer);
                last = last.max(Some(transfer.slot()));
            }
        }
        last
    }
}
