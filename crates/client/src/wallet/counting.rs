//! Checking the wallet's rows against the network.

use super::Wallet;
use crate::{Counted, Error};

impl Wallet {
    /// A quorum read that counts every row of an earlier [`Self::listed`], even if it is flagged as undecided. It first
    /// delivers any receipt that the read could leave out, and is `None` if one of those does not settle.
    pub async fn read_counting(&self) -> Result<Option<Counted>, Error> {
        let owner = self.address();
        let rows = async || self.transact(|books| Ok(books.paid_rows()?)).await;
        let receipt = async |slot: lantern_protocol::Slot| match slot.sender == owner {
            true => self.receipt(slot.sequence).await,
            false => {
                self.transact(move |books| Ok(books.received_in(slot)?))
                    .await
            }
        };
        self.client.read_counting(owner, rows, receipt).await
    }
}
