//! `lantern pay`: pays an address or a payment link. Running it again after a failure never pays twice.

use crate::{
    options::{ClientOptions, WalletOptions, write_json},
    output::Output,
    prose,
};
use anyhow::{Context as _, Result, bail, ensure};
use lantern_client::{Payment, PaymentLink, Wallet, parse_amount};
use lantern_protocol::{MAX_RUN, Network, Reference, Transfer};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// An address, or a payment link
    to: String,
    /// How much, such as 12.50, unless the link says
    amount: Option<String>,
    /// The order that this pays for, as 32 hexadecimal digits
    #[arg(long)]
    reference: Option<Reference>,
    /// Your own name for this payment. However often it is given, the wallet pays once
    #[arg(long)]
    key: Option<String>,
    /// Save the receipt in this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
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
    let repeat = is_repeat(&wallet, &payment).await?;
    ensure!(repeat || !expired, "this link has expired, and nothing was paid; ask the shop for a new one");
    let wallet = if repeat { wallet } else { args.wallet.unlock(wallet)? };

    let receipt = wallet.pay(payment).await?;
    let heading = if repeat { "Paid, once only: the wallet had already signed this." } else { "Paid." };
    out.print(
        &*receipt,
        format!("{heading} The receipt is verified.\n{}", prose::receipt(&network, &receipt)),
    );
    if let Some(Err(error)) = args.receipt.map(|path| write_json(&path, &*receipt)) {
        // The money has moved, so the command must not look as if it failed.
        tracing::warn!("{error:#}; get the receipt with `lantern receipt {}`", receipt.transfer().sequence);
    }
    Ok(())
}

impl Args {
    /// What to pay, and whether its link has expired.
    fn payment(&self, network: &Network) -> Result<(Payment, bool)> {
        let link = if self.to.starts_with(PaymentLink::SCHEME) {
            PaymentLink::parse(&self.to, network)?
        } else {
            PaymentLink { recipient: self.to.parse()?, ..PaymentLink::default() }
        };
        let amount =
            self.amount.as_ref().map(|text| parse_amount(text, network.genesis().decimals)).transpose()?;
        let amount = agree("amount", link.amount, amount)?.context("say how much to pay, such as 12.50")?;
        let reference = agree("reference", link.reference, self.reference)?.unwrap_or_default();
        // A link's reference names one order, which nobody means to pay twice. The rest of an order that
        // was paid in part has another amount.
        let order = link.reference.map(|reference| format!("link/{}/{reference}/{amount}", link.recipient));
        let key = self.key.clone().or(order);
        Ok((Payment { recipient: link.recipient, amount, reference, key }, link.has_expired()))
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
    let same = |&Transfer { recipient, amount, reference, .. }: &Transfer| {
        *payment == Payment { recipient, amount, reference, key: None }
    };
    ensure!(
        !wallet.pending(MAX_RUN).await?.iter().any(|sent| same(&sent.signed.transfer)),
        "the same payment is still pending, so nothing new was signed; complete it with `lantern finish`, or \
         give this one a --key to pay a second time"
    );
    Ok(false)
}
