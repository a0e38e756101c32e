//! Signs the shop's payment links, and publishes the key where wallets look for it, with the state of the invoice
//! that they are about to pay.
//!
//! The key is not the account's: a service that holds no money can sign too, and a leak of it spends nothing.

use crate::{Error, Invoice, Merchant, Status, now};
use axum::{
    Json,
    extract::{Query, State},
    http::header::ACCESS_CONTROL_ALLOW_ORIGIN,
    response::IntoResponse,
};
use lantern_client::{PaymentLink, ShopKeys};
use lantern_protocol::{SecretKey, decimal};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The seed of the key that signs links, in hex.
#[derive(Clone, Serialize, Deserialize)]
pub struct LinkKey(#[serde(with = "hex")] [u8; 32]);

impl LinkKey {
    pub(crate) fn generate() -> Self {
        Self(lantern_protocol::entropy::fresh())
    }

    /// The salt of deposit links in new books, where the wallet gives none. Unlike a random one, it is in the settings' backup.
    pub(crate) fn salt(&self) -> lantern_protocol::Reference {
        crate::payout::hashed_reference(&[b"lantern/deposit salt", &self.0])
    }

    fn key(&self) -> SecretKey {
        SecretKey::from_seed(&self.0)
    }
}

impl Merchant {
    /// `link` as text, signed if the shop can. `return_url` is one of this service's pages.
    pub(crate) fn link_to_uri(&self, link: PaymentLink, return_url: Option<&str>) -> String {
        let link = self.sign(link.clone(), return_url).unwrap_or(link);
        link.to_uri(self.client.network())
    }

    /// Gives nothing without a key, or if wallets would not accept `public_url`, as when real money lacks HTTPS.
    fn sign(&self, link: PaymentLink, return_url: Option<&str>) -> Option<PaymentLink> {
        let key = self.config.link_key.as_ref()?.key();
        let origin = Url::parse(&self.config.public_url).ok()?.origin();
        let return_path = return_url.and_then(|url| Some(Url::parse(url).ok()?.path().to_owned()));
        link.signed(
            self.client.network(),
            &key,
            &origin.ascii_serialization(),
            return_path,
        )
        .ok()
    }
}

#[derive(Deserialize)]
pub struct Question {
    /// The reference of a link that a wallet is about to pay.
    reference: Option<String>,
}

#[derive(Serialize)]
struct Published {
    #[serde(flatten)]
    keys: ShopKeys,
    /// Tells wallets that they may ask with a reference. A shop that serves a plain file cannot answer that.
    invoices: bool,
    invoice: Option<Standing>,
}

/// What a payer needs to know of an invoice. Its checkout page shows the same to whoever has its id.
#[derive(Serialize)]
struct Standing {
    state: &'static str,
    #[serde(with = "decimal")]
    due: u64,
}

impl From<Invoice> for Standing {
    fn from(invoice: Invoice) -> Self {
        let is_cancelled = invoice.expired_at.is_some_and(|at| at < invoice.expires_at);
        let state = match invoice.status {
            Status::Paid => "paid",
            Status::Open if now() < invoice.expires_at => "open",
            Status::Expired if is_cancelled => "cancelled",
            Status::Open | Status::Expired => "expired",
        };
        let due = invoice.due();
        Self { state, due }
    }
}

/// The keys, and whether an invoice can still be paid. A browser wallet asks from an origin of its own.
pub async fn keys(
    State(merchant): State<Arc<Merchant>>,
    Query(question): Query<Question>,
) -> impl IntoResponse {
    let answer = published(&merchant, question).await;
    ([(ACCESS_CONTROL_ALLOW_ORIGIN, "*")], answer.map(Json))
}

async fn published(merchant: &Merchant, question: Question) -> Result<Published, Error> {
    let invoice = match question.reference {
        Some(id) => match merchant.for_the_public(merchant.invoice(&id)).await {
            Err(Error::NotFound(_)) => None,
            // A deposit link is no invoice, whatever the books may have lost.
            Err(Error::MayBeForgotten(_) | Error::CatchingUp)
                if merchant
                    .for_the_public(merchant.books.get::<crate::records::DepositLink>(&id))
                    .await
                    .is_ok() =>
            {
                None
            }
            found => Some(found?.into()),
        },
        None => None,
    };

    let seed = merchant.config.link_key.as_ref();
    let link_keys = Vec::from_iter(seed.map(|seed| seed.key().address()));
    Ok(Published {
        keys: ShopKeys { link_keys },
        invoices: true,
        invoice,
    })
}
