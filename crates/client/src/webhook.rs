//! The signatures of Standard Webhooks, which the merchant service makes and a shop checks.

use base64::{Engine as _, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit as _, Mac as _};
use sha2::Sha256;
use std::time::{SystemTime, UNIX_EPOCH};

/// How far a webhook's time may be from ours, as in the standard's own libraries.
const TOLERANCE_SECONDS: u64 = 300;

/// Why a webhook cannot be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum WebhookError {
    #[error("the secret must be whsec_ and at least 24 bytes in base64")]
    Secret,
    #[error("the webhook's time is malformed, or over five minutes from this machine's")]
    Time,
    #[error(
        "the webhook's signature does not match; check the secret, and pass the body as it came"
    )]
    Signature,
}

/// The secret that a merchant service shares with its shop.
#[derive(Clone)]
pub struct WebhookKey(Hmac<Sha256>);

impl WebhookKey {
    /// Reads a secret that starts with `whsec_`.
    pub fn parse(secret: &str) -> Result<Self, WebhookError> {
        let key = secret.strip_prefix("whsec_");
        let key = key.and_then(|key| BASE64_STANDARD.decode(key).ok());
        let key = key
            .filter(|key| key.len() >= 24)
            .ok_or(WebhookError::Secret)?;
        Ok(Self(
            Hmac::new_from_slice(&key).expect("HMAC takes a key of any length"),
        ))
    }

    /// The header `webhook-signature`, for an event that is sent at `seconds` since the Unix epoch.
    pub fn sign(&self, id: &str, seconds: u64, body: &[u8]) -> String {
        let tag = self.mac(id, seconds, body).finalize();
        format!("v1,{}", BASE64_STANDARD.encode(tag.into_bytes()))
    }

    /// Checks `body` against the headers `webhook-id`, `webhook-timestamp` and `webhook-signature`.
    pub fn verify(
        &self,
        id: &str,
        timestamp: &str,
        signatures: &str,
        body: &[u8],
        now: SystemTime,
    ) -> Result<(), WebhookError> {
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let seconds = timestamp.parse().ok();
        let seconds = seconds.filter(|&seconds| now.abs_diff(seconds) <= TOLERANCE_SECONDS);
        let mac = self.mac(id, seconds.ok_or(WebhookError::Time)?, body);

        let tag = |signature: &str| BASE64_STANDARD.decode(signature.strip_prefix("v1,")?).ok();
        let mut tags = signatures.split(' ').filter_map(tag);
        let is_signed = tags.any(|tag| mac.clone().verify_slice(&tag).is_ok());
        is_signed.then_some(()).ok_or(WebhookError::Signature)
    }

    fn mac(&self, id: &str, seconds: u64, body: &[u8]) -> Hmac<Sha256> {
        let mac = self.0.clone().chain_update(format!("{id}.{seconds}."));
        mac.chain_update(body)
    }
}
