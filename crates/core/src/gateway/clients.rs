//! What each client holds and has wasted, so that none can crowd out the rest.
//!
//! A transfer is *stalled* once more than `f` validators have refused it. It may only have overtaken the
//! payment that funds it, so it is tried again. But such transfers cost their sender nothing, so each client
//! may keep only so many, and tries them more rarely the more it has. Any more are let go at once, and count as
//! waste. A client that wastes more than it pays falls into debt, and is turned away for a while.

use super::{Client, Failure};
use borsh::{BorshDeserialize, BorshSerialize};
use lantern_protocol::{MAX_RUN, Millis, api::Code};
use std::collections::BTreeMap;

const MAX_STALLED_FOR_EACH: usize = 2 * MAX_RUN;
const MAX_STALLED_IN_ALL: usize = 16 * MAX_RUN;

/// However many others have stalled, a wallet may keep this many.
const ALWAYS_STALLED: usize = 16;

/// Each wasted transfer cancels one that was earned, or else is a millisecond of debt. Time pays it off, and
/// so does each confirmed transfer.
const DEBT_FORGIVEN: Millis = 1_000;
const MAX_DEBT: Millis = 5_000;

/// What a client may spend on calls each millisecond, and for how many milliseconds it may save that up.
const ALLOWANCE: u64 = 10;
const SAVINGS: Millis = 1_000;

/// How many senders a second each share of a client may take over from other clients. A wallet needs one. Without
/// a limit, whoever sent copies of a whole backlog on a new connection would have them served ahead of older transfers.
const MAX_TAKEN_OVER: usize = 16;

/// The client that submitted a transfer, and how many shares it gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    pub(super) client: Client,
    pub(super) weight: u32,
}

impl Owner {
    pub(super) fn weight(self) -> usize {
        self.weight.max(1) as usize
    }
}

/// Transfers that are not in the pool yet, because their signatures are being checked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checking {
    /// Those of all clients.
    pub all: usize,
    /// Those of the client in question.
    pub own: usize,
}

#[derive(Default)]
struct Quota {
    held: usize,
    stalled: usize,
    stalled_senders: u64,
    debt_until: Millis,
    /// Its confirmed transfers, less an eighth every second.
    earned: usize,
    /// The time, in units of allowance, by which its calls will have been paid for.
    spent_until: u64,
    /// How many senders it has taken over in this second.
    taken_over: usize,
}

#[derive(Default)]
pub struct Clients {
    quotas: BTreeMap<Client, Quota>,
    held: usize,
    stalled: usize,
}

impl Clients {
    /// How many transfers are in the pool.
    pub fn held(&self) -> usize {
        self.held
    }

    /// How many of those this client submitted first.
    pub fn held_by(&self, client: Client) -> usize {
        self.quotas.get(&client).map_or(0, |quota| quota.held)
    }

    /// How many more transfers the owner may add to a pool of this `capacity`. Each of its shares may hold as
    /// many as it leaves free, so whoever holds the most is refused first, and a newcomer always finds room.
    pub fn room(&self, now: Millis, owner: Owner, capacity: usize, checking: Checking) -> usize {
        if self.is_in_debt(now, owner.client) {
            return 0;
        }

        let own = self.held_by(owner.client) + checking.own;
        let free = capacity.saturating_sub(self.held + checking.all);
        (owner.weight() * free)
            .saturating_sub(own)
            .div_ceil(owner.weight() + 1)
    }

    /// About how many receipts a second the client has lately had.
    pub fn receipts(&self, client: Client) -> usize {
        self.quotas.get(&client).map_or(0, |quota| quota.earned / 8)
    }

    pub fn is_in_debt(&self, now: Millis, client: Client) -> bool {
        self.quotas
            .get(&client)
            .is_some_and(|quota| quota.debt_until > now + DEBT_FORGIVEN)
    }

    pub fn hold(&mut self, client: Client) {
        self.quotas.entry(client).or_default().held += 1;
        self.held += 1;
    }

    pub fn release(&mut self, client: Client, is_confirmed: bool) {
        let quota = self
            .quotas
            .get_mut(&client)
            .expect("a client that holds a transfer has a quota");
        quota.held -= 1;
        self.held -= 1;

        if is_confirmed {
            quota.earned += 1;
            quota.debt_until = quota.debt_until.saturating_sub(1);
        }
    }

    /// Counts one sender's `transfers` as stalled. If there is no room, counts them as waste and returns false.
    pub fn stall(&mut self, now: Millis, client: Client, transfers: usize) -> bool {
        let quota = self.quotas.entry(client).or_default();
        let is_crowded = self.stalled + transfers > MAX_STALLED_IN_ALL;
        let limit = if is_crowded {
            ALWAYS_STALLED
        } else {
            MAX_STALLED_FOR_EACH
        };

        if quota.stalled + transfers > limit {
            let unearned = transfers.saturating_sub(quota.earned);
            quota.earned = quota.earned.saturating_sub(transfers);
            quota.debt_until = (quota.debt_until.max(now) + unearned as Millis).min(now + MAX_DEBT);
            return false;
        }

        quota.stalled += transfers;
        quota.stalled_senders += 1;
        self.stalled += transfers;
        true
    }

    pub fn unstall(&mut self, client: Client, transfers: usize) {
        let quota = self
            .quotas
            .get_mut(&client)
            .expect("a client with stalled transfers has a quota");
        quota.stalled -= transfers;
        quota.stalled_senders -= 1;
        self.stalled -= transfers;
    }

    /// The shortest backoff that keeps a client's retries under 4,000 runs a second.
    pub fn least_backoff(&self, client: Client) -> Millis {
        self.quotas
            .get(&client)
            .map_or(0, |quota| quota.stalled_senders / 4)
    }

    /// Whether the owner may move one more sender to its own line. If so, that is counted.
    pub fn may_take_over(&mut self, owner: Owner) -> bool {
        let quota = self.quotas.entry(owner.client).or_default();
        quota.taken_over += 1;
        quota.taken_over <= MAX_TAKEN_OVER * owner.weight()
    }

    /// Takes the `cost` of a call from the client's allowance.
    pub fn charge(&mut self, now: Millis, client: Client, cost: u64) -> Result<(), Failure> {
        let quota = self.quotas.entry(client).or_default();
        let until = quota.spent_until.max(now * ALLOWANCE) + cost;
        if until > (now + SAVINGS) * ALLOWANCE {
            return Err(Code::Overloaded.into());
        }

        quota.spent_until = until;
        Ok(())
    }

    pub fn forget_idle(&mut self, now: Millis) {
        self.quotas.retain(|_, quota| {
            quota.earned -= quota.earned.div_ceil(8);
            quota.taken_over = 0;
            let owes = quota.debt_until > now || quota.spent_until > now * ALLOWANCE;
            owes || quota.held + quota.stalled + quota.earned > 0
        });
    }
}
