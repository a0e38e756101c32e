//! Where a vault is, as an operator writes it.

use crate::VaultError;
use lantern_net::NotAPath;
use object_store::path::Path as ObjectPath;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

/// Stores that have no regions accept this one.
const DEFAULT_REGION: &str = "us-east-1";

/// A folder, or `https://ENDPOINT/BUCKET[/PREFIX][?region=REGION][&keys=NAME]`. It never holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VaultAddress {
    text: String,
    place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    Folder(PathBuf),
    Bucket {
        endpoint: String,
        bucket: String,
        region: String,
        prefix: ObjectPath,
        /// Names the variables that hold its keys, unless they are the usual ones.
        keys: Option<String>,
    },
}

impl VaultAddress {
    /// The vault in `folder`.
    pub fn folder(folder: impl Into<PathBuf>) -> Self {
        let folder = folder.into();
        Self {
            text: folder.display().to_string(),
            place: Place::Folder(folder),
        }
    }

    /// The same vault, if a relative path starts from `base`.
    pub fn within(self, base: &Path) -> Self {
        match &self.place {
            Place::Folder(folder) => Self::folder(base.join(folder)),
            Place::Bucket { .. } => self,
        }
    }

    /// Fails if it is a folder that is not there. The one at the [place](crate::Vault::place) that is `known` is only away.
    pub fn check_is_there(&self, known: Option<&str>) -> Result<(), VaultError> {
        let Place::Folder(folder) = &self.place else {
            return Ok(());
        };
        let is_known = |known: &str| {
            let folder = std::path::absolute(folder).ok()?;
            let above = folder
                .ancestors()
                .find(|it| it.symlink_metadata().is_ok())?;
            // A link that leads nowhere is to a volume that is away.
            let Ok(real) = above.canonicalize() else {
                return Some(true);
            };
            Some(real.join(folder.strip_prefix(above).ok()?) == Path::new(known))
        };
        match folder.is_dir() || known.and_then(is_known) == Some(true) {
            true => Ok(()),
            false => Err(VaultError::Absent(folder.clone())),
        }
    }

    pub(crate) fn place(&self) -> &Place {
        &self.place
    }
}

fn bucket_at(text: &str) -> Option<Place> {
    let url = Url::parse(text).ok()?;
    let is_plain = url.username().is_empty() && url.password().is_none();
    if !is_plain || url.fragment().is_some() || !matches!(url.scheme(), "http" | "https") {
        return None;
    }

    let (mut region, mut keys) = (None, None);
    for (name, value) in url.query_pairs() {
        let is_word = !value.is_empty() && value.chars().all(|it| it.is_ascii_alphanumeric());
        match &*name {
            "region" if region.is_none() => region = Some(value.into_owned()),
            "keys" if keys.is_none() && is_word => keys = Some(value.into_owned()),
            _ => return None,
        }
    }
    let path = ObjectPath::from_url_path(url.path()).ok()?;
    let mut parts = path.parts();
    Some(Place::Bucket {
        endpoint: url.origin().ascii_serialization(),
        bucket: parts.next()?.as_ref().to_owned(),
        region: region.unwrap_or_else(|| DEFAULT_REGION.into()),
        prefix: parts.collect(),
        keys,
    })
}

impl FromStr for VaultAddress {
    type Err = VaultError;

    fn from_str(text: &str) -> Result<Self, VaultError> {
        match NotAPath::check(text.as_ref()) {
            Ok(()) => return Ok(Self::folder(text)),
            Err(NotAPath::Address) => {}
            Err(why) => return Err(VaultError::NotAFolder(why)),
        }
        Ok(Self {
            text: text.to_owned(),
            place: bucket_at(text).ok_or(VaultError::Malformed)?,
        })
    }
}

impl TryFrom<String> for VaultAddress {
    type Error = VaultError;

    fn try_from(text: String) -> Result<Self, VaultError> {
        text.parse()
    }
}

impl From<VaultAddress> for String {
    fn from(address: VaultAddress) -> Self {
        address.text
    }
}

impl fmt::Display for VaultAddress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.text.fmt(out)
    }
}

#[test]
fn a_url_must_name_its_endpoint_and_bucket_and_hold_no_secret() {
    let place = |text: &str| text.parse::<VaultAddress>().ok().map(|it| it.place);
    let bucket = Place::Bucket {
        endpoint: "https://s3.example:9000".into(),
        bucket: "receipts".into(),
        region: "eu-west-1".into(),
        prefix: "a/b".into(),
        keys: None,
    };
    let url = "https://s3.example:9000/receipts/a/b/?region=eu-west-1";
    assert_eq!(place(url), Some(bucket));
    assert_eq!(place("vault"), Some(Place::Folder("vault".into())));

    for malformed in [
        "",
        "s3://receipts/a",
        "~/vault",
        "s3.example:9000/receipts",
        "https:/s3.example",
        "https://s3.example/",
        "https://id:secret@s3.example/receipts",
        "https://s3.example/receipts?reigon=eu-west-1",
    ] {
        assert_eq!(place(malformed), None, "{malformed}");
    }
}
