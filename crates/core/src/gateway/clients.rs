//! What each client holds and has wasted, so that none can crowd out the rest.
//!
//! A transfer is *stalled* once more than `f` validators have refused it. Stalled transfers take no room
//! in the window, but each client may keep only so many, and tries them more rarely the more it has.
//! Beyond that they are let go at once and count as waste. A client that wastes more than it pays is
//! turned away for a while. Since waste shows only a round trip later, what a client may hold grows with
//! what it has lately had confirmed.

use super::{Client, Failure};
use lantern_protocol::{MAX_RUN, Millis, api::Code};
use std::collections::BTreeMap;

/// The most stalled transfers of one client, and of all together.
const MAX_STALLED: (usize, usize) = (2 * MAX_RUN, 16 * MAX_RUN);

/// Each wasted transfer cancels one that was earned, or else is a millisecond of debt. Time pays it off, and
/// so does each confirmed transfer.
const DEBT_FORGIVEN: Millis = 1_000;
const MAX_DEBT: Millis = 5_000;

/// What a client may hold before it has had anything confirmed, and what it may for a while after a debt.
const TRUST: (usize, usize) = (4 * MAX_RUN, 256);
const DEBT_REMEMBERED: Millis = 10_000;

/// A client is hindered by this many transfers that are held up, if they are also one in so many of its own.
const HINDERED_BY: (usize, usize) = (16, 8);

/// What a client may spend on calls each millisecond, and how many milliseconds it may save up.
const ALLOWANCE: (u64, Millis) = (10, 1_000);

#[derive(Default)]
struct Tab {
    held: usize,
    stalled: usize,
    stalled_senders: u64,
    debt_until: Millis,
    distrusted_until: Millis,
    /// Its confirmed transfers, less an eighth every second or so. A short stall leaves most of it.
    earned: usize,
    /// Its transfers that left the pool, and those that were held up. Both are halved every second or so.
    ended: usize,
    held_up: usize,
    /// The time, in units of allowance, by which its calls will have been paid for.
    spent_until: u64,
}

#[derive(Default)]
pub struct Clients {
    tabs: BTreeMap<Client, Tab>,
    held: usize,
    stalled: usize,
    /// How many clients hold anything.
    holders: usize,
}

impl Clients {
    pub fn held(&self) -> usize {
        self.held
    }

    pub fn any_stalled(&self) -> bool {
        self.stalled > 0
    }

    /// A client gets whatever is free in the window. When it is full, one that holds less than an even
    /// share gets the rest of that share, out of a further quarter. Only `percent` of the window, or of the
    /// share, is on offer.
    pub fn room(
        &self,
        now: Millis,
        client: Client,
        window: usize,
        percent: usize,
        checking: (usize, usize),
    ) -> usize {
        let idle = Tab::default();
        let tab = self.tabs.get(&client).unwrap_or(&idle);
        let all = self.held.saturating_sub(self.stalled) + checking.0;
        let own = tab.held.saturating_sub(tab.stalled) + checking.1;
        let offered = window * percent / 100;
        let share = (offered / (self.holders + 1).max(8)).max(1).saturating_sub(own);
        let fair = offered.saturating_sub(all).max(share.min((window + window / 4).saturating_sub(all)));
        fair.min(self.trust(now, client).saturating_sub(own))
    }

    /// The most that a client may hold, however much room there is.
    pub fn trust(&self, now: Millis, client: Client) -> usize {
        match self.tabs.get(&client) {
            None => TRUST.0,
            Some(tab) if tab.debt_until > now + DEBT_FORGIVEN => 0,
            Some(tab) => tab.earned + if now < tab.distrusted_until { TRUST.1 } else { TRUST.0 },
        }
    }

    pub fn hold(&mut self, client: Client) {
        let tab = self.tabs.entry(client).or_default();
        self.holders += usize::from(tab.held == 0);
        tab.held += 1;
        self.held += 1;
    }

    pub fn release(&mut self, client: Client, confirmed: bool) {
        let tab = self.tabs.get_mut(&client).expect("a client that holds a transfer has a tab");
        tab.held -= 1;
        tab.ended += 1;
        tab.earned += usize::from(confirmed);
        tab.debt_until = tab.debt_until.saturating_sub(confirmed.into());
        self.holders -= usize::from(tab.held == 0);
        self.held -= 1;
    }

    pub fn hold_up(&mut self, client: Client) {
        self.tabs.get_mut(&client).expect("a client that holds a transfer has a tab").held_up += 1;
    }

    pub fn is_hindered(&self, client: Client) -> bool {
        // Throttling lowers `ended`, which would keep the client throttled. What it `earned` fades more slowly.
        let own = |tab: &Tab| tab.ended.max(tab.earned / 8);
        self.tabs.get(&client).is_some_and(|tab| tab.held_up >= HINDERED_BY.0.max(own(tab) / HINDERED_BY.1))
    }

    /// Counts one sender's `transfers` as stalled. Returns false, and counts them as waste, if there is
    /// no room.
    pub fn stall(&mut self, now: Millis, client: Client, transfers: usize) -> bool {
        let tab = self.tabs.entry(client).or_default();
        let crowded = self.stalled + transfers > MAX_STALLED.1 && tab.stalled + transfers > 16;
        if crowded || tab.stalled + transfers > MAX_STALLED.0 {
            let unearned = transfers.saturating_sub(tab.earned);
            tab.earned = tab.earned.saturating_sub(transfers);
            tab.debt_until = (tab.debt_until.max(now) + unearned as Millis).min(now + MAX_DEBT);
            if tab.debt_until > now + DEBT_FORGIVEN {
                tab.distrusted_until = now + DEBT_REMEMBERED;
            }
            return false;
        }
        tab.stalled += transfers;
        tab.stalled_senders += 1;
        self.stalled += transfers;
        true
    }

    pub fn unstall(&mut self, client: Client, transfers: usize) {
        let tab = self.tabs.get_mut(&client).expect("a client with stalled transfers has a tab");
        tab.stalled -= transfers;
        tab.stalled_senders -= 1;
        self.stalled -= transfers;
    }

    /// The shortest rest that keeps a client's retries under 4,000 runs a second.
    pub fn rest(&self, client: Client) -> Millis {
        self.tabs.get(&client).map_or(0, |tab| tab.stalled_senders / 4)
    }

    pub fn charge(&mut self, now: Millis, client: Client, cost: u64) -> Result<(), Failure> {
        let (rate, savings) = ALLOWANCE;
        let tab = self.tabs.entry(client).or_default();
        let until = tab.spent_until.max(now * rate) + cost;
        if until > (now + savings) * rate {
            return Err(Code::Overloaded.into());
        }
        tab.spent_until = until;
        Ok(())
    }

    pub fn forget_idle(&mut self, now: Millis) {
        self.tabs.retain(|_, tab| {
            tab.earned -= tab.earned.div_ceil(8);
            (tab.ended, tab.held_up) = (tab.ended / 2, tab.held_up / 2);
            let owes = tab.debt_until.max(tab.distrusted_until) > now || tab.spent_until > now * ALLOWANCE.0;
            owes || tab.held + tab.stalled + tab.earned > 0
        });
    }
}
