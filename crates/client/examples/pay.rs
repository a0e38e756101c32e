//! Pays an order from a test wallet, and waits for it as the recipient would.

use lantern_client::{Client, Payment, Wallet, parse_amount};
use lantern_net::NetworkFolder;
use lantern_protocol::{Address, Reference};
use std::{error::Error, path::Path};

/// Running this twice pays once.
pub async fn pay(network: &Path, wallet: &Path, shop: Address) -> Result<(), Box<dyn Error>> {
    let peers = NetworkFolder::load_peers(network)?;
    let network = NetworkFolder::load_genesis(network)?;
    let amount = parse_amount("12.50", network.genesis().decimals)?;
    let client = Client::new(network, &peers.gateways)?;

    // The payer. An encrypted wallet also needs `.unlock(passphrase)?`.
    let wallet = Wallet::open(wallet, client.clone())?;
    let reference = Reference(*b"order 2027-00042");
    let key = Some("order 42".into());
    let receipt = wallet
        .pay(Payment {
            recipient: shop,
            amount,
            reference,
            key,
        })
        .await?;
    println!("paid, with sequence {}", receipt.transfer().sequence);

    // The recipient. The feed holds only verified payments to it, so the rest is its own to check.
    let mut payments = client.payments(shop, None);
    while !payments
        .next()
        .await
        .transfers()
        .any(|transfer| (transfer.reference, transfer.amount) == (reference, amount))
    {}
    println!("the shop holds {} units", client.read(shop).await?.amount);
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let shop = std::env::args()
        .nth(1)
        .ok_or("name the address to pay")?
        .parse()?;
    pay(
        "localnet/network".as_ref(),
        "localnet/wallets/alice".as_ref(),
        shop,
    )
    .await
}
