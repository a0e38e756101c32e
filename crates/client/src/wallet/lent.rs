//! A wallet that a [keyring](crate::Keyring) lends one account to, when that meets a rival, has closed lanes or cancels. It signs
//! openings, refunds and call-offs as any wallet does, and no payment.

use super::{KeyFile, Wallet};
use crate::{Client, Error, Rows};
use lantern_protocol::{MAX_RUN, SecretKey, SignedTransfer};
use lantern_wallet_rules::{Till, Wish};
use std::{path::Path, sync::Arc};

impl Wallet {
    /// The wallet in `folder`, which is made if need be, and never holds `key`.
    pub(crate) fn lent(folder: &Path, client: Client, key: SecretKey) -> Result<Self, Error> {
        match KeyFile::create_outside(folder, key.address()) {
            Ok(_) | Err(Error::WalletExists(_)) => {}
            Err(error) => return Err(error),
        }
        let wallet = Self::open(folder, client)?;
        if wallet.address() != key.address() {
            return Err(Error::ForeignOutbox(folder.into(), wallet.address()));
        }
        let key = Some(Arc::new(key.into()));
        Ok(Self { key, ..wallet })
    }

    /// Has the slot of `payment` filled before the account next pays: by a rival that this holds already, or else by a call-off.
    pub(crate) async fn give_up(&self, payment: SignedTransfer) -> Result<(), Error> {
        let sequence = payment.transfer.sequence;
        self.transact(move |books| {
            books.adopt(&payment)?;
            if (books.by_sequence(sequence)?)
                .is_some_and(|it| it.signed.transfer == payment.transfer)
            {
                books.set_till(sequence, Till::CANCELLED)?;
            }
            Ok(())
        })
        .await
    }

    /// Learns what gateways have `shown`, and does what the rules say until the account can pay. It finishes what is known for
    /// the next slot, unless the keyring `has_own` for that. Returns the rows, and whether it knows of nothing that is still open.
    pub(crate) async fn make_way(
        &self,
        shown: Vec<SignedTransfer>,
        has_own: bool,
    ) -> Result<(Rows, bool), Error> {
        self.learn(shown).await?;
        loop {
            let top = self.clear_way(Wish::default()).await?;
            if let Some(last) = self.pending(MAX_RUN).await?.pop() {
                self.send_through(last.signed.transfer.sequence).await?;
                continue;
            }
            let books = self.transact(|books| Ok((books.rows()?.closed, books.all_known()?)));
            let (mut closed, known) = books.await?;
            if has_own || known.at(top.next).is_empty() {
                closed.retain(|row| row.lane() < top.lane());
                let is_idle = top.lane() == 0 && known.iter().next().is_none();
                return Ok((Rows { top, closed }, is_idle));
            }
            self.finish_pending().await?;
        }
    }
}
