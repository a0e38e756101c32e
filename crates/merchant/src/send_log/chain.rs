//! The hashes that chain a send log's lines. **A line is believed only if it matches its hash.**
//!
//! Each line begins with a *seal*: the hash of the line before it, and its own, which covers that, its position and its
//! entry. A crash can leave part of a line, which was never acknowledged. The next line then follows the last whole one,
//! and so shows that nothing is missing between them. Any other break in the chain is damage.
//!
//! Lines from before there were seals have no room for one, since backups name their positions. Theirs are in a file
//! beside them.

use super::files::{STRETCH, entries_file, read_if_there, replace, stretches};
use lantern_protocol::{Digest, decode, encode};
use std::{collections::BTreeMap, io, path::Path};

/// It guards against faults, and not against whoever can write to the folder.
pub type Hash = [u8; 8];

/// The hash of the line before, and a line's own.
type Seal = [Hash; 2];

/// What the first line of a log follows.
pub const BEGINNING: Hash = [0; 8];
/// What a line follows if the one before it is damaged, so that the chain stays broken.
pub const BROKEN: Hash = [0xff; 8];

/// How a line begins: one that has a seal, which follows in hex, and one that has no room for it.
const SEALED: &str = r#"{"seal":""#;
const UNSEALED: &str = r#"{"number":"#;
const SEAL_DIGITS: usize = 2 * size_of::<Seal>();

fn seal_after(previous: Hash, position: u64, content: &[u8]) -> Seal {
    let Digest(hash) = Digest::of(&[&previous, &position.to_le_bytes(), content]);
    [previous, std::array::from_fn(|index| hash[index])]
}

/// The line for the JSON `object`, with room for its seal. The line break comes first, so that a line which a crash cut
/// short cannot spoil the next.
pub fn line_for(object: &str) -> String {
    format!("\n{SEALED}{:0SEAL_DIGITS$}\",{}\n", 0, &object[1..])
}

/// Seals `lines`, which go at `position`, after the line whose hash is `last`. Gives them and the hash of their last,
/// unless one has no room.
pub fn seal(lines: &str, position: u64, mut last: Hash) -> Option<(String, Hash)> {
    let mut sealed = String::new();
    for line in lines.split('\n').filter(|line| !line.is_empty()) {
        let content = line.strip_prefix(SEALED)?.get(SEAL_DIGITS..)?;
        let seal = seal_after(last, position + sealed.len() as u64, content.as_bytes());
        sealed.extend([
            "\n",
            SEALED,
            &hex::encode(seal.as_flattened()),
            content,
            "\n",
        ]);
        last = seal[1];
    }
    Some((sealed, last))
}

/// Whether `bytes` are no more than the beginning of one line.
fn is_torn(bytes: &[u8]) -> bool {
    let line = bytes.trim_ascii_start();
    let parsed = serde_json::from_slice::<serde_json::Value>(line);
    !line.contains(&b'\n') && parsed.err().is_none_or(|error| error.is_eof())
}

/// What lies between two line breaks. Its positions include both.
struct Line<'a> {
    start: u64,
    end: u64,
    text: &'a [u8],
}

/// How far a log has been read.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub position: u64,
    /// The hash of the last whole line that has been seen.
    last: Hash,
    /// Whether an earlier file has been read.
    is_under_way: bool,
}

impl Cursor {
    pub fn at(position: u64) -> Self {
        Self {
            position,
            last: BEGINNING,
            is_under_way: false,
        }
    }

    /// Passes a file that is gone.
    pub(super) fn skip_file(&mut self) {
        self.position = (self.position / STRETCH + 1) * STRETCH;
    }
}

/// One file of entries.
pub struct Stretch {
    start: u64,
    bytes: Vec<u8>,
    /// The seals that are kept beside it, by position.
    seals: BTreeMap<u64, Seal>,
}

fn seals_file(position: u64) -> String {
    format!("seals-{:010}", position / STRETCH)
}

impl Stretch {
    /// The one that `position` is in, unless it is gone.
    pub fn load(folder: &Path, position: u64) -> io::Result<Option<Self>> {
        let seals = read_if_there(&folder.join(seals_file(position)))?;
        let seals = seals.and_then(|bytes| decode(&bytes).ok());
        let bytes = read_if_there(&entries_file(folder, position))?;
        Ok(bytes.map(|bytes| Self {
            start: position / STRETCH * STRETCH,
            bytes,
            seals: seals.unwrap_or_default(),
        }))
    }

    fn lines(&self) -> impl Iterator<Item = Line<'_>> {
        let mut end = self.start;
        let pieces = self.bytes.split_inclusive(|&byte| byte == b'\n');
        pieces.filter_map(move |piece| {
            let start = end.checked_sub(1).filter(|&start| start >= self.start);
            end += piece.len() as u64;
            let text = piece.strip_suffix(b"\n").filter(|text| !text.is_empty())?;
            start.map(|start| Line { start, end, text })
        })
    }

    /// The seal of `line`, if it matches.
    fn check(&self, line: &Line) -> Option<Seal> {
        let (seal, content) = match line.text.strip_prefix(SEALED.as_bytes()) {
            Some(rest) => {
                let (digits, content) = rest.split_at_checked(SEAL_DIGITS)?;
                // One flipped bit makes a capital, which would decode to the same.
                if digits.iter().any(u8::is_ascii_uppercase) {
                    return None;
                }
                let mut seal = Seal::default();
                hex::decode_to_slice(digits, seal.as_flattened_mut()).ok()?;
                (seal, content)
            }
            None => (*self.seals.get(&line.start)?, line.text),
        };
        (seal == seal_after(seal[0], line.start, content)).then_some(seal)
    }

    fn awaits_seal(&self, line: &Line) -> bool {
        line.text.starts_with(UNSEALED.as_bytes())
            && !self.seals.contains_key(&line.start)
            && serde_json::from_slice::<serde::de::IgnoredAny>(line.text).is_ok()
    }

    /// Whether it has no more than a torn line from `position` on.
    fn ends_at(&self, position: u64) -> bool {
        let rest = self.bytes.get((position - self.start) as usize..);
        is_torn(rest.unwrap_or_default())
    }

    /// Whether its first line is torn. A file begins with a hole, as far as the last line of the one before reaches.
    fn is_only_torn(&self) -> bool {
        let hole = self.bytes.iter().position(|&byte| byte != 0);
        self.ends_at(self.start + hole.unwrap_or(0) as u64)
    }

    /// Its whole lines from `cursor` on, in a log that ends at `log_end`. Also says whether any is missing.
    pub fn read(&self, cursor: &mut Cursor, log_end: u64) -> (Vec<&[u8]>, bool) {
        let from = cursor.position;
        let (mut whole, mut is_damaged, mut reached) = (Vec::new(), false, from);
        for line in self.lines() {
            let Some([previous, hash]) = self.check(&line) else {
                continue;
            };
            // Otherwise, whatever is missing comes before all that was asked for.
            let follows_wanted = line.start > from || (cursor.is_under_way && line.end > from);
            is_damaged |= follows_wanted && previous != cursor.last;
            cursor.last = hash;
            if line.end > from {
                whole.push(line.text);
                reached = line.end;
            }
        }
        cursor.is_under_way = true;
        cursor.skip_file();
        // The last line may reach into later stretches.
        cursor.position = cursor.position.max(self.start + self.bytes.len() as u64);
        is_damaged |= cursor.position >= log_end && !self.ends_at(reached);
        (whole, is_damaged)
    }
}

/// The hash that the next line in `folder` must follow. Lines from before there were seals get theirs first.
pub fn resume(folder: &Path) -> io::Result<Hash> {
    resume_at(folder, u64::MAX)
}

/// The same, for a line that takes the place of whatever lies from `position` on.
pub fn resume_at(folder: &Path, position: u64) -> io::Result<Hash> {
    for start in stretches(folder)?
        .into_iter()
        .rev()
        .filter(|&it| it < position)
    {
        let Some(mut stretch) = Stretch::load(folder, start)? else {
            continue;
        };
        (stretch.bytes).truncate(usize::try_from(position - start).unwrap_or(usize::MAX));
        if stretch.lines().any(|line| stretch.awaits_seal(&line)) {
            seal_old_lines(folder)?;
            return resume_at(folder, position);
        }
        let whole = stretch
            .lines()
            .filter_map(|line| Some((line.end, stretch.check(&line)?)));
        match whole.last() {
            Some((end, [_, hash])) if stretch.ends_at(end) => return Ok(hash),
            None if stretch.is_only_torn() => {}
            _ => return Ok(BROKEN),
        }
    }
    Ok(BEGINNING)
}

/// Seals them as they are found. One that cannot be read, and is not merely torn, breaks the chain. The newest file comes
/// last, so that a start after a crash does the rest.
fn seal_old_lines(folder: &Path) -> io::Result<()> {
    let mut last = BEGINNING;
    for start in stretches(folder)? {
        let Some(stretch) = Stretch::load(folder, start)? else {
            continue;
        };
        let mut seals = stretch.seals.clone();
        for line in stretch.lines() {
            if stretch.awaits_seal(&line) {
                let seal = seal_after(last, line.start, line.text);
                seals.insert(line.start, seal);
                last = seal[1];
            } else if let Some([_, hash]) = stretch.check(&line) {
                last = hash;
            } else if !is_torn(line.text) {
                last = BROKEN;
            }
        }
        if seals != stretch.seals {
            replace(folder, &seals_file(start), &encode(&seals))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::{super::files::write_at, *};
    use std::fs;

    const OBJECT: &str = r#"{"number":1000}"#;

    /// Appends `object` as a new process would, and gives the position after it.
    fn append(folder: &Path, position: u64, object: &str) -> u64 {
        let (line, _) = seal(&line_for(object), position, resume(folder).unwrap()).unwrap();
        write_at(folder, position, line.as_bytes()).unwrap();
        position + line.len() as u64
    }

    /// How many lines are believed from `from` on, and whether any is missing.
    fn read(folder: &Path, from: u64, end: u64) -> (usize, bool) {
        let (mut cursor, mut found) = (Cursor::at(from), (0, false));
        while cursor.position < end {
            let stretch = Stretch::load(folder, cursor.position).unwrap().unwrap();
            let (lines, is_damaged) = stretch.read(&mut cursor, end);
            found = (found.0 + lines.len(), found.1 || is_damaged);
        }
        found
    }

    #[test]
    fn every_flipped_bit_shows_in_old_lines_and_in_new() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, old) = (folder.path(), format!("\n{OBJECT}\n").repeat(2));
        write_at(folder, 0, old.as_bytes()).unwrap();
        let last = append(folder, old.len() as u64, OBJECT);
        let end = append(folder, last, OBJECT);
        assert_eq!(read(folder, 0, end), (4, false));

        let whole = fs::read(entries_file(folder, 0)).unwrap();
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(entries_file(folder, 0), bytes).unwrap();
            resume(folder).unwrap();
            assert_eq!(read(folder, 0, end), (3, true), "bit {bit}");
            assert_eq!(read(folder, last, end).1, bit as u64 / 8 >= last);
        }
        // A later line does not hide damage to what was the last.
        assert_eq!(read(folder, 0, append(folder, end, OBJECT)), (4, true));
    }

    #[test]
    fn a_torn_line_is_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let end = append(folder, 0, OBJECT);
        write_at(folder, end, &line_for(OBJECT).as_bytes()[..50]).unwrap();
        assert_eq!(read(folder, 0, end + 50), (1, false));
        assert_eq!(
            read(folder, 0, append(folder, end + 50, OBJECT)),
            (2, false)
        );
    }

    #[test]
    fn the_chain_runs_from_file_to_file() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        let first = append(folder, 0, OBJECT);
        let long = format!(r#"{{"text":"{}"}}"#, "a".repeat(STRETCH as usize));
        let second = append(folder, first, &long);
        let end = append(folder, second, OBJECT);
        assert_eq!(read(folder, 0, end), (3, false));
        assert_eq!(read(folder, second, end), (1, false));

        let file = fs::File::options()
            .write(true)
            .open(entries_file(folder, 0));
        file.unwrap().set_len(first).unwrap();
        assert_eq!(read(folder, 0, end), (2, true));
    }
}
