//! The accounts that a poll of the feed names, and the search of an entry for payments to them.
//!
//! Every gateway has each validator search every transfer. So that reads four bytes of each, from the batch's packed list
//! of recipients, and tests one bit. Only a hit reads the transfer. Whoever chooses addresses that hit can cost no more than that.

use lantern_protocol::{Address, Entry, Transfer, wire::Notices};

/// About one in so many of the transfers to other accounts is a hit.
const BITS_PER_ACCOUNT: usize = 128;

pub(super) struct Watched<K> {
    /// In order.
    keys: Vec<K>,
    key_of: fn(&Address) -> K,
    /// A bit for each of their [prefixes](Address::prefix). Its length is a power of two.
    bits: Vec<u64>,
}

impl Watched<Address> {
    pub fn accounts(accounts: Vec<Address>) -> Self {
        Self::new(accounts, |account| *account, Address::prefix)
    }
}

impl Watched<u64> {
    /// The accounts that have these [prefixes](Notices::prefix).
    pub fn prefixes(prefixes: Vec<u64>) -> Self {
        Self::new(prefixes, Notices::prefix, |it| (*it as u32).swap_bytes())
    }
}

impl<K: Ord> Watched<K> {
    fn new(mut keys: Vec<K>, key_of: fn(&Address) -> K, prefix: impl Fn(&K) -> u32) -> Self {
        keys.sort_unstable();
        let mut bits = vec![0; (keys.len() * BITS_PER_ACCOUNT / 64).next_power_of_two()];
        for key in &keys {
            let (word, bit) = place(bits.len(), prefix(key));
            bits[word] |= bit;
        }
        Self { keys, key_of, bits }
    }

    /// Whether `transfer` pays one of them.
    pub fn has(&self, transfer: &Transfer) -> bool {
        let key = (self.key_of)(&transfer.recipient);
        self.keys.binary_search(&key).is_ok()
    }

    /// The leaves of `entry` that pay one of them, certified or not.
    pub fn leaves(&self, entry: &Entry) -> Vec<usize> {
        let transfers = entry.transfers();
        let mut leaves = Vec::new();
        match entry {
            Entry::Batch(batch, _) => {
                for (leaf, &prefix) in batch.recipients().iter().enumerate() {
                    let (word, bit) = place(self.bits.len(), prefix);
                    if self.bits[word] & bit != 0 {
                        leaves.push(leaf);
                    }
                }
            }
            Entry::Receipt(_) => leaves.extend(0..transfers.len()),
        }
        leaves.retain(|&leaf| self.has(&transfers[leaf]));
        leaves
    }
}

/// The word and the bit for `prefix`, among so many `words`.
fn place(words: usize, prefix: u32) -> (usize, u64) {
    ((prefix as usize / 64) & (words - 1), 1 << (prefix % 64))
}

#[test]
fn it_finds_the_payments_to_its_accounts_and_none_that_only_begin_alike() {
    use lantern_protocol::{Batch, Certificate, Digest};
    let account = |number: u16| Address(Digest::of(&[&number.to_le_bytes()]).0);
    let mut alike = account(0);
    alike.0[5] ^= 1;
    let pay = |(recipient, sequence)| Transfer {
        sender: account(999),
        sequence,
        recipient,
        amount: 1,
        reference: Default::default(),
    };
    let transfers = (0..300).map(account).chain([alike]).zip(0..).map(pay);
    let batch = Batch::new(1, transfers.collect(), Default::default()).unwrap();
    let (header, votes) = (batch.header(), Vec::new());
    let entry = Entry::Batch(batch.into(), Certificate { header, votes });

    for count in [0, 1, 100] {
        let accounts = Vec::from_iter((0..count).rev().map(|it| account(3 * it)));
        let paid = Vec::from_iter((0..usize::from(count)).map(|it| 3 * it));
        let prefixes = accounts.iter().map(Notices::prefix).collect();
        assert_eq!(Watched::prefixes(prefixes).leaves(&entry), paid);
        assert_eq!(Watched::accounts(accounts).leaves(&entry), paid);
    }
}
