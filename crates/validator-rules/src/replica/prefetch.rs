//! Loading what a group of transfers will need, before they are handled. Nothing here changes any state.
//!
//! The ledger is far larger than any cache, and one miss takes about as long as all the rest of a transfer. Many misses
//! can be under way at once, but only if they are asked for back to back: much of a miss is the translation of its
//! address, and the processor runs only a few hundred instructions past a prefetch that waits for one.

use lantern_protocol::{Address, Transfer};
use lantern_safety::{Ledger, Locks, Row, Rows, Safety};

/// How many transfers are loaded together.
pub(super) const GROUP: usize = Locks::GROUP;

/// A list with room on the stack for a group's accounts.
type Few<T> = smallvec::SmallVec<[T; 2 * GROUP]>;

/// Starts to load the cache line that holds `value`, and does not wait for it.
fn prefetch<T>(value: &T) {
    prefetch_index::prefetch_index(std::slice::from_ref(value), 0);
}

/// Starts to load the first group of `transfers` themselves.
pub(super) fn prefetch_bodies(transfers: &[Transfer]) {
    for transfer in transfers.iter().take(GROUP) {
        prefetch(&transfer.sender);
        prefetch(&transfer.recipient);
    }
}

/// Starts to load the senders' accounts and locks, and the recipients' accounts if the amount is below `recipients_below`.
pub(super) fn prefetch_transfers(
    safety: &Safety,
    transfers: &[Transfer],
    rows: &[Rows],
    recipients_below: u64,
) {
    let mut accounts = Few::new();
    for (transfer, &[sender, recipient]) in transfers.iter().zip(rows) {
        accounts.push((&transfer.sender, sender));
        if transfer.amount < recipients_below {
            accounts.push((&transfer.recipient, recipient));
        }
    }
    (safety.locks()).prefetch(transfers.iter().map(Transfer::lane));
    prefetch_accounts(safety.ledger(), &accounts);
}

/// Starts to load the account at each row. Where there is none, it starts on the search for the address instead.
pub(super) fn prefetch_accounts(ledger: &Ledger, wanted: &[(&Address, Row)]) {
    let mut accounts = Few::new();
    let mut searches = Few::new();
    for &(address, row) in wanted {
        match ledger.peek(address, row) {
            Some(account) => accounts.push(account),
            None => searches.push(ledger.locator().search(address)),
        }
    }

    for &(index, hash) in &searches {
        index.prefetch(hash);
    }
    for account in &accounts {
        // An account may lie across two cache lines.
        prefetch(&account.debited);
        prefetch(&account.address.0[31]);
    }
}
