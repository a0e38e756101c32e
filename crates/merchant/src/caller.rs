//! Who has called the API.

use crate::{ApiKey, Config, Error, Scope, keys::OWNER};
use strum::VariantArray as _;
use subtle::ConstantTimeEq as _;

/// Whoever has shown a key.
#[derive(Clone)]
pub struct Caller(pub ApiKey);

impl Caller {
    /// Every key that `config` knows.
    pub fn all(config: &Config) -> impl Iterator<Item = Self> {
        let owner = ApiKey {
            name: OWNER.into(),
            sha256: ApiKey::hash(&config.api_key),
            scopes: Scope::VARIANTS.into(),
        };
        [owner]
            .into_iter()
            .chain(config.keys.iter().cloned())
            .map(Self)
    }

    pub fn by_secret(config: &Config, secret: &str) -> Option<Self> {
        // Hashed first, so that not even the key's length shows in the time taken.
        let hash = ApiKey::hash(secret);
        Self::all(config).find(|caller| caller.0.sha256.0.ct_eq(&hash.0).into())
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn has(&self, scope: Scope) -> bool {
        self.0.scopes.contains(&scope)
    }

    /// Refuses a caller who has none of `scopes`.
    pub fn needs(&self, scopes: &[Scope]) -> Result<(), Error> {
        if scopes.iter().any(|&scope| self.has(scope)) {
            return Ok(());
        }
        let names: Vec<_> = scopes.iter().map(|scope| format!("`{scope}`")).collect();
        Err(Error::Forbidden(format!(
            "The key `{}` lacks the scope {}.",
            self.name(),
            names.join(" or ")
        )))
    }
}
