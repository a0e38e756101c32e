//! Whether a merchant service has ever sent from an account.
//!
//! New books take all that came before their opening as known. If that held a payout, its request would be paid again.

use anyhow::{Result, bail};
use lantern_client::Client;
use lantern_client::names_nothing;
use lantern_protocol::{Address, Slot};

/// The most receipts that are fetched. Each shows a whole run.
const MOST_RECEIPTS: usize = 64;

/// Whether any transfer of `sender` below `next` has a reference, as all of a service's do. Fails if that is not known.
pub async fn may_have_paid_out(client: &Client, sender: Address, mut next: u64) -> Result<bool> {
    for _ in 0..MOST_RECEIPTS {
        let Some(sequence) = next.checked_sub(1) else {
            break;
        };
        let Ok(receipt) = client.receipt(Slot { sender, sequence }).await else {
            break;
        };
        let mut run = receipt.inclusion.transfers();
        if run.any(|transfer| !names_nothing(transfer.reference)) {
            return Ok(true);
        }
        next = sequence.saturating_sub(receipt.inclusion.offset().into());
    }
    if next > 0 {
        bail!(
            "cannot tell whether a merchant service sent this account's earlier transfers. If one has ever run on it, \
             restore its settings, or give --opening-balance 0, and the service learns what was paid. \
             Only if none has, give --first-service"
        );
    }
    Ok(false)
}
