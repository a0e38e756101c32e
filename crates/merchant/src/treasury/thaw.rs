//! Carrying on after a contest: opening the next lane, and seeing to those that have closed.
//!
//! The wallet's rules decide each step. Unlike a wallet, the treasury counts all that it has signed as known, since all
//! of that has left. So an opening holds the whole run, and no payout is taken for void while a gateway could finish it.

use super::{IDLE_READ, learn::learn, submit};
use crate::{Error, Merchant, books::lane_of};
use lantern_client::Rows;
use lantern_protocol::{Lane, MAX_RUN, Transfer};
use lantern_wallet_rules::{Closed, PATIENCE, Row, Step, Wish};
use std::sync::Arc;
use tokio::time::{Instant, sleep, sleep_until};

/// What the rules say of the highest lane. There is nothing until the books have all that has settled, or once the
/// transfer that was stuck has been passed.
async fn step(merchant: &Merchant, wish: Wish) -> Result<Option<Step>, Error> {
    let Merchant {
        books,
        client,
        config,
        ..
    } = merchant;
    let known = books.known(&client.shown(config.account).await?).await?;
    let row = Row::top(&merchant.counters().await?);
    learn(merchant, books.next_sequence().await?..row.next).await?;
    let is_current = books.next_sequence().await? == row.next;
    let is_passed = wish.own.is_some_and(|own| own.sequence < row.next);
    Ok((is_current && !is_passed).then(|| client.rules(config.account).step(&row, &known, wish)))
}

/// Sends `run`, which the books know, for a little while. Says whether that decided it.
async fn finish(merchant: &Merchant, run: &[Transfer]) -> Result<bool, Error> {
    let wallet = merchant.wallet()?;
    let run: Vec<_> = run.iter().map(|it| it.unsigned()).collect();
    let run = wallet.fill_signatures(&run).await?;
    let client = merchant.client.clone().with_timeout(PATIENCE);
    Ok(submit(merchant, &client, &run).await?.is_ok())
}

/// Sees to a run that is stuck at `first`: finishes its rival, or signs an opening. Gives what an operator must know.
pub async fn thaw(merchant: &Merchant, first: Transfer) -> Result<Option<String>, Error> {
    // Once an opening is signed, nothing is paid until it or a higher one has settled.
    let wish = Wish {
        own: Some(first),
        wants_lane: first.is_opening(),
        ..Wish::default()
    };
    let mut next = step(merchant, wish).await?;
    if let Some(Step::Finish(transfer)) = next {
        let patience = Instant::now() + PATIENCE;
        if finish(merchant, &[transfer]).await? {
            return Ok(None);
        }
        sleep_until(patience).await;
        if step(merchant, wish).await? == next {
            next = step(
                merchant,
                Wish {
                    has_waited: true,
                    ..wish
                },
            )
            .await?;
        }
    }
    Ok(match next {
        Some(Step::Open(opening)) => {
            let signed = merchant.wallet()?.sign_unrecorded(opening)?;
            merchant.books.sign_upkeep(signed, false).await?;
            None
        }
        Some(Step::Ask(_)) => {
            Some("two openings have failed, and a third needs /v1/treasury/open-lane".into())
        }
        next => next.and_then(|step| obstacle(merchant, step)),
    })
}

fn obstacle(merchant: &Merchant, step: Step) -> Option<String> {
    match step {
        Step::Unfunded { lacking } => Some(format!(
            "the account needs {} more to open a lane",
            merchant.money(lacking)
        )),
        Step::NoLane => Some("the account has tried every lane that it may".into()),
        _ => None,
    }
}

impl Merchant {
    /// Signs an opening that closes the lane `closing`, on an operator's word. It does nothing if one is under way.
    pub(crate) async fn open_lane(&self, closing: u16) -> Result<(), Error> {
        let wallet = self.wallet()?;
        let wish = Wish {
            own: None,
            has_waited: true,
            wants_lane: true,
            consents: true,
        };
        let step = step(self, wish).await?.ok_or(Error::CatchingUp)?;
        let lane = lane_of(self.books.next_sequence().await?);
        match step {
            _ if closing < lane => Ok(()),
            _ if closing > lane => Err(Error::Invalid(format!("The treasury is in lane {lane}."))),
            Step::Open(opening) => self
                .books
                .sign_upkeep(wallet.sign_unrecorded(opening)?, true)
                .await
                .map(drop),
            Step::Finish(transfer) if transfer.is_opening() => {
                finish(self, &[transfer]).await.map(drop)
            }
            step => Err(obstacle(self, step).map_or(Error::CatchingUp, |why| {
                Error::Invalid(format!("Nothing was signed: {why}."))
            })),
        }
    }
}

/// Follows the closed lanes: records what settles there, sends what can still win, and takes back the rest.
pub async fn tend(merchant: Arc<Merchant>) -> Result<(), Error> {
    let Merchant {
        books,
        client,
        config,
        ..
    } = &*merchant;
    let rules = client.rules(config.account);
    let mut rows = Rows::default();
    // The lane whose stake has been seen to, and whether nothing was left to do in those below it.
    let (mut staked, mut is_quiet) = (None, false);
    loop {
        sleep(IDLE_READ).await;
        let standing = books.standing().await?;
        let top = config
            .account
            .lane(lane_of(standing.treasury.next_sequence));
        let is_keyed = merchant.wallet.is_some();
        let is_ours = *merchant.is_leader.borrow() && (is_keyed || standing.is_keyless());
        if top.number == 0 || !is_ours || !standing.is_current() || !standing.is_surveyed {
            continue;
        }

        // A deadlock may last for ever, and questions about it are dear. So only a change leads to one.
        let has_asked = !is_quiet;
        let mut shown = Vec::new();
        if has_asked {
            shown = client.shown(config.account).await?;
        }
        let earlier = std::mem::take(&mut rows);
        rows = client.rows(config.account, &earlier).await?;
        rows.closed.retain(|row| row.lane() < top.number);
        for row in &rows.closed {
            learn(&merchant, row.sequences().start..row.next).await?;
        }
        let known = books
            .review_holds(rules, &rows.closed, top.number.min(rows.top.lane()), &shown)
            .await?;
        is_quiet = rows.closed == earlier.closed;
        if !is_keyed || standing.treasury.halted.is_some() {
            continue;
        }

        let mut is_settling = false;
        for row in &rows.closed {
            match rules.closed(row, &known) {
                Closed::Spent | Closed::Held => continue,
                Closed::Finish(_) => {
                    let claims = rules
                        .claims(row, &known)
                        .into_iter()
                        .map(|rivals| rivals[0]);
                    let unrivalled = claims.take_while(|claim| known.at(claim.sequence).len() == 1);
                    finish(&merchant, &unrivalled.take(MAX_RUN).collect::<Vec<_>>()).await?;
                }
                // A rival that only a gateway holds would deadlock it, so they are asked first.
                Closed::Refund(_) if !has_asked => {}
                Closed::Refund(refund) => {
                    if books
                        .sign_upkeep(merchant.wallet()?.sign_unrecorded(refund)?, false)
                        .await?
                    {
                        finish(&merchant, &[refund]).await?;
                    }
                }
            }
            is_settling = true;
        }
        is_quiet &= !is_settling;
        if !is_settling && staked != Some((top, books.check_ins())) {
            restake(&merchant, top, &rows).await?;
            staked = Some((top, books.check_ins()));
        }
    }
}

/// Gives `top` the depth that the account had. Lane 0's stake serves it once every closed lane is spent.
async fn restake(merchant: &Merchant, top: Lane, rows: &Rows) -> Result<(), Error> {
    let Merchant { books, client, .. } = merchant;
    let stake = async |lane: u16| {
        let stake = client.read(top.owner.lane(lane).stake_address()).await?;
        Ok::<_, Error>(stake.counters.credited)
    };
    let first = stake(0).await?;
    let mut had = first;
    if let Some(last) = rows.closed.last() {
        had = had.max(stake(last.lane()).await?);
    }
    let rules = client.rules(top.owner);
    let is_oldest = rows.closed.iter().all(|row| rules.spare(row) == 0);
    let has = stake(top.number).await? + if is_oldest { first } else { 0 };

    let parameters = client.network().parameters();
    let lacking = had
        .min(parameters.stake_for(MAX_RUN).into())
        .saturating_sub(has) as u64;
    // Less would buy no depth, and could not open the stake's account.
    if lacking >= parameters.reserve.max(1) {
        // What lane 0 gets need not be bought again at the next opening.
        let staked = if is_oldest { top.owner.lane(0) } else { top };
        books
            .buy_stake(top, staked.stake_address(), lacking)
            .await?;
    }
    Ok(())
}
