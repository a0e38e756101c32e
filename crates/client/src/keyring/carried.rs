//! The deposits that had not passed screening when the network was founded again.
//!
//! Their money is in the new opening balances, which count as screened. So the new inbox begins with them: those that were
//! held stay held, and the others are put to the hook. None was ever in a stream.

use super::Deposit;
use crate::{Error, column::column, former};
use lantern_protocol::{Digest, Network, Slot, Transfer, encode};
use rusqlite::{Connection, Result, Row, params};
use std::path::Path;

/// What is added to a carried transfer's sequence, since slots begin again. No new one is so high.
const CARRIED: u64 = Slot::MAX_SEQUENCE + 1;

/// A deposit's account and transfer, and whether it is held.
type Carried = (u32, Transfer, bool);

impl Deposit {
    /// What names it for ever. That is its transfer's id, unless `network` was founded again, where an old one can recur.
    pub fn id(&self, network: &Network) -> Digest {
        match network.genesis().is_founded_again() {
            true => Digest::of(&[&network.id().0, &self.transfer.id().0]),
            false => self.transfer.id(),
        }
    }
}

/// Those in `folder` of the network that `network` follows, the held ones first.
pub fn find(folder: &Path, network: &Network) -> Result<Vec<Carried>, Error> {
    let mut inboxes = former::files(folder, network, ["keyring-", "-inbox.sqlite"])?.into_iter();
    let Some((_, path)) = inboxes.find(|(id, _)| network.genesis().follows(id)) else {
        return Ok(Vec::new());
    };
    let db = former::open(&path)?;
    let mut select = db.prepare(
        "SELECT account, transfer, TRUE FROM held CROSS JOIN deposits ON id = deposit
         UNION ALL SELECT account, transfer, FALSE FROM deposits WHERE id > (SELECT screened FROM progress)",
    )?;
    let carried = |row: &Row<'_>| Ok((row.get(0)?, column(row, 1)?, row.get(2)?));
    Ok(select.query_map([], carried)?.collect::<Result<_>>()?)
}

/// Puts them in an inbox, unless it has deposits already. Their receipts stay in the old one.
pub fn add(db: &Connection, carried: &[Carried]) -> Result<()> {
    if carried.is_empty() || db.prepare("SELECT 1 FROM deposits")?.exists([])? {
        return Ok(());
    }
    let db = db.unchecked_transaction()?;
    for (id, &(account, mut transfer, is_held)) in (1_u64..).zip(carried) {
        transfer.sequence += CARRIED;
        db.execute(
            "INSERT INTO deposits (id, slot, account, transfer, bundle, position) VALUES (?, ?, ?, ?, -1, 0)",
            params![id, super::inbox::key(transfer.slot()), account, encode(&transfer)],
        )?;
        db.execute(
            "INSERT INTO credits (account, latest) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET latest = ?2",
            params![account, id],
        )?;
        if is_held {
            db.execute("INSERT INTO held VALUES (?)", [id])?;
            db.execute("UPDATE progress SET screened = ?", [id])?;
        }
    }
    db.commit()
}
