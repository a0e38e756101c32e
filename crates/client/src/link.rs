//! Payment links: `lantern:<address>?amount=12.50&reference=<hex>&network=<hex>&label=Tea&expires=<seconds>`.
//!
//! Every parameter is optional, and unknown ones are ignored. A label proves nothing unless a
//! shop has signed the link (`shop.rs`). Expiry binds only the wallet: were validators to enforce it, a signed transfer could become
//! impossible to finish.

mod shop;

pub use shop::{ShopClaim, ShopKeys};

use crate::{AmountError, format_amount, parse_amount};
use lantern_protocol::{Address, Digest, Network, ParseError, Reference};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use std::{
    collections::BTreeMap,
    time::{SystemTime, UNIX_EPOCH},
};

/// What is escaped in a value. A host's name stays legible.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-');

/// A request to be paid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PaymentLink {
    /// Whom to pay.
    pub recipient: Address,
    /// How much, in the smallest unit. Without it, the payer chooses.
    pub amount: Option<u64>,
    /// The order that it pays for.
    pub reference: Option<Reference>,
    /// What to show the payer.
    pub label: Option<String>,
    /// When the offer ends, in seconds since the Unix epoch.
    pub expires: Option<u64>,
    /// Who claims to have made the link.
    pub shop: Option<ShopClaim>,
}

/// Why a piece of text is not a link that can be paid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum LinkError {
    #[error("this is not a payment link; one starts with `lantern:`")]
    Scheme,
    #[error("the link's `{0}` is malformed or repeated; copy the link again")]
    Parameter(String),
    #[error("the link is for another network ({0}); pay it from a wallet on that network")]
    Network(Digest),
    #[error(
        "the link claims to be from {0}, which did not sign it; it is forged or altered, so do not pay it"
    )]
    Forged(String),
    #[error("the shop says that this invoice is {0}; nothing was paid. Ask it for a new link")]
    InvoiceClosed(&'static str),
    #[error(
        "the shop says that only {0} of this invoice is still due; nothing was paid. Ask it for a new link"
    )]
    LessDue(String),
    #[error("the link claims to be from {0}, which could not be asked ({1})")]
    ShopUnreachable(String, String),
    #[error("this link has expired, and nothing was paid; ask the shop for a new one")]
    Expired,
    #[error(
        "the link's reference is all zeros, which names no order; the shop must choose another"
    )]
    ZeroReference,
    #[error(transparent)]
    Address(#[from] ParseError),
    #[error(transparent)]
    Amount(#[from] AmountError),
}

impl PaymentLink {
    /// What every link starts with.
    pub const SCHEME: &str = "lantern:";

    /// Reads a link, and refuses one made for another network.
    pub fn parse(text: &str, network: &Network) -> Result<Self, LinkError> {
        // This is what JavaScript calls white space, so that both SDKs read a pasted link alike.
        let text =
            text.trim_matches(|c: char| c == '\u{feff}' || (c.is_whitespace() && c != '\u{85}'));
        // A browser lets a web wallet handle only schemes that start with `web+`.
        let text = after(text, "web+").unwrap_or(text);
        let rest = after(text, Self::SCHEME).ok_or(LinkError::Scheme)?;
        let (address, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut parameters = BTreeMap::new();
        for (name, value) in form_urlencoded::parse(query.as_bytes()).into_owned() {
            // A scanner may give capitals, and a web page's source has `&amp;`.
            let name = after(&name, "amp;").unwrap_or(&name).to_ascii_lowercase();
            // Any other name may be a known one that was garbled, and to ignore that would drop one of the link's terms.
            let is_plain = |it: char| it.is_ascii_alphanumeric() || "_-.".contains(it);
            if name.is_empty() || !name.chars().all(is_plain) {
                return Err(LinkError::Parameter(name.escape_default().to_string()));
            }
            // A repeated parameter is refused. Otherwise two wallets might take different copies,
            // and read different amounts from one link.
            if parameters.insert(name.clone(), value).is_some() {
                return Err(LinkError::Parameter(name));
            }
        }

        if let Some(other) =
            parameter::<Digest>(&parameters, "network")?.filter(|id| *id != network.id())
        {
            return Err(LinkError::Network(other));
        }

        let amount = parameters
            .get("amount")
            .map(|text| parse_amount(text, network.genesis().decimals));

        let shop = match (
            parameter(&parameters, "shop")?,
            parameter(&parameters, "signature")?,
        ) {
            (Some(origin), Some(signature)) => Some(ShopClaim {
                origin,
                return_path: parameter(&parameters, "return")?,
                signature,
            }),
            (None, None) => None,
            _ => return Err(LinkError::Parameter("signature".into())),
        };
        shop.iter()
            .try_for_each(|claim| claim.check_form(network))?;

        let reference = parameter(&parameters, "reference")?;
        if reference.is_some_and(crate::names_nothing) {
            return Err(LinkError::ZeroReference);
        }

        Ok(Self {
            recipient: address.parse()?,
            amount: amount.transpose()?,
            reference,
            label: parameters.get("label").cloned(),
            expires: parameter(&parameters, "expires")?,
            shop,
        })
    }

    /// Writes the link, for `network` alone.
    pub fn to_uri(&self, network: &Network) -> String {
        let decimals = network.genesis().decimals;
        let shop = self.shop.as_ref();
        let parameters = [
            (
                "amount",
                self.amount.map(|amount| format_amount(amount, decimals)),
            ),
            (
                "reference",
                self.reference.map(|reference| reference.to_string()),
            ),
            ("network", Some(network.id().to_string())),
            ("label", self.label.clone()),
            ("expires", self.expires.map(|expires| expires.to_string())),
            ("shop", shop.map(|shop| shop.origin.clone())),
            ("return", shop.and_then(|shop| shop.return_path.clone())),
            ("signature", shop.map(|shop| shop.signature.to_string())),
        ];

        let query: Vec<_> = parameters
            .into_iter()
            .filter_map(|(name, value)| {
                Some(format!("{name}={}", utf8_percent_encode(&value?, ESCAPED)))
            })
            .collect();
        format!("{}{}?{}", Self::SCHEME, self.recipient, query.join("&"))
    }

    /// The [key](crate::Payment::key) under which a wallet pays this, if it is for one order.
    ///
    /// A link's reference names one order, which nobody means to pay twice. The rest of an order that
    /// was paid in part has another amount. A link with no amount, such as a deposit link, is paid many times.
    pub fn order_key(&self) -> Option<String> {
        lantern_wallet_rules::order_key((self.recipient, self.amount?, self.reference?))
    }

    /// Whether it has a reference and no amount, and so may be paid many times.
    pub fn is_deposit(&self) -> bool {
        self.reference.is_some() && self.amount.is_none()
    }

    /// Whether the offer has ended, by this machine's clock.
    pub fn has_expired(&self) -> bool {
        let now = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        self.expires.is_some_and(|expires| expires <= now)
    }
}

/// What follows `scheme`, which may be in either case.
fn after<'a>(text: &'a str, scheme: &str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(scheme.len())?;
    start.eq_ignore_ascii_case(scheme).then_some(rest)
}

fn parameter<T: std::str::FromStr>(
    all: &BTreeMap<String, String>,
    name: &str,
) -> Result<Option<T>, LinkError> {
    all.get(name)
        .map(|text| {
            text.parse()
                .map_err(|_| LinkError::Parameter(name.to_owned()))
        })
        .transpose()
}
