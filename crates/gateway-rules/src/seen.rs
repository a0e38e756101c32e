//! The locks that one question about an account has been shown, so that no copy of them is fetched or kept.

use lantern_protocol::{
    BASE_DEPTH, Digest,
    wire::{Reply, Request, Unseen},
};
use std::{cmp::Reverse, collections::BTreeMap};

/// For each [stretch](Unseen::STRETCH), how many locks have come in it, copies too.
#[derive(Default)]
pub struct Seen {
    stretches: BTreeMap<Digest, usize>,
    /// Whether any reply was of a length that validators ration.
    is_long: bool,
}

impl Seen {
    /// Notes the locks of `reply`, and takes out of it those that an earlier one had.
    pub fn abridge(&mut self, reply: &mut Reply) {
        let locks = match reply {
            Reply::AccountInfo(info) => &mut info.locks,
            Reply::Lanes(info) => &mut info.locks,
            _ => return,
        };
        self.is_long |= locks.len() > BASE_DEPTH.into();
        Unseen::retain(locks, |name, length| {
            let count = self.stretches.entry(name).or_default();
            *count += length;
            *count == length
        });
    }

    /// What to ask in place of `request`, if that is worth it. A liar can show more stretches than can be named, so those go
    /// first that have cost most.
    pub fn shorter(&self, request: &Request) -> Option<Request> {
        let (account, lanes) = match *request {
            Request::AccountInfo(account) if self.is_long => (account, false),
            Request::Lanes(account) if self.is_long => (account, true),
            _ => return None,
        };
        let mut seen: Vec<_> = self.stretches.keys().copied().collect();
        seen.sort_by_cached_key(|name| Reverse(self.stretches[name]));
        seen.truncate(Unseen::MAX_SEEN);
        Some(Request::Unseen(Unseen {
            account,
            lanes,
            seen,
        }))
    }
}
