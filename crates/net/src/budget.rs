//! Memory budgets: whoever makes a server hold bytes is charged for them.
//!
//! A server keeps one [`Budget`] for each class of caller. Classes lend each other nothing, so strangers cannot
//! take a committee member's room, and the server's total is the sum of its budgets. Within a budget, no
//! [`Identity`] holds more than its share.
//!
//! A [`Grant`] is taken before a message is read. It travels with the request through every queue, is resized
//! to cover the answer, and returns when it is dropped. Waiting for one is back-pressure on the caller.
//!
//! An attacker may have many addresses, or share one with honest clients, so shares are not enough. Three more
//! rules keep a full budget useful:
//!
//! - **Memory goes to whoever would then hold least.** That is the identity that holds least, and
//!   its smallest request.
//! - **A grant that waits on a client can be revoked.** A client can leave a message half sent, or
//!   an answer unread. Such waits go through [`Grant::wait_for_client`]. While others need the
//!   memory, the longest wait of the identity that holds most is evicted.
//! - **So can a grant that waits on the server, but only for an identity that holds much less.** A
//!   client can choose requests that take seconds, and a few addresses could fill the budget with
//!   those. Such waits go through [`Grant::wait_for_server`]. The newest is evicted, so that a
//!   backlog keeps its order.

use crate::Identity;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    sync::Arc,
    time::Duration,
};
use tokio::{sync::oneshot, time::timeout};

/// A wait on a client is not evicted before this, about a round trip across the world. Without it, honest
/// clients of a busy server would evict each other where they should queue.
const GRACE: Duration = Duration::from_millis(250);

/// How often a request that has no room looks for some to take back.
const RECLAIM_EVERY: Duration = Duration::from_millis(50);

/// A bound on the bytes that one class of callers can make a server hold. Clones share it.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<State>>);

/// Bytes of a [`Budget`], charged to one identity until this is dropped.
pub struct Grant {
    budget: Budget,
    identity: Identity,
    cost: usize,
}

/// A client kept the server waiting while others needed the room. Hang up on it, and drop its grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the other side was too slow, and its room was needed")]
pub struct Evicted;

impl Budget {
    /// What each grant costs beyond its bytes, so that tiny messages are bounded in number too.
    pub const OVERHEAD: usize = 4 << 10;

    /// A budget of `total` bytes, of which one identity may hold `share`.
    pub fn new(total: usize, share: usize) -> Self {
        let state = State {
            total,
            share: share.min(total),
            ..State::default()
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for room for `bytes`. More than a share is granted once the identity holds nothing else, so the
    /// caller must have a limit of its own on one message. Cancelling this loses nothing.
    pub async fn take(&self, identity: Identity, bytes: usize) -> Grant {
        if let Some(grant) = self.try_take(identity, bytes) {
            return grant;
        }

        let cost = bytes + Self::OVERHEAD;
        let (sender, mut granted) = oneshot::channel();
        let arrival = self.0.lock().join_line(identity, cost, sender);
        let mut request = InLine {
            budget: self,
            identity,
            cost,
            arrival: Some(arrival),
        };

        while timeout(RECLAIM_EVERY, &mut granted).await.is_err() {
            self.0.lock().reclaim(identity, cost);
        }
        request.arrival = None;
        Grant {
            budget: self.clone(),
            identity,
            cost,
        }
    }

    /// Takes room for `bytes` if [`Self::take`] would not have to wait. It evicts nobody.
    pub fn try_take(&self, identity: Identity, bytes: usize) -> Option<Grant> {
        let cost = bytes + Self::OVERHEAD;
        let mut state = self.0.lock();
        if !state.is_next(identity, cost) {
            return None;
        }

        state.change(identity, |holder| holder.held += cost);
        Some(Grant {
            budget: self.clone(),
            identity,
            cost,
        })
    }

    /// Takes room for `bytes` even beyond the limits, as [`Grant::resize`] does, for memory that exists already.
    pub fn charge(&self, identity: Identity, bytes: usize) -> Grant {
        let cost = bytes + Self::OVERHEAD;
        self.0.lock().replace(identity, 0, cost);
        Grant {
            budget: self.clone(),
            identity,
            cost,
        }
    }

    /// As [`Self::charge`], unless the identity or the whole budget holds twice its limit already.
    /// Requests can fill a share but never pass it, so the second half is always left for answers.
    pub fn try_overdraw(&self, identity: Identity, bytes: usize) -> Option<Grant> {
        let state = self.0.lock();
        let has_credit = state.held_by(identity) / 2 < state.share && state.held / 2 < state.total;
        drop(state);
        has_credit.then(|| self.charge(identity, bytes))
    }

    /// As [`Grant::wait_for_client`], for a client whose eviction would free at least `bytes` of its grants.
    pub async fn wait_for_client<T>(
        &self,
        identity: Identity,
        bytes: usize,
        step: impl Future<Output = T>,
    ) -> Result<T, Evicted> {
        self.wait(Awaited::Client, identity, bytes, step).await
    }

    async fn wait<T>(
        &self,
        awaited: Awaited,
        identity: Identity,
        bytes: usize,
        step: impl Future<Output = T>,
    ) -> Result<T, Evicted> {
        let evicted = async {
            tokio::time::sleep(GRACE).await;
            let (sender, evicted) = oneshot::channel();
            let arrival = self
                .0
                .lock()
                .stall(awaited, identity, bytes + Self::OVERHEAD, sender);
            let _stalled = Stalled {
                budget: self,
                awaited,
                identity,
                arrival,
            };
            evicted.await.ok();
        };

        tokio::select! {
            biased;
            outcome = step => Ok(outcome),
            () = evicted => Err(Evicted),
        }
    }

    /// The bytes that are granted, to all identities together.
    pub fn held(&self) -> usize {
        self.0.lock().held
    }

    /// The bytes that are granted to `identity`.
    pub fn held_by(&self, identity: Identity) -> usize {
        self.0.lock().held_by(identity)
    }
}

impl Grant {
    /// How many bytes it covers.
    pub fn bytes(&self) -> usize {
        self.cost - Budget::OVERHEAD
    }

    /// Makes it cover `bytes`, if that is no more than before or there is room. There is no form of this that
    /// waits, since requests that each hold some room and wait for more would deadlock.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        let cost = bytes + Budget::OVERHEAD;
        let mut state = self.budget.0.lock();
        if cost > self.cost && !state.is_next(self.identity, cost - self.cost) {
            return false;
        }

        state.replace(self.identity, self.cost, cost);
        self.cost = cost;
        true
    }

    /// Makes it cover `bytes`, even beyond the limits. This is for memory that exists already, such as an answer
    /// that turned out longer than expected. The identity gets nothing more until it is within its share again.
    pub fn resize(&mut self, bytes: usize) {
        let cost = bytes + Budget::OVERHEAD;
        self.budget.0.lock().replace(self.identity, self.cost, cost);
        self.cost = cost;
    }

    /// Runs `step`, whose pace the client sets: reading its message, or writing its answer. Fails if it is slow
    /// while others need the room. With room to spare it waits for ever, so give `step` a deadline too.
    pub async fn wait_for_client<T>(&self, step: impl Future<Output = T>) -> Result<T, Evicted> {
        self.budget
            .wait_for_client(self.identity, self.bytes(), step)
            .await
    }

    /// Runs `step`, the server's own work on a request. Fails if it is slow while an identity that holds much less
    /// needs the room.
    pub async fn wait_for_server<T>(&self, step: impl Future<Output = T>) -> Result<T, Evicted> {
        self.budget
            .wait(Awaited::Server, self.identity, self.bytes(), step)
            .await
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.budget.0.lock().replace(self.identity, self.cost, 0);
    }
}

impl fmt::Debug for Grant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Grant({} bytes to {:?})",
            self.bytes(),
            self.identity
        )
    }
}

/// Undoes a [`Budget::take`] that is cancelled, whether or not its turn had come.
struct InLine<'a> {
    budget: &'a Budget,
    identity: Identity,
    cost: usize,
    arrival: Option<Arrival>,
}

impl Drop for InLine<'_> {
    fn drop(&mut self) {
        let Some(arrival) = self.arrival else { return };
        let mut state = self.budget.0.lock();
        let request = state.change(self.identity, |holder| {
            holder.waiting.remove(&(self.cost, arrival))
        });
        let granted = if request.is_some() { 0 } else { self.cost };
        state.replace(self.identity, granted, 0);
    }
}

/// Whom a grant waits for.
#[derive(Clone, Copy)]
enum Awaited {
    Client,
    Server,
}

/// Lists a grant as one that may be evicted, for as long as this lives.
struct Stalled<'a> {
    budget: &'a Budget,
    awaited: Awaited,
    identity: Identity,
    arrival: Arrival,
}

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.change(self.identity, |holder| {
            holder.waits(self.awaited).remove(&self.arrival)
        });
    }
}

/// Orders requests, and waits on clients, by when they began.
type Arrival = u64;

#[derive(Default)]
struct State {
    total: usize,
    share: usize,
    held: usize,
    /// Only identities that hold or want something, so strangers who have left take no memory.
    holders: HashMap<Identity, Holder>,
    /// Each waiting identity's smallest request, by what the identity would hold with it.
    line: BTreeSet<(usize, Arrival, Identity)>,
    /// The identities that have something to evict, by what they hold.
    evictable: BTreeSet<(usize, Identity)>,
    /// Likewise, those that have something which waits on the server.
    interruptible: BTreeSet<(usize, Identity)>,
    next_arrival: Arrival,
}

#[derive(Default)]
struct Holder {
    held: usize,
    /// Requests for room, by their cost.
    waiting: BTreeMap<(usize, Arrival), oneshot::Sender<()>>,
    /// The cost of each grant that has waited on its client for longer than the grace.
    stalled: Waits,
    /// Likewise, on the server.
    in_service: Waits,
}

type Waits = BTreeMap<Arrival, (usize, oneshot::Sender<()>)>;

impl Holder {
    fn waits(&mut self, awaited: Awaited) -> &mut Waits {
        match awaited {
            Awaited::Client => &mut self.stalled,
            Awaited::Server => &mut self.in_service,
        }
    }

    fn place_in_line(&self, identity: Identity) -> Option<(usize, Arrival, Identity)> {
        let (&(cost, arrival), _) = self.waiting.first_key_value()?;
        Some((self.held + cost, arrival, identity))
    }
}

impl State {
    fn held_by(&self, identity: Identity) -> usize {
        self.holders.get(&identity).map_or(0, |holder| holder.held)
    }

    fn fits_share(&self, identity: Identity, cost: usize) -> bool {
        let held = self.held_by(identity);
        held == 0 || held + cost <= self.share
    }

    fn fits_total(&self, cost: usize) -> bool {
        self.held == 0 || self.held + cost <= self.total
    }

    /// Whether a new request has room, and none that waits for the same room comes before it.
    fn is_next(&self, identity: Identity, cost: usize) -> bool {
        let would_hold = self.held_by(identity) + cost;
        let is_first = self
            .first_in_line()
            .is_none_or(|(first, ..)| would_hold < first);
        is_first && self.fits_share(identity, cost) && self.fits_total(cost)
    }

    /// The first request that its own share does not hold back.
    fn first_in_line(&self) -> Option<(usize, Arrival, Identity)> {
        let may_go = |&(would_hold, _, identity): &_| {
            would_hold <= self.share || self.held_by(identity) == 0
        };
        self.line.iter().copied().find(may_go)
    }

    fn arrival(&mut self) -> Arrival {
        self.next_arrival += 1;
        self.next_arrival
    }

    fn join_line(
        &mut self,
        identity: Identity,
        cost: usize,
        granted: oneshot::Sender<()>,
    ) -> Arrival {
        let arrival = self.arrival();
        self.change(identity, |holder| {
            holder.waiting.insert((cost, arrival), granted)
        });
        self.serve_line();
        arrival
    }

    fn stall(
        &mut self,
        awaited: Awaited,
        identity: Identity,
        cost: usize,
        evict: oneshot::Sender<()>,
    ) -> Arrival {
        let arrival = self.arrival();
        self.change(identity, |holder| {
            holder.waits(awaited).insert(arrival, (cost, evict))
        });
        arrival
    }

    /// Changes what one grant costs, and hands out any room that this frees.
    fn replace(&mut self, identity: Identity, old_cost: usize, new_cost: usize) {
        self.change(identity, |holder| {
            holder.held = holder.held - old_cost + new_cost
        });
        self.serve_line();
    }

    fn serve_line(&mut self) {
        while let Some((would_hold, _, identity)) = self.first_in_line() {
            let cost = would_hold - self.held_by(identity);
            if !self.fits_total(cost) {
                return;
            }

            self.change(identity, |holder| {
                let (_, granted) = holder
                    .waiting
                    .pop_first()
                    .expect("an identity in the line is waiting");
                holder.held += cost;
                // If the request was cancelled just now, its `InLine` gives the room back.
                granted.send(()).ok();
            });
        }
    }

    /// Evicts stalled grants worth `cost`, for a request of `identity` that is waiting. An identity that is over
    /// its share evicts only its own, and none evicts an identity that holds less than itself.
    fn reclaim(&mut self, identity: Identity, cost: usize) {
        let mut freed = 0;
        while freed < cost {
            let victim = match self.evictable.last() {
                Some(&(held, heaviest))
                    if self.fits_share(identity, cost) && held >= self.held_by(identity) =>
                {
                    heaviest
                }
                _ => identity,
            };
            let stalled = self.change(victim, |holder| holder.stalled.pop_first());
            let Some((_, (cost, evict))) = stalled.or_else(|| self.interrupt_for(identity, cost))
            else {
                return;
            };
            evict.send(()).ok();
            freed += cost;
        }
    }

    /// Picks the newest wait on the server of the identity that holds most. That must hold half as
    /// much again as `identity` would, or two equal identities would evict each other in turn.
    fn interrupt_for(
        &mut self,
        identity: Identity,
        cost: usize,
    ) -> Option<(Arrival, (usize, oneshot::Sender<()>))> {
        let &(held, heaviest) = self.interruptible.last()?;
        let would_hold = self.held_by(identity) + cost;
        if !self.fits_share(identity, cost) || held <= would_hold + would_hold / 2 {
            return None;
        }
        self.change(heaviest, |holder| holder.in_service.pop_last())
    }

    /// Changes what one identity holds or waits for, and updates the total and the indexes.
    fn change<T>(&mut self, identity: Identity, change: impl FnOnce(&mut Holder) -> T) -> T {
        let holder = self.holders.entry(identity).or_default();
        self.held -= holder.held;
        self.evictable.remove(&(holder.held, identity));
        self.interruptible.remove(&(holder.held, identity));
        if let Some(place) = holder.place_in_line(identity) {
            self.line.remove(&place);
        }

        let outcome = change(holder);

        self.held += holder.held;
        self.line.extend(holder.place_in_line(identity));
        if !holder.stalled.is_empty() {
            self.evictable.insert((holder.held, identity));
        }
        if !holder.in_service.is_empty() {
            self.interruptible.insert((holder.held, identity));
        }

        // A wait on the server always has a grant, so an identity that holds nothing has none.
        if holder.held == 0 && holder.waiting.is_empty() && holder.stalled.is_empty() {
            self.holders.remove(&identity);
        }
        outcome
    }
}

#[cfg(test)]
mod tests;
