//! Many merchants, who follow a part of the load's own payments with the SDK.
//!
//! Each shard has merchants of its own, among the funded wallets, and only its honest payments go to those. A payment is timed
//! from when it was due, which its reference says, until its merchant has verified it.

use crate::{
    line::lock,
    load::Run,
    measure::{Micros, SECOND},
    traffic::{Act, Row, Rows, Shard, due_at},
    wallets::{self, Wallet},
};
use anyhow::{Result, ensure};
use lantern_client::Client;
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use std::{
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::task::JoinSet;

/// They subscribe in the first half of this time, and are paid only after it.
const LEAD: Micros = 6 * SECOND;
/// How long after the load they wait for what they have not seen.
const PATIENCE: Micros = 20 * SECOND;

/// One shard's merchants.
#[derive(Default)]
pub struct Followers {
    wallets: Range<Wallet>,
    /// How many payments to them are due in each second.
    due: Arc<Mutex<Vec<u64>>>,
}

impl Followers {
    /// Has about `rate` of the `rows` each second pay `count` merchants, of which a hundredth get a fifth. There are
    /// so many `funded` wallets.
    pub fn divert(
        rows: &mut Rows,
        funded: u64,
        shard: Shard,
        count: u64,
        rate: u64,
    ) -> Result<Self> {
        if rate == 0 {
            return Ok(Self::default());
        }
        let all = count.saturating_mul(shard.count);
        ensure!(
            (1..=funded / 4).contains(&all),
            "--followers must be at least 1, and all shards' at most a quarter of the wallets"
        );
        let everyones = funded / 2..funded / 2 + all;
        let first = everyones.start + shard.index * count;
        let share = shard.share(rate) as f64 * (rows.span / SECOND) as f64 / rows.count as f64;
        let seconds = vec![0; (rows.span / SECOND) as usize + 1];
        let followers = Self {
            wallets: first..first + count,
            due: Arc::new(Mutex::new(seconds)),
        };

        let (due, mut draw) = (followers.due.clone(), StdRng::seed_from_u64(shard.index));
        let mut divert = move |mut row: Row| {
            let may_go = row.act == Act::Pay && row.to < funded && row.at_us >= LEAD;
            if may_go && draw.random_bool(share.min(1.0)) {
                let nth = draw.random_range(0..count);
                row.to = first + nth
                    - if draw.random_ratio(1, 5) {
                        nth % 100
                    } else {
                        0
                    };
                lock(&due)[(row.at_us / SECOND) as usize] += 1;
            } else if everyones.contains(&row.to) {
                row.to += all;
            }
            row
        };
        let before = std::mem::replace(&mut rows.rows, Box::new(std::iter::empty()));
        rows.rows = Box::new(before.map(move |row| row.map(&mut divert)));
        Ok(followers)
    }

    /// Follows them through `client`, until they have seen all of a load that lasts for `span`.
    pub async fn follow(self, run: Arc<Run>, client: Client, span: Micros) {
        let count = self.wallets.end - self.wallets.start;
        if count == 0 {
            return;
        }
        let (seen, mut feeds) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
        for (wallet, nth) in self.wallets.zip(0..) {
            run.clock.reach(nth * LEAD / 2 / count).await;
            let payments = client.payments(wallets::key(wallet).address(), None);
            let mut payments = (payments.holding(run.spec.funds.balance, [])).trusting_opening();
            let (run, seen) = (run.clone(), seen.clone());
            feeds.spawn(async move {
                loop {
                    let paid = payments.next().await;
                    let now = run.clock.now();
                    let dues = paid.transfers().map(|it| due_at(it.reference));
                    for due in dues.filter(|due| (LEAD..now).contains(due)) {
                        run.measure(due, |second| second.followed.finish(now - due));
                        seen.fetch_add(1, Relaxed);
                    }
                }
            });
        }

        run.clock.reach(span).await;
        let lacks = || seen.load(Relaxed) < lock(&self.due).iter().sum();
        while lacks() && run.clock.now() < span + PATIENCE {
            run.clock.reach(run.clock.now() + SECOND / 10).await;
        }
        for (&due, second) in lock(&self.due).iter().zip(0..).filter(|it| *it.0 > 0) {
            run.measure(second * SECOND, |second| second.followed.due = due);
        }
    }
}
