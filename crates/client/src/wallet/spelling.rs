//! The ways in which a person may type one id: in another case, with stray white space, or with accents composed otherwise.

use std::collections::BTreeSet;
use unicode_normalization::UnicodeNormalization as _;

/// More spellings than this would take over a second to try.
const MOST: usize = 1 << 21;

/// Whether `c` leaves no mark.
pub fn is_blank(c: char) -> bool {
    c.is_whitespace()
        || c.is_control()
        || matches!(c, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
}

/// What all spellings of `id` share.
pub fn folded(id: &str) -> String {
    let marks = id.nfkd().filter(|c| !is_blank(*c));
    (marks
        .flat_map(char::to_lowercase)
        .flat_map(char::to_uppercase))
    .collect()
}

/// What a search of an id's spellings found.
pub enum Search {
    Found(String),
    Absent,
    /// There are too many to try, and it is none of the likeliest.
    TooMany,
}

/// Looks for another spelling of `id` that `is_used`. A stamp is a hash, so it can only be found by trying each: every mix
/// of cases, with each of the [`spacings`].
pub fn search(id: &str, is_used: impl Fn(&str) -> bool) -> Search {
    let spacings = spacings(id);
    let is_other = |spelling: &str| spelling != id && is_used(spelling);
    let likeliest = spacings
        .iter()
        .flat_map(|it| [it.clone(), it.to_lowercase(), it.to_uppercase()]);
    if let Some(found) = likeliest.into_iter().find(|it| is_other(it)) {
        return Search::Found(found);
    }
    let letters = |text: &str| text.chars().filter(|c| flipped(*c) != *c).count();
    if letters(id) > (MOST / spacings.len()).max(1).ilog2() as usize {
        return Search::TooMany;
    }

    let mut spelling = String::new();
    for spacing in &spacings {
        for mut mix in 0..1usize << letters(spacing) {
            spelling.clear();
            for c in spacing.chars() {
                let other = flipped(c);
                spelling.push(if mix & 1 == 1 { other } else { c });
                mix >>= usize::from(other != c);
            }
            if is_other(&spelling) {
                return Search::Found(spelling);
            }
        }
    }
    Search::Absent
}

/// `id` with no stray white space, with one space more or less, and with a line's end, in both forms of its accents.
fn spacings(id: &str) -> BTreeSet<String> {
    let words = Vec::from_iter(id.split(is_blank).filter(|word| !word.is_empty()));
    let clean = words.join(" ");
    let mut all = vec![id.to_owned(), words.concat()];
    all.extend(["", " ", "\t", "\r", "\n", "\r\n"].map(|end| format!("{clean}{end}")));
    for (at, _) in clean.char_indices() {
        let (before, after) = clean.split_at(at);
        all.extend([
            format!("{before} {after}"),
            format!("{before}{}", after.trim_start()),
        ]);
    }
    let forms = |it: &String| [it.nfc().collect(), it.nfd().collect()];
    all.iter().flat_map(forms).collect()
}

/// `c` in the other case, if it has one.
fn flipped(c: char) -> char {
    let mut cases = c.to_lowercase().chain(c.to_uppercase());
    cases.find(|other| *other != c).unwrap_or(c)
}
