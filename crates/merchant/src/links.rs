//! Signs the shop's payment links, and publishes the key where wallets look for it.
//!
//! The key is not the account's: a service that holds no money can sign too, and a leak of it spends nothing.

use crate::Merchant;
use axum::{
    Json, extract::State, http::header::ACCESS_CONTROL_ALLOW_ORIGIN, response::IntoResponse,
};
use lantern_client::{PaymentLink, ShopKeys};
use lantern_protocol::SecretKey;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The seed of the key that signs links, in hex.
#[derive(Clone, Serialize, Deserialize)]
pub struct LinkKey(#[serde(with = "hex")] [u8; 32]);

impl LinkKey {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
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

/// A browser wallet asks for this from an origin of its own.
pub async fn keys(State(merchant): State<Arc<Merchant>>) -> impl IntoResponse {
    let link_keys = Vec::from_iter(
        merchant
            .config
            .link_key
            .as_ref()
            .map(|seed| seed.key().address()),
    );
    (
        [(ACCESS_CONTROL_ALLOW_ORIGIN, "*")],
        Json(ShopKeys { link_keys }),
    )
}
