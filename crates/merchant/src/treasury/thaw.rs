//! Carrying on after a contest: opening the next lane, and seeing to those that have closed.
//!
//! The wallet's rules decide each step. Unlike a wallet, the treasury counts all that it has signed as known, since all
//! of that has left. So an opening holds the whole run, and no payout is taken for void while a gateway could finish it.

use super::{IDLE_READ, learn::learn, submit};
use crate::{Error, Merchant, books::lane_of};
use lantern_client::Rows;
use lantern_protocol::{Lane, MAX_RUN, Transfer};
use lantern_wallet_rules::{Closed, Known, PATIENCE, Row, Step, Wish};
use std::sync::Arc;
use tokio::time::{Instant, sleep, sleep_until};

/// The highest row, and what is known to be signed. There is nothing until the books have all that has settled.
async fn look(merchant: &Merchant) -> Result<Option<(Row, Known)>, Error> {
    let Merchant {
        books,
        client,
        config,
        ..
    } = merchant;
    let known = books.known(&client.shown(config.account).await?).await?;
    let row = Row::top(&merchant.counters().await?);
    learn(merchant, books.next_sequence().await?..row.next).await?;
    Ok((books.next_sequence().await? == row.next).then_some((row, known)))
}

/// What the rules say of the highest lane, unless the transfer that was stuck has been passed.
async fn step(merchant: &Merchant, wish: Wish) -> Result<Option<Step>, Error> {
    let rules = merchant.client.rules(merchant.config.account);
    let is_stuck = |(row, _): &(Row, Known)| wish.own.is_none_or(|own| own.sequence >= row.next);
    let look = look(merchant).await?.filter(is_stuck);
    Ok(look.map(|(row, known)| rules.step(&row, &known, wish)))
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

/// What an operator's word allows.
const ORDERED: Wish = Wish {
    own: None,
    has_waited: true,
    wants_lane: true,
    consents: true,
};

impl Merchant {
    /// Closes the lane `closing` on an operator's word, so that it can pay nothing unseen.
    ///
    /// What an opening leaves for a known transfer, any other could spend. So unless there is a contest, the known ones
    /// are decided first, and nothing more is signed meanwhile. The treasurer then comes back here.
    pub(crate) async fn open_lane(&self, closing: u16) -> Result<(), Error> {
        let rules = self.client.rules(self.config.account);
        loop {
            let Some((row, known)) = self.look_at(closing).await? else {
                return Ok(());
            };
            let step = rules.step(&row, &known, ORDERED);
            if !matches!(step, Step::Open(_)) {
                return self.take_ordered(step).await;
            }
            // A run may have been signed since that look.
            if self.books.leave_lane(closing).await? {
                continue;
            }
            let claims = rules.claims(&row, &known).concat();
            if claims.is_empty() || rules.step(&row, &known, Wish::default()) != Step::Pay {
                return self.take_ordered(step).await;
            }
            if self.books.outbox().await?.is_empty() {
                finish(self, &claims).await?;
            }
            return Ok(());
        }
    }

    /// Signs an opening that closes that lane, whatever it must leave there. `books/hidden.rs` allows for that.
    pub(crate) async fn open_lane_at_once(&self, closing: u16) -> Result<(), Error> {
        let rules = self.client.rules(self.config.account);
        match self.look_at(closing).await? {
            Some((row, known)) => self.take_ordered(rules.step(&row, &known, ORDERED)).await,
            None => Ok(()),
        }
    }

    /// The row of the lane `closing`, and what is known, unless it has closed.
    async fn look_at(&self, closing: u16) -> Result<Option<(Row, Known)>, Error> {
        self.wallet()?;
        let (row, known) = look(self).await?.ok_or(Error::CatchingUp)?;
        match row.lane() {
            lane if closing > lane => {
                Err(Error::Invalid(format!("The treasury is in lane {lane}.")))
            }
            lane => Ok((closing == lane).then_some((row, known))),
        }
    }

    /// Signs the opening that `step` names, or sends the one that is under way.
    async fn take_ordered(&self, step: Step) -> Result<(), Error> {
        match step {
            Step::Open(opening) => {
                let signed = self.wallet()?.sign_unrecorded(opening)?;
                self.books.sign_upkeep(signed, true).await.map(drop)
            }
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
        if !is_ours || !standing.is_current() || !standing.is_surveyed {
            continue;
        }
        books.release_unhidden().await?;
        if top.number == 0 {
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
