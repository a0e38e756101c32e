//! What each client holds and has wasted, so that none can crowd out the rest.
//!
//! A transfer is *stalled* once more than `f` validators have refused it. It may only have overtaken the payment that
//! funds it, so it is tried again. But an unfunded transfer costs its sender nothing, and costs every validator a
//! signature check. So each client may keep only so many stalled, and the more it has, the more rarely each is tried.
//!
//! Any more are dropped at once, and count as *waste*. A client may waste one transfer for each that it has lately had
//! confirmed. Further waste is rate limited: a client that exceeds the rate is *in debt*, and its transfers are refused.

use super::{Client, Failure, tuning::clients as tuning};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use lantern_core::{BURST, RateLimit};
use lantern_protocol::{BASE_DEPTH, Millis, api::Code};
use lantern_safety::{Duration, Instant};

/// The client that submitted a transfer, and how many shares it gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    pub(super) client: Client,
    pub(super) weight: u32,
    /// Whether the settings list it. A sibling is told only the weight.
    #[borsh(skip)]
    pub(super) is_listed: bool,
}

impl Owner {
    pub(super) fn has_token(self) -> bool {
        self.is_listed || self.weight > 1
    }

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
    /// The steady time at which the oldest came that this client's next would wait behind.
    pub oldest: Option<Millis>,
}

#[derive(Default)]
struct Quota {
    /// How many transfers in the pool it was the first to submit.
    held: usize,
    /// How many of those are stalled, and from how many senders.
    stalled: usize,
    stalled_senders: u64,
    /// Its confirmed transfers, less an eighth every second.
    earned: usize,
    waste: RateLimit<{ tuning::WASTE_PER_MILLI }>,
    calls: RateLimit<{ tuning::CALL_COST_PER_MILLI }>,
    /// The senders that it has taken over, each charged as the microseconds that its rate allows for one.
    takeovers: RateLimit<1_000>,
}

pub struct Clients {
    quotas: HashMap<Client, Quota, ahash::RandomState>,
    held: usize,
    stalled: usize,
}

impl Clients {
    pub fn new(hasher: ahash::RandomState) -> Self {
        Self {
            quotas: HashMap::with_hasher(hasher),
            held: 0,
            stalled: 0,
        }
    }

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
    pub fn room(&self, now: Instant, owner: Owner, capacity: usize, checking: Checking) -> usize {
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

    /// Whether the client has wasted so much that its transfers are refused.
    pub fn is_in_debt(&self, now: Instant, client: Client) -> bool {
        self.quotas
            .get(&client)
            .is_some_and(|quota| quota.waste.debt(now) > BURST.0 * tuning::WASTE_PER_MILLI)
    }

    /// One of the client's transfers has entered the pool.
    pub fn hold(&mut self, client: Client) {
        self.quotas.entry(client).or_default().held += 1;
        self.held += 1;
    }

    /// One of them has left it.
    pub fn release(&mut self, client: Client, is_confirmed: bool) {
        let quota = self
            .quotas
            .get_mut(&client)
            .expect("a client that holds a transfer has a quota");
        quota.held -= 1;
        self.held -= 1;

        if is_confirmed {
            quota.earned += 1;
            quota.waste.refund(1);
        }
    }

    /// Counts one sender's `transfers` as stalled. If there is no room, counts them as waste and returns false.
    pub fn stall(&mut self, now: Instant, client: Client, transfers: usize) -> bool {
        let quota = self.quotas.entry(client).or_default();
        let is_crowded = self.stalled + transfers > tuning::MAX_STALLED_IN_ALL;
        let limit = if is_crowded {
            // Whatever others do, a wallet with no stake may keep its longest run.
            BASE_DEPTH.into()
        } else {
            tuning::MAX_STALLED_FOR_EACH
        };

        if quota.stalled + transfers > limit {
            let unearned = transfers.saturating_sub(quota.earned);
            quota.earned = quota.earned.saturating_sub(transfers);

            let most = tuning::MAX_WASTE_DEBT.0 * tuning::WASTE_PER_MILLI - quota.waste.debt(now);
            quota.waste.charge(now, most.min(unearned as u64));
            return false;
        }

        quota.stalled += transfers;
        quota.stalled_senders += 1;
        self.stalled += transfers;
        true
    }

    /// Undoes [`Self::stall`].
    pub fn unstall(&mut self, client: Client, transfers: usize) {
        let quota = self
            .quotas
            .get_mut(&client)
            .expect("a client with stalled transfers has a quota");
        quota.stalled -= transfers;
        quota.stalled_senders -= 1;
        self.stalled -= transfers;
    }

    /// The shortest backoff that keeps all of a client's retries together within their rate.
    pub fn least_backoff(&self, client: Client) -> Duration {
        let senders = self
            .quotas
            .get(&client)
            .map_or(0, |quota| quota.stalled_senders);
        Duration(senders / tuning::RETRIES_PER_MILLI)
    }

    /// Whether the owner may move one more sender to its own line. If so, that is counted.
    pub fn may_take_over(&mut self, now: Instant, owner: Owner) -> bool {
        let takeovers = &mut self.quotas.entry(owner.client).or_default().takeovers;
        let is_allowed = takeovers.allows(now, BURST);
        if is_allowed {
            let per_second = (tuning::TAKEOVERS_PER_SECOND * owner.weight()) as u64;
            takeovers.charge(now, 1_000_000u64.div_ceil(per_second));
        }
        is_allowed
    }

    /// Charges the client the `cost` of a call, unless that would exceed its rate.
    pub fn charge(&mut self, now: Instant, client: Client, cost: u64) -> Result<(), Failure> {
        let quota = self.quotas.entry(client).or_default();
        if quota.calls.debt(now) + cost > BURST.0 * tuning::CALL_COST_PER_MILLI {
            return Err(Code::Overloaded.into());
        }

        quota.calls.charge(now, cost);
        Ok(())
    }

    /// Ages each client's counts, and forgets those with nothing to remember. It is called once a second.
    pub fn forget_idle(&mut self, now: Instant) {
        self.quotas.retain(|_, quota| {
            quota.earned -= quota.earned.div_ceil(8);

            let owes =
                quota.waste.debt(now) + quota.calls.debt(now) + quota.takeovers.debt(now) > 0;
            owes || quota.held + quota.stalled + quota.earned > 0
        });
        self.quotas.shrink_to(4 * self.quotas.len());
    }
}
