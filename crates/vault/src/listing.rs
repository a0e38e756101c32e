//! Listing a vault, beside names that are none of ours.
//!
//! The library fails a whole listing on one name that it cannot parse, and anyone who shares a vault can leave one. So a folder
//! is listed without it, and a bucket's answer is rid of such names before the library sees it.

use crate::{VaultError, blocking};
use object_store::{
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore as _},
    path::{Path, PathPart},
};
use std::{fs, io, path::PathBuf};

/// The memory that a bucket's listing may take. It holds about a million parcels' names.
const MAX_BYTES: usize = 128 << 20;

/// A page counts for at least this much, so that a listing of empty pages ends too.
const LEAST_PAGE_BYTES: usize = 16 << 10;

/// What is directly in one folder of a vault.
#[derive(Default)]
pub(crate) struct Listing {
    pub folders: Vec<Path>,
    pub objects: Vec<Path>,
}

impl Listing {
    /// Lists `folder`, in a `bucket` that may send pages for ever.
    pub async fn of_bucket(bucket: &AmazonS3, folder: &Path) -> Result<Self, VaultError> {
        let prefix = format!("{folder}/");
        let mut options = PaginatedListOptions {
            delimiter: Some("/".into()),
            ..PaginatedListOptions::default()
        };
        let (mut listing, mut bytes) = (Self::default(), 0);
        while bytes < MAX_BYTES {
            let page = bucket
                .list_paginated(Some(&prefix), options.clone())
                .await?;
            let folders = page.result.common_prefixes;
            let objects = Vec::from_iter(page.result.objects.into_iter().map(|it| it.location));
            let size = |name: &Path| size_of::<Path>() + name.as_ref().len();
            bytes += LEAST_PAGE_BYTES.max(folders.iter().chain(&objects).map(size).sum());
            listing.folders.extend(folders);
            listing.objects.extend(objects);

            options.page_token = page.page_token.filter(|token| !token.is_empty());
            if options.page_token.is_none() {
                return Ok(listing);
            }
        }
        Err(VaultError::Endless(prefix))
    }

    /// Lists `folder`, in the `vault` on a file system.
    pub async fn of_folder(vault: PathBuf, folder: Path) -> Result<Self, VaultError> {
        let place = vault.join(folder.as_ref());
        let list = move || match Self::read(&place, &folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && vault.is_dir() => {
                Ok(Self::default())
            }
            listing => listing.map_err(|error| VaultError::Unlisted(place, error)),
        };
        blocking(list).await?
    }

    fn read(place: &std::path::Path, folder: &Path) -> io::Result<Self> {
        let mut listing = Self::default();
        for entry in fs::read_dir(place)? {
            let entry = entry?;
            let name = entry.file_name();
            // The library marks a file that it is still writing with `#`.
            let name = name.to_str().filter(|name| !name.contains('#'));
            if let Some(Ok(name)) = name.map(PathPart::parse) {
                match entry.path().is_dir() {
                    true => listing.folders.push(folder.clone().join(name)),
                    false => listing.objects.push(folder.clone().join(name)),
                }
            }
        }
        Ok(listing)
    }
}

/// A bucket's listing, less each object and folder whose name is not plain.
pub(crate) fn without_odd_names(xml: &str) -> String {
    without(&without(xml, "Contents", "Key"), "CommonPrefixes", "Prefix")
}

/// `xml`, less each `element` whose `field` is an odd name. XML escapes any `<` in a name, so none can pass for a tag.
fn without(xml: &str, element: &str, field: &str) -> String {
    let (open, close, field) = (
        format!("<{element}>"),
        format!("</{element}>"),
        format!("<{field}>"),
    );
    let before_odd = |piece: &str| {
        let (before, within) = piece.split_once(&open)?;
        let (name, _) = within.split_once(&field)?.1.split_once('<')?;
        let is_plain = |path: Path| path.filename().is_some_and(|last| !last.contains('&'));
        (!Path::parse(name).is_ok_and(is_plain)).then_some(before.len())
    };
    let pieces = xml.split_inclusive(&close);
    pieces
        .map(|piece| &piece[..before_odd(piece).unwrap_or(piece.len())])
        .collect()
}
