//! Finding the transfers that pay a few accounts, without reading the rest.
//!
//! Every gateway's feed and every pass of reads searches each transfer, long after it has left the cache. So a batch keeps
//! a two-byte *tag* of each recipient, side by side. Whoever grinds an address for its tag only has that transfer read.

use crate::{Address, wire::Notices};

/// The start of an address.
pub(crate) type Tag = u16;

pub(crate) fn tag(account: &Address) -> Tag {
    Notices::prefix(account) as Tag
}

/// It passes every account that it was made from, and a few others. See [`Batch::may_pay`](crate::Batch::may_pay).
#[derive(Debug)]
pub struct Sieve([u64; (1 << Tag::BITS) / 64]);

impl Sieve {
    /// A sieve for these `accounts`.
    pub fn of<'a>(accounts: impl IntoIterator<Item = &'a Address>) -> Self {
        Self::of_prefixes(accounts.into_iter().map(Notices::prefix))
    }

    /// A sieve for the accounts that have these [`prefixes`](Notices::prefix).
    pub fn of_prefixes(prefixes: impl IntoIterator<Item = u64>) -> Self {
        let mut words = [0; _];
        for tag in prefixes.into_iter().map(|prefix| prefix as Tag) {
            words[usize::from(tag / 64)] |= 1 << (tag % 64);
        }
        Self(words)
    }

    #[inline]
    pub(crate) fn passes(&self, tag: Tag) -> bool {
        self.0[usize::from(tag / 64)] >> (tag % 64) & 1 == 1
    }
}

#[test]
fn a_sieve_passes_every_payment_to_its_accounts_and_few_others() {
    use crate::{Batch, Digest, Transfer};
    let account = |number: u64| Address(Digest::of(&[&number.to_le_bytes()]).0);
    let pay = |sequence| Transfer {
        sender: account(u64::MAX),
        sequence,
        recipient: account(sequence),
        amount: 1,
        reference: Default::default(),
    };
    let batch = Batch::new(0, (0..4_000).map(pay).collect(), Digest::default()).unwrap();

    let sieve = Sieve::of(&Vec::from_iter((1_000..2_000).map(account)));
    let passes = |leaf: &usize| batch.may_pay(*leaf, &sieve);
    assert_eq!((1_000..2_000).filter(passes).count(), 1_000);
    assert!((0..4_000).filter(passes).count() < 1_100);
}
