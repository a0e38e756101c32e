//! Amounts as spreadsheets write them: with a decimal point or comma, and perhaps in groups of three digits.

use anyhow::{Context as _, Result, ensure};
use lantern_client::{format_amount, parse_amount};
use lantern_protocol::Genesis;

const MARKS: [char; 2] = ['.', ','];

/// What else is written between groups of digits.
const GAPS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// How a network writes its money.
#[derive(Clone, Copy, Debug)]
pub struct Money<'a> {
    /// The digits after the point.
    pub decimals: u8,
    /// Its name, or nothing.
    pub asset: &'a str,
}

impl<'a> Money<'a> {
    /// As `genesis` says.
    pub fn of(genesis: &'a Genesis) -> Self {
        Self {
            decimals: genesis.decimals,
            asset: &genesis.asset,
        }
    }

    pub(crate) fn example(self) -> String {
        format_amount(125 * 10u128.pow(self.decimals.into()) / 10, self.decimals)
    }

    /// The smallest units in `text`, from a file that `has_commas` between its cells or has not.
    pub fn parse(self, text: &str, has_commas: bool) -> Result<u64> {
        ensure!(!text.is_empty(), "the amount is missing");
        ensure!(
            !text.contains(char::REPLACEMENT_CHARACTER),
            "the amount is not in UTF-8; save the file as UTF-8"
        );
        let number = self.without_asset(text);
        let shown = || format!("{:.40}", format!("{text:?}"));

        ensure!(
            !matches!(number.as_bytes(), [b'0', b'0'..=b'9', ..]),
            "{} is padded with zeros, as in bank files that leave the point out; write it like {}",
            shown(),
            self.example()
        );
        // Where the network has three decimals, 1.500 is how it writes amounts itself.
        let is_ours = has_commas && self.decimals >= 3 && !number.contains(',');
        if let Some((before, after)) = thousands_or_decimals(number) {
            ensure!(
                is_ours,
                "{} could be thousands or decimals; write {before}{after}, or {before}.{after}0",
                shown()
            );
        }
        let plain = ungrouped(number);
        parse_amount(plain.as_deref().unwrap_or(number), self.decimals).with_context(shown)
    }

    /// Whether somebody could have meant `text` as an amount, in any currency.
    pub(crate) fn could_be(self, text: &str) -> bool {
        let number = text.trim_matches(|letter: char| !letter.is_ascii_digit());
        // `12,50 €` is an amount. `12,3 months of rent` is more likely one with its note.
        let unit = String::from_iter(text.chars().filter(|it| it.is_alphabetic())).to_lowercase();
        let is_money = unit.chars().count() <= 4
            || unit.eq_ignore_ascii_case(self.asset)
            || ["euro", "dollar", "pound", "franc", "peso"].contains(&unit.trim_end_matches('s'))
            || number.contains('.')
            || (thousands_or_decimals(number).is_some() && text.split_whitespace().count() == 2);
        is_money && (thousands_or_decimals(number).is_some() || self.parse(number, true).is_ok())
    }

    fn without_asset(self, text: &str) -> &str {
        let is_asset = |word: &str| word.eq_ignore_ascii_case(self.asset);
        let gap = char::is_whitespace;
        match (text.split_once(gap), text.rsplit_once(gap)) {
            (Some((word, number)), _) if is_asset(word) => number,
            (_, Some((number, word))) if is_asset(word) => number,
            _ => text,
        }
    }
}

/// `number` with no groups and a decimal point, if it has groups or a decimal comma in their proper places.
fn ungrouped(number: &str) -> Option<String> {
    // The last mark is the decimal one, unless it has come before.
    let (whole, fraction) = match number.rfind(MARKS) {
        Some(at) if !number[..at].contains(&number[at..=at]) => (&number[..at], &number[at + 1..]),
        _ => (number, "0"),
    };
    let Some(gap) = whole
        .chars()
        .find(|letter| MARKS.contains(letter) || GAPS.contains(letter))
    else {
        return number.contains(',').then(|| format!("{whole}.{fraction}"));
    };
    let mut groups = whole.split(gap);
    let is_proper = groups.next().is_some_and(is_first_group) && groups.all(is_group);
    is_proper.then(|| format!("{}.{fraction}", whole.replace(gap, "")))
}

/// The two sides of a number like `1,000`.
fn thousands_or_decimals(number: &str) -> Option<(&str, &str)> {
    (number.split_once(MARKS)).filter(|(before, after)| is_first_group(before) && is_group(after))
}

fn is_group(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_first_group(text: &str) -> bool {
    (1..=3).contains(&text.len())
        && !text.starts_with('0')
        && text.bytes().all(|byte| byte.is_ascii_digit())
}
