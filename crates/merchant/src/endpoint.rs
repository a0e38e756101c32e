//! The settings of `[webhook]` and `[screen]`.

use base64::{Engine as _, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};

/// Where events go.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// The shop's URL.
    pub url: String,
    /// `whsec_`, and the signing key in base64.
    pub secret: String,
    /// Secrets that sign each event too, while the shop moves to `secret`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_secrets: Vec<String>,
}

impl Endpoint {
    /// An endpoint at `url`, with a new secret.
    pub fn new(url: String) -> Self {
        Self {
            url,
            secret: format!(
                "whsec_{}",
                BASE64_STANDARD.encode(lantern_protocol::entropy::fresh::<[u8; 32]>())
            ),
            old_secrets: Vec::new(),
        }
    }
}
