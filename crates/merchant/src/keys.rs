//! API keys, and what each may do.
//!
//! Keys are in the settings and not in the books, so that restoring a backup cannot bring back one that was
//! revoked. Only their hashes are kept.

use lantern_protocol::Digest;
use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantArray};

/// The name of the settings' `api_key`.
pub const OWNER: &str = "owner";

/// Something that a key may do.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Scope {
    /// List and search everything, download statements, scrape metrics, and use the dashboard.
    Read,
    /// Open, look up and cancel invoices, and hand in receipts. This is all that a till needs.
    Invoices,
    /// Make deposit links.
    Deposits,
    /// Ask for refunds, look them up and cancel them.
    Refunds,
    /// Ask for withdrawals and sweeps, look them up and cancel them.
    Payouts,
    /// Approve or cancel payouts that other keys asked for.
    Approve,
    /// Halt and resume the treasury, and send events again.
    Operate,
}

/// One entry of `[[keys]]`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiKey {
    /// What the books call it.
    pub name: String,
    /// The hash of its secret.
    pub sha256: Digest,
    /// What it may do.
    pub scopes: Vec<Scope>,
}

impl ApiKey {
    /// A new key, and its secret.
    pub fn generate(name: String, scopes: Vec<Scope>) -> (Self, String) {
        let secret = Self::new_secret();
        let sha256 = Self::hash(&secret);
        (
            Self {
                name,
                sha256,
                scopes,
            },
            secret,
        )
    }

    pub(crate) fn new_secret() -> String {
        format!(
            "key_{}",
            hex::encode(lantern_protocol::entropy::fresh::<[u8; 24]>())
        )
    }

    pub(crate) fn hash(secret: &str) -> Digest {
        Digest::of(&[secret.as_bytes()])
    }
}
