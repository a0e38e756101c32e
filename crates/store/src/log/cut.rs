//! Cutting a damaged log back to what can be used. The result is the log as it once was, with the caller's last word added.
//!
//! The watermark goes first and comes back last. So after a crash the log is still damaged, and never passes for a whole one.

use super::{WATERMARK, segment, segments};
use crate::{
    Error,
    aside::{Aside, TORN},
    error::At as _,
    file,
};
use std::{fs, ops::RangeInclusive, path::Path};

/// See [`Store::cut_log`](crate::Store::cut_log). Returns the index of the first of the `records`.
pub(crate) fn cut(
    folder: &Path,
    ends: RangeInclusive<u64>,
    records: &[Vec<u8>],
    aside: &mut Aside,
) -> Result<u64, Error> {
    let watermark = folder.join(WATERMARK);
    fs::create_dir_all(folder).at(folder)?;
    file::gone(fs::remove_file(&watermark)).at(&watermark)?;
    folder.ancestors().take(2).try_for_each(file::sync_folder)?;

    let mut firsts = Vec::from_iter(segments(folder)?.into_keys());
    while let Some(first) = firsts.pop_if(|first| *first > *ends.end()) {
        aside.take(&segment::path(folder, first))?;
    }

    let (mut first, mut end, mut bytes) = (*ends.start(), *ends.start(), Vec::new());
    if let Some(&last) = firsts.last() {
        let path = segment::path(folder, last);
        let (kept, offsets) = usable_part(&path, last, *ends.end(), aside)?;
        let kept_end = last + offsets.len() as u64 - 1;
        if kept_end >= end {
            (first, end, bytes) = (last, kept_end, kept);
        } else {
            rewrite(&path, &[kept, segment::table(&offsets)].concat())?;
        }
    }

    for (index, record) in (end..).zip(records) {
        segment::encode(&mut bytes, index, |bytes| bytes.extend(record));
    }
    rewrite(&segment::path(folder, first), &bytes)?;
    file::replace(&watermark, &(end + records.len() as u64).to_le_bytes())?;
    Ok(end)
}

/// The whole records of a segment before the index `until`, and their offsets. If it holds anything else, that is set aside.
fn usable_part(
    path: &Path,
    first: u64,
    until: u64,
    aside: &mut Aside,
) -> Result<(Vec<u8>, Vec<u32>), Error> {
    let mut bytes = file::patiently(|| fs::read(path)).at(path)?;
    let mut offsets = segment::offsets(&bytes, first);
    offsets.truncate(((until - first) as usize).saturating_add(1));

    let length = offsets[offsets.len() - 1] as usize;
    let next = first + offsets.len() as u64 - 1;
    match &bytes[length..] {
        rest if segment::table(&offsets).starts_with(rest) => {}
        rest if segment::is_torn(rest, next) => aside.keep(&path.with_extension(TORN), rest)?,
        _ => aside.keep(path, &bytes)?,
    }
    bytes.truncate(length);
    Ok((bytes, offsets))
}

/// It is never changed in place, since a backup may be a link to the same file.
fn rewrite(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    file::put(path, &file::draft(&path.with_file_name(WATERMARK)), bytes)?;
    file::sync_folder(&path.with_file_name(""))
}
