//! A bucket's keys, which come from the environment.

use crate::{Access, VaultError};
use object_store::aws::AmazonS3Builder;

/// A builder with the pair of keys that has this `name`, or the usual pair, from the `variables`.
///
/// The library is always given keys, if only empty ones. With none, it would ask the cloud's metadata service for some.
pub fn builder(
    name: Option<&str>,
    access: Access,
    variables: impl Fn(&str) -> Option<String>,
) -> Result<AmazonS3Builder, VaultError> {
    let infix = name.map(|it| it.to_uppercase() + "_").unwrap_or_default();
    let [id_in, secret_in] = ["KEY_ID", "SECRET"].map(|it| format!("LANTERN_VAULT_{infix}{it}"));
    let read = |name: &str| key_in(name, &variables(name).unwrap_or_default());
    let (id, secret) = (read(&id_in)?, read(&secret_in)?);
    let is_public = id.is_empty() && secret.is_empty() && access == Access::Read;
    if !is_public && (id.is_empty() || secret.is_empty()) {
        return Err(VaultError::NoKeys(id_in, secret_in));
    }
    Ok(AmazonS3Builder::new()
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_skip_signature(is_public))
}

/// The key in the variable `name`. One that came from a file may end in a line break.
fn key_in(name: &str, value: &str) -> Result<String, VaultError> {
    match value.trim() {
        key if key.contains(char::is_control) => Err(VaultError::OddKey(name.into())),
        key => Ok(key.to_owned()),
    }
}

/// Y23.
#[test]
fn a_key_may_end_in_a_line_break_and_one_within_it_is_named() {
    const KEY_ID: &str = "LANTERN_VAULT_KEY_ID";
    assert_eq!(key_in(KEY_ID, "KEY\r\n").unwrap(), "KEY");
    let refusal = key_in(KEY_ID, "one\ntwo").unwrap_err().to_string();
    assert!(refusal.contains(KEY_ID) && !refusal.contains("two"));
}

/// Z7042.
#[test]
fn each_bucket_gets_its_own_keys_or_none() {
    use crate::{VaultAddress, address::Place};
    use object_store::aws::AmazonS3ConfigKey::{AccessKeyId, SecretAccessKey, SkipSignature};

    let keys_for = |query: &str, access| {
        let address: VaultAddress = format!("http://127.0.0.1/bucket{query}").parse().unwrap();
        let Place::Bucket { keys, .. } = address.place() else {
            panic!("it is no bucket");
        };
        let variables =
            |name: &str| (!name.contains("NONE")).then(|| name.replace("LANTERN_VAULT_", ""));
        let builder = builder(keys.as_deref(), access, variables).ok()?;
        let values = [AccessKeyId, SecretAccessKey, SkipSignature]
            .map(|it| builder.get_config_value(&it).unwrap());
        Some(values.join(" "))
    };
    assert_eq!(keys_for("", Access::Read).unwrap(), "KEY_ID SECRET false");
    assert_eq!(
        keys_for("?region=a&keys=b", Access::Read).unwrap(),
        "B_KEY_ID B_SECRET false"
    );
    assert_eq!(keys_for("?keys=none", Access::Read).unwrap(), "  true");
    assert_eq!(keys_for("?keys=none", Access::Write), None);
}
