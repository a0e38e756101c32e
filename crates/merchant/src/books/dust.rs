//! The receipts of the latest dust. A ledger that goes back loses its latest transfers, and only their receipts settle them
//! again. They take turns in a fixed number of rows, so that strangers cannot fill the disk. The send log has none.

use super::{Books, Write, sql};
use crate::{Error, packed::from_base64, records::HistoryCursor};
use base64::{Engine as _, prelude::BASE64_STANDARD};
use lantern_protocol::{Certificate, Inclusion, Receipt, Slot, encode};
use std::collections::{BTreeMap, HashMap};

const ROWS: u64 = 1024;

fn id_of(row: u64) -> String {
    format!("dust {row}")
}

/// The dust of one write, by its rows.
#[derive(Default)]
pub(super) struct Dust<'a>(BTreeMap<u64, (Inclusion, &'a Certificate)>);

impl<'a> Dust<'a> {
    /// Adds the payment that brought the books' payments to `count`. The account's own fillers would push out all others.
    pub fn add(&mut self, count: u64, inclusion: &Inclusion, certificate: &'a Certificate) {
        if inclusion.transfer.sender != inclusion.transfer.recipient {
            self.0
                .insert(count % ROWS, (inclusion.clone(), certificate));
        }
    }
}

impl Write<'_> {
    pub(super) async fn keep_dust(&mut self, dust: Dust<'_>) -> Result<(), Error> {
        let mut rows = Vec::new();
        for (row, (inclusion, certificate)) in dust.0 {
            let certificate = certificate.clone();
            let cursor = BASE64_STANDARD.encode(encode(&Receipt {
                inclusion,
                certificate,
            }));
            rows.push(HistoryCursor {
                id: id_of(row),
                cursor,
            });
        }
        Ok(sql::put(&mut self.db, &rows).await?)
    }
}

impl Books {
    /// The receipts that are kept of dust.
    pub async fn dust_receipts(&self) -> Result<HashMap<Slot, Receipt>, Error> {
        let ids = Vec::from_iter((0..ROWS).map(id_of));
        let mut receipts = HashMap::new();
        for row in self.find::<HistoryCursor>(&ids).await? {
            let receipt: Receipt = from_base64(&row.cursor)?;
            receipts.insert(receipt.transfer().slot(), receipt);
        }
        Ok(receipts)
    }
}
