//! Searching for what people paste from elsewhere: a receipt, long or short, or the id that wallets and the explorer show.

use super::Books;
use crate::{Error, Payout, records::Payment};
use lantern_client::short::{Code as _, ShortReceipt};
use lantern_protocol::{Receipt, Transfer, TransferId};

/// How many records are read at a time, to work out their transfers' ids.
const PAGE: usize = 4096;

impl Books {
    /// The books' own id for the transfer that `text` names, if it names one. A receipt is not verified, since it only leads to
    /// a record with the very same transfer.
    pub(super) async fn id_for_pasted(&self, text: &str) -> Result<Option<String>, Error> {
        if let Ok(id) = text.to_lowercase().parse() {
            return self.id_for_hash(id).await;
        }
        let long = serde_json::from_str::<Receipt>(text).map(|it| *it.transfer());
        let short = || ShortReceipt::from_code(text).map(|it| it.settled.transfer);
        let Some(transfer) = long.ok().or_else(|| short().ok()) else {
            return match text.starts_with("lpr1:") || text.contains(r#""inclusion""#) {
                true => Err(Error::BadReceipt("is not whole")),
                false => Ok(None),
            };
        };

        let id = self.payment_ids.of(transfer.slot());
        let paid: Vec<Payment> = self.find(&[id]).await?;
        let clause = "WHERE sequence IS NOT NULL AND sequence = $1";
        let sent: Vec<Payout> = self.select(clause, &[transfer.sequence.into()]).await?;
        let found = self.id_among(&paid, &sent, transfer.id());
        // Its hash is in no column, so this finds nothing.
        Ok(found.or_else(|| Some(transfer.id().to_string())))
    }

    /// The books keep no such hash, so this reads them from the newest on, as a search for words does.
    async fn id_for_hash(&self, hash: TransferId) -> Result<Option<String>, Error> {
        let page = |column: &str| {
            format!(
                "WHERE {column} IS NOT NULL AND {column} < $1 ORDER BY {column} DESC LIMIT {PAGE}"
            )
        };
        let (mut number, mut sequence) = (u64::MAX, u64::MAX);
        while number > 0 || sequence > 0 {
            let paid: Vec<Payment> = self.scan(page("number"), vec![number.into()]).await?;
            let sent: Vec<Payout> = self.scan(page("sequence"), vec![sequence.into()]).await?;
            if let Some(id) = self.id_among(&paid, &sent, hash) {
                return Ok(Some(id));
            }
            number = paid.last().map_or(0, |it| it.number);
            sequence = sent.last().and_then(|it| it.sequence).unwrap_or(0);
        }
        Ok(None)
    }

    fn id_among(&self, paid: &[Payment], sent: &[Payout], hash: TransferId) -> Option<String> {
        let account = self.config.account;
        let transfer_of = |payment: &Payment| Transfer {
            sender: payment.sender,
            sequence: payment.slot().sequence,
            recipient: account,
            amount: payment.amount,
            reference: payment.reference,
        };
        let payment = paid.iter().find(|it| transfer_of(it).id() == hash);
        let is_sent = |it: &&Payout| {
            (it.sequence).is_some_and(|slot| it.transfer(account, slot).id() == hash)
        };
        let payout = || Some(sent.iter().find(is_sent)?.id.to_string());
        payment.map(|it| it.id.clone()).or_else(payout)
    }
}
