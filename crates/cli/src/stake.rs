//! `lantern stake`: shows an account's depth, and buys more. Also the offer that `lantern payout` makes.
//!
//! A stake is gone for good, so it is paid only after a "yes" at the terminal, or a flag that says so.

use crate::{
    options::{ClientOptions, WalletOptions, uncounted},
    output::Output,
    prose,
};
use anyhow::{Result, ensure};
use lantern_client::{Payment, Review, Stake, Wallet, parse_typed_amount};
use lantern_protocol::{BASE_DEPTH, MAX_DEPTH, MAX_RUN, Network};
use serde_json::json;
use std::io::{IsTerminal as _, stdin};
use tokio::time::Instant;

/// A payout is offered the depth that pays it in this many round trips: about half a minute across the world.
/// More would cost the payer a great deal, and save seconds.
const PAYOUT_ROUND_TRIPS: usize = 64;

const GONE_FOR_GOOD: &str =
    "That money is gone for good: nobody can spend a stake, or take it back.";

#[derive(clap::Args)]
pub struct Args {
    /// Raise the depth to at least this [default: only show it]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_DEPTH)))]
    depth: Option<u16>,
    /// Pay without asking. The money is gone for good
    #[arg(long, requires = "depth")]
    yes: bool,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let mut began = Instant::now();
    let wallet = match args.depth {
        Some(_) => args.wallet.open_to_pay(&args.client).await?,
        None => args.wallet.open(args.client.connect()?)?,
    };
    let wallet = wallet.since(began, 1);
    let network = wallet.client().network().clone();
    let mut stake = wallet.client().stake(wallet.address()).await?;

    let wanted = args.depth.map_or(0, usize::from);
    let price = stake.price(network.parameters(), wanted);
    if price > 0 {
        let terms = terms(&network, stake, wanted);
        ensure!(
            args.yes || can_ask(out),
            "{terms} Nothing was paid. To pay it, add --yes"
        );
        ensure!(
            args.yes || uncounted(&wallet, &mut began, || agrees(&terms))?,
            "nothing was paid"
        );
        crate::pay::warn_of_others(&wallet, &[]).await?;
        stake = args
            .wallet
            .unlock_since(wallet.clone(), &mut began, 1)?
            .buy_depth(wanted, price)
            .await?;
    }
    show(&network, stake, out);
    Ok(())
}

fn show(network: &Network, stake: Stake, out: Output) {
    let reserve = network.parameters().reserve;
    let outlook = if stake.depth == MAX_DEPTH {
        "No account can have more.".to_owned()
    } else {
        format!(
            "Each {BASE_DEPTH} more cost {}, for good: see --depth.",
            prose::amount(network, reserve)
        )
    };
    let text = format!(
        "This account has staked {}. Its depth is {}: one round trip confirms that many of its transfers.\n{outlook}\n\
         Its stake address is {}, until it moves to another lane.",
        prose::amount(network, stake.amount),
        stake.depth,
        stake.address,
    );
    let value = json!({
        "depth": stake.depth,
        "stake": stake.amount.to_string(),
        "stake_address": stake.address,
        "reserve": reserve.to_string(),
    });
    out.print(&value, text);
}

#[derive(clap::Args)]
pub struct StakeOptions {
    /// If more depth would speed this up, buy it without asking, until the account's whole stake is this much.
    /// The money is gone for good
    #[arg(long, value_name = "AMOUNT")]
    stake_up_to: Option<String>,
    /// Buy no depth, and do not ask. The payout still completes, only more slowly
    #[arg(long, conflicts_with = "stake_up_to")]
    no_stake: bool,
}

impl StakeOptions {
    /// Offers the depth for a payout. This comes before its rows are signed, or the stake would queue behind them.
    /// Says whether it bought any.
    pub async fn offer(
        &self,
        wallet: &Wallet,
        payments: &[Payment],
        review: Review,
        out: Output,
    ) -> Result<bool> {
        let network = wallet.client().network();
        let parameters = network.parameters();
        let ceiling = self
            .stake_up_to
            .as_ref()
            .map(|text| parse_typed_amount(text, network.genesis().decimals));
        let ceiling = ceiling.transpose()?;
        let useful = review.unsigned.div_ceil(PAYOUT_ROUND_TRIPS);
        if self.no_stake || parameters.stake_for(useful) == 0 {
            return Ok(false);
        }
        // A stake in the middle of a run would have the rest of that run go one row at a time.
        if !(payments.len() - review.unsigned).is_multiple_of(MAX_RUN) {
            tracing::info!("no depth is offered, since a stake among these rows would slow them");
            return Ok(false);
        }

        // The stake must leave enough for every row. The ceiling is on the whole stake, so that a script that
        // runs again does not spend it again.
        let stake = wallet.client().stake(wallet.address()).await?;
        let mut budget = u64::try_from(review.spare).unwrap_or(u64::MAX);
        if let Some(ceiling) = ceiling {
            let staked = wallet.client().staked(wallet.address()).await?;
            budget = budget.min(ceiling.saturating_sub(staked.try_into().unwrap_or(u64::MAX)));
        }

        let affordable = parameters.depth(
            parameters
                .stake_for(stake.depth.into())
                .saturating_add(budget),
        );
        let depth = useful.min(affordable.into());
        let price = stake.price(parameters, depth);
        if price == 0 {
            return Ok(false);
        }

        // Nobody wants to stake for a payout that is then refused.
        wallet.check_all(payments).await?;
        let offer = format!(
            "These {} rows take {} round trips to the validators. With more depth they would take {}. {}",
            review.unsigned,
            review.unsigned.div_ceil(stake.depth.into()),
            review
                .unsigned
                .div_ceil(depth.next_multiple_of(BASE_DEPTH.into())),
            terms(network, stake, depth),
        );
        if ceiling.is_none() && !can_ask(out) {
            tracing::warn!("{offer} Going on without it: see --stake-up-to and --no-stake.");
        } else if ceiling.is_some() || agrees(&offer)? {
            let bought = wallet.buy_depth(depth, price).await?;
            tracing::info!(
                "the stake is now {}, for a depth of {}",
                prose::amount(network, bought.amount),
                bought.depth
            );
            return Ok(true);
        }
        Ok(false)
    }
}

fn terms(network: &Network, stake: Stake, depth: usize) -> String {
    let parameters = network.parameters();
    format!(
        "Raising the account's depth from {} to {} costs {}. {GONE_FOR_GOOD}",
        stake.depth,
        parameters.depth(parameters.stake_for(depth)),
        prose::amount(network, stake.price(parameters, depth)),
    )
}

pub fn can_ask(out: Output) -> bool {
    !out.json && stdin().is_terminal()
}

pub fn agrees(terms: &str) -> Result<bool> {
    eprint!("{terms}\nPay it? [y/N] ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
