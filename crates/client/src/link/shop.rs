//! Links that a shop has signed.
//!
//! Anyone can make a key and sign "Harbor Tea" with it, so a signature alone names nobody. A shop's name is
//! therefore its web address, which only it can serve, and the keys that count are those that it publishes there.

use super::{LinkError, PaymentLink};
use crate::format_money;
use lantern_protocol::{
    Address, Backend, Claim, Network, Reference, SecretKey, Signature, decimal, encode,
};
use reqwest::{Url, redirect::Policy};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

const DOMAIN: &str = "lantern/link";

/// Room for a few hundred keys. Whoever wrote the link chose the server, so its answer is bounded.
const MAX_KEYS_BYTES: usize = 16 << 10;

/// How long a payer waits for a shop's keys before the link is shown as unchecked.
const KEYS_TIMEOUT: Duration = Duration::from_secs(5);

/// A link's claim to come from a shop. It proves nothing until [`PaymentLink::check_shop`] accepts it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShopClaim {
    /// The shop's origin, such as `https://tea.example`.
    pub origin: String,
    /// The page at that origin for the payer to return to, such as `/orders/42`.
    pub return_path: Option<String>,
    /// The shop's signature on the whole link.
    pub signature: Signature,
}

/// What a shop publishes at [`ShopKeys::PATH`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShopKeys {
    /// The keys that may sign its links. It lists two while it changes from one to the other.
    pub link_keys: Vec<Address>,
}

impl ShopKeys {
    /// Where, at its origin, a shop publishes them.
    pub const PATH: &str = "/.well-known/lantern-pay.json";
}

/// What a shop answers at [`ShopKeys::PATH`].
#[derive(Deserialize)]
struct Published {
    #[serde(flatten)]
    keys: ShopKeys,
    /// Whether it can be asked about an invoice.
    #[serde(default)]
    invoices: bool,
}

/// What it answers about a reference.
#[derive(Deserialize)]
struct Answer {
    /// It must say `null` if it has no such invoice. Left to itself, serde would take silence for that.
    #[serde(deserialize_with = "Option::deserialize")]
    invoice: Option<Invoice>,
}

#[derive(Deserialize)]
struct Invoice {
    state: String,
    #[serde(with = "decimal")]
    due: u64,
}

async fn fetch<T: DeserializeOwned>(
    origin: &str,
    reference: Option<Reference>,
) -> Result<T, LinkError> {
    let query = reference.map_or_else(String::new, |it| format!("?reference={it}"));
    (get(origin, &query).await)
        .map_err(|error| LinkError::ShopUnreachable(origin.into(), error.to_string()))
}

async fn get<T: DeserializeOwned>(
    origin: &str,
    query: &str,
) -> Result<T, Box<dyn std::error::Error>> {
    // An open redirect at the shop must not let someone else answer for it.
    let mut http = reqwest::Client::builder()
        .redirect(Policy::none())
        .timeout(KEYS_TIMEOUT);
    if origin.starts_with("http:") {
        // Only a test network gets here, whose shop is nearby and has no certificate.
        http = http.tls_certs_only([]).no_proxy();
    }
    let request = http
        .build()?
        .get(format!("{origin}{}{query}", ShopKeys::PATH));
    let mut response = request.send().await?;
    if !response.status().is_success() {
        return Err(response.status().to_string().into());
    }

    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend(chunk);
        if body.len() > MAX_KEYS_BYTES {
            return Err("the answer is too long".into());
        }
    }
    Ok(serde_json::from_slice(&body)?)
}

impl ShopClaim {
    /// Refuses an origin that a person could misread, or that anyone on the path could answer for.
    pub(super) fn check_form(&self, network: &Network) -> Result<(), LinkError> {
        // Only the canonical spelling passes: no user name, no path, and other scripts as `xn--`.
        let is_canonical = Url::parse(&self.origin)
            .is_ok_and(|url| url.origin().ascii_serialization() == self.origin);
        let is_secure = self.origin.starts_with("https://")
            || (network.genesis().test && self.origin.starts_with("http://"));
        if !is_canonical || !is_secure {
            return Err(LinkError::Parameter("shop".into()));
        }

        // Without the slash, `.evil.example` would continue the host's name.
        match &self.return_path {
            Some(path) if !path.starts_with('/') => Err(LinkError::Parameter("return".into())),
            _ => Ok(()),
        }
    }
}

impl PaymentLink {
    /// This link, signed by the shop at `origin`, which must publish the address of `key` in its [`ShopKeys`].
    pub fn signed(
        self,
        network: &Network,
        key: &SecretKey,
        origin: &str,
        return_path: Option<String>,
    ) -> Result<Self, LinkError> {
        let mut claim = ShopClaim {
            origin: origin.to_owned(),
            return_path,
            signature: Signature::default(),
        };
        claim.check_form(network)?;
        claim.signature = key.sign(DOMAIN, &self.message(network, &claim));
        Ok(Self {
            shop: Some(claim),
            ..self
        })
    }

    /// Asks the shop that the link names for its keys, and returns its origin if one of them signed the link.
    /// Returns nothing for a link that names no shop.
    pub async fn check_shop(&self, network: &Network) -> Result<Option<&str>, LinkError> {
        Ok(self.ask_shop(network).await?.map(|(origin, _)| origin))
    }

    /// As [`Self::check_shop`], and refuses to pay `amount` to an invoice that the shop says is no longer owed that much.
    /// A wallet that is [for this link](crate::Wallet::for_link) asks this by itself.
    pub async fn check_payable(
        &self,
        network: &Network,
        amount: u64,
    ) -> Result<Option<&str>, LinkError> {
        let Some((origin, published)) = self.ask_shop(network).await? else {
            return Ok(None);
        };
        let Some(reference) = self
            .amount
            .and(self.reference)
            .filter(|_| published.invoices)
        else {
            return Ok(Some(origin));
        };
        match fetch::<Answer>(origin, Some(reference)).await?.invoice {
            Some(Invoice { state, .. }) if state != "open" => {
                // The shop's words are not to be printed as they come.
                let known = ["paid", "cancelled", "expired"]
                    .into_iter()
                    .find(|it| *it == state);
                Err(LinkError::InvoiceClosed(known.unwrap_or("closed")))
            }
            Some(Invoice { due, .. }) if due < amount => {
                Err(LinkError::LessDue(format_money(due, network)))
            }
            _ => Ok(Some(origin)),
        }
    }

    async fn ask_shop(&self, network: &Network) -> Result<Option<(&str, Published)>, LinkError> {
        let Some(ShopClaim { origin, .. }) = &self.shop else {
            return Ok(None);
        };
        let published = fetch::<Published>(origin, None).await?;
        if self.is_signed_by(network, &published.keys) {
            Ok(Some((origin, published)))
        } else {
            Err(LinkError::Forged(origin.clone()))
        }
    }

    /// Whether one of `keys` signed this link, exactly as it stands.
    pub fn is_signed_by(&self, network: &Network, keys: &ShopKeys) -> bool {
        let Some(claim) = &self.shop else {
            return false;
        };
        let message = self.message(network, claim);
        keys.link_keys.iter().any(|signer| {
            let claim = Claim {
                signer,
                message: &message,
                signature: &claim.signature,
            };
            !signer.is_weak() && Backend::default().verify(DOMAIN, &[claim])
        })
    }

    fn message(&self, network: &Network, claim: &ShopClaim) -> Vec<u8> {
        encode(&(
            network.id(),
            self.recipient,
            self.amount,
            self.reference,
            &self.label,
            self.expires,
            &claim.origin,
            &claim.return_path,
        ))
    }
}
