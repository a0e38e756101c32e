//! `lantern pay`: pays an address or a payment link. Running it again after a failure never pays twice.

use crate::{
    options::{ClientOptions, RepeatOptions, WalletOptions, create_json, read_json},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_client::{Payment, PaymentLink, Wallet, parse_amount};
use lantern_protocol::{MAX_RUN, Network, Receipt, Reference, Transfer};
use std::{
    path::{Path, PathBuf},
    slice,
};

#[derive(clap::Args)]
pub struct Args {
    /// An address, or a payment link
    to: String,
    /// How much, such as 12.50, unless the link says
    amount: Option<String>,
    /// The order that this pays for, as 32 hexadecimal digits
    #[arg(long)]
    reference: Option<Reference>,
    /// Your own name for this payment, such as rent-march. However often it is given, the wallet pays once
    #[arg(long, alias = "key", value_name = "NAME")]
    id: Option<String>,
    /// Save the receipt in this new file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    repeat: RepeatOptions,
    #[command(flatten)]
    wallet: WalletOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args, out: Output) -> Result<()> {
    let client = args.client.connect()?;
    let network = client.network().clone();
    let (payment, expired) = args.payment(&network)?;
    let wallet = args.wallet.open(client)?;
    wallet.check_recipient(payment.recipient)?;

    let repeat = is_repeat(&wallet, &payment).await?;
    ensure!(
        repeat || !expired,
        "this link has expired, and nothing was paid; ask the shop for a new one"
    );
    if let Some(path) = &args.receipt {
        check_receipt_file(path, &wallet, &payment).await?;
    }
    if payment.key.is_some() {
        let review = wallet.review(slice::from_ref(&payment)).await?;
        if args.id.is_some() {
            args.repeat.check(review)?;
        } else if review.signed_elsewhere > 0 {
            // The shop's page shows whether its order is paid, so a link needs no more than a warning.
            tracing::warn!(
                "this wallet cannot tell whether another copy of its key has paid this link"
            );
        }
    }

    let wallet = if repeat {
        wallet
    } else {
        args.wallet.unlock(wallet)?
    };
    let receipt = wallet.pay(payment).await?;
    let heading = if repeat {
        "Nothing new was paid: the wallet had already signed this."
    } else {
        "Paid."
    };
    out.print(
        &*receipt,
        format!(
            "{heading} The receipt is verified.\n{}",
            prose::receipt(&network, &receipt)
        ),
    );
    if repeat && args.id.is_none() {
        // The link for the second half of an order is the same as a link for the first half.
        tracing::warn!(
            "this link was paid before; if the shop shows that as much is still due, add an --id"
        );
    }

    if let Some(path) = &args.receipt
        && !holds_receipt(path, receipt.transfer())
        && let Err(error) = create_json(path, &*receipt)
    {
        // The money has moved, so the command must not look as if it failed.
        tracing::warn!(
            "{error:#}; get the receipt with `lantern receipt {}`",
            receipt.transfer().sequence
        );
    }
    Ok(())
}

/// Refuses, before any money moves, a path that holds anything but this very payment's receipt.
async fn check_receipt_file(path: &Path, wallet: &Wallet, payment: &Payment) -> Result<()> {
    let earlier = match &payment.key {
        Some(key) => wallet.find(key).await?,
        None => None,
    };
    let is_its_own = earlier.is_some_and(|sent| holds_receipt(path, &sent.signed.transfer));
    ensure!(
        is_its_own || !path.exists(),
        "{} already exists, and nothing was paid; choose a new file for the receipt",
        path.display()
    );
    Ok(())
}

fn holds_receipt(path: &Path, transfer: &Transfer) -> bool {
    path.is_file()
        && read_json::<Receipt>(path, "a receipt").is_ok_and(|held| held.transfer() == transfer)
}

impl Args {
    /// What to pay, and whether its link has expired.
    fn payment(&self, network: &Network) -> Result<(Payment, bool)> {
        let link = if self.to.starts_with(PaymentLink::SCHEME) {
            PaymentLink::parse(&self.to, network)?
        } else {
            PaymentLink {
                recipient: self.to.parse()?,
                ..PaymentLink::default()
            }
        };
        let amount = self
            .amount
            .as_ref()
            .map(|text| parse_amount(text, network.genesis().decimals))
            .transpose()?;
        let amount =
            agree("amount", link.amount, amount)?.context("say how much to pay, such as 12.50")?;
        let reference = agree("reference", link.reference, self.reference)?.unwrap_or_default();
        // A link's reference names one order, which nobody means to pay twice. The rest of an order that
        // was paid in part has another amount.
        let order = link
            .reference
            .map(|reference| format!("link/{}/{reference}/{amount}", link.recipient));
        let key = self.id.clone().or(order);
        Ok((
            Payment {
                recipient: link.recipient,
                amount,
                reference,
                key,
            },
            link.has_expired(),
        ))
    }
}

fn agree<T: PartialEq>(what: &str, linked: Option<T>, given: Option<T>) -> Result<Option<T>> {
    match (linked, given) {
        (Some(linked), Some(given)) if linked != given => {
            bail!("the link names another {what}; leave yours out")
        }
        (linked, given) => Ok(linked.or(given)),
    }
}

/// Whether the wallet has signed this payment already. Without a key it cannot tell a retry from a second
/// payment, so it refuses to guess while the first is pending.
async fn is_repeat(wallet: &Wallet, payment: &Payment) -> Result<bool> {
    if let Some(key) = &payment.key {
        return Ok(wallet.find(key).await?.is_some());
    }
    let same = |&Transfer {
                    recipient,
                    amount,
                    reference,
                    ..
                }: &Transfer| {
        *payment
            == Payment {
                recipient,
                amount,
                reference,
                key: None,
            }
    };
    ensure!(
        !wallet
            .pending(MAX_RUN)
            .await?
            .iter()
            .any(|sent| same(&sent.signed.transfer)),
        "the same payment is still pending, so nothing new was signed; complete it with `lantern finish`, or \
         give this one an --id to pay a second time"
    );
    Ok(false)
}
