//! The orders whose links this folder has paid, or found paid.
//!
//! A row has one key, which may be an id, and a row from elsewhere has none. So a row cannot say that it is a link's.

use super::Transaction;
use lantern_wallet_rules::{Contents, Earlier, order_key, order_of};
use rusqlite::{OptionalExtension as _, Result};

/// What version 8 added: each key that stands for an order. That is its own, and any id that its payer has taken it for.
pub const ORDERS: &str = "
    CREATE TABLE IF NOT EXISTS orders (key TEXT PRIMARY KEY, order_key TEXT NOT NULL) WITHOUT ROWID;
    INSERT OR IGNORE INTO orders SELECT key, key FROM sent WHERE key GLOB 'link/*';
    INSERT OR IGNORE INTO orders SELECT winner_key, winner_key FROM sent WHERE winner_key GLOB 'link/*';";

impl Transaction<'_> {
    /// Lists the links that version 7 paid under ids. Only a till shows that such a row was a link's, unless
    /// it is [that of `cancel`](lantern_wallet_rules::Till::CANCELLED), which any row may have.
    pub(super) fn note_old_links(&self) -> Result<()> {
        let clause =
            "WHERE key NOTNULL AND sequence IN (SELECT sequence FROM tills WHERE expires IS NOT ?)";
        for it in self
            .select(clause, 0)?
            .iter()
            .map(|sent| sent.signed.transfer)
        {
            let order = (it.recipient, it.amount, it.reference);
            order_key(order).map_or(Ok(()), |key| self.note_order(&key, order))?;
        }
        Ok(())
    }

    /// Notes that `key` stands for `order`.
    pub fn note_order(&self, key: &str, order: Contents) -> Result<()> {
        let upsert = "INSERT INTO orders SELECT ?1, ?2 WHERE ?2 NOTNULL
                      ON CONFLICT DO UPDATE SET order_key = ?2 WHERE order_key != ?2";
        self.0.execute(upsert, (key, order_key(order))).map(drop)
    }

    /// The order that `key` was noted for.
    pub(super) fn noted_order(&self, key: &str) -> Result<Option<Contents>> {
        let mut select = (self.0).prepare_cached("SELECT order_key FROM orders WHERE key = ?")?;
        let order: Option<String> = select.query_row([key], |row| row.get(0)).optional()?;
        Ok(order.as_deref().and_then(order_of))
    }

    /// The transfer that pays the link with this `key`, if this folder knows that link, wherever it was signed.
    pub fn by_link(&self, key: &str) -> Result<Option<Earlier>> {
        let Some(order) = self.noted_order(key)? else {
            return Ok(None);
        };
        Ok(self.by_contents(order)?.map(|sent| Earlier {
            transfer: sent.signed.transfer,
            key: Some(key.into()),
            is_own: true,
            is_dead: false,
        }))
    }
}
