//! The lines above the heading. They are not read, so they must hold no row, and name no other money than the network's.

use crate::{
    columns::{is_a_whole_address, words},
    ignored::is_a_currency,
    numbers::Money,
};
use anyhow::{Result, bail, ensure};

/// Names and signs of money, with the codes that each may stand for. Parts and multiples stand for none.
const NAMES: &[(&str, &str)] = &[
    ("$ dollar", "USD AUD CAD HKD MXN NZD SGD TWD"),
    ("€ euro", "EUR"),
    ("£ pound sterling", "GBP"),
    ("₹ rupee", "INR"),
    ("¥ ￥", "JPY CNY"),
    ("円 yen", "JPY"),
    ("yuan renminbi rmb", "CNY"),
    ("₩", "KRW"),
    ("franc", "CHF"),
    ("peso", "MXN"),
    ("krona kronor krone kroner", "DKK NOK SEK"),
    (
        "¢ cent centavo centime pence penny pennies paise satoshi thousand million lakh crore",
        "",
    ),
];
/// Whose dollars they are.
const DOLLARS: &[(&str, &str)] = &[
    ("us", "USD"),
    ("australian", "AUD"),
    ("canadian", "CAD"),
    ("kong", "HKD"),
    ("zealand", "NZD"),
    ("singapore", "SGD"),
];
/// Unicode's block of currency signs.
const SIGNS: std::ops::RangeInclusive<char> = '\u{20a0}'..='\u{20cf}';
/// What follows one of these and `in` is a unit, whether or not it is known here.
const SUMS: &[&str] = &["amount", "balance", "figure", "price", "sum", "value"];
/// An address that follows one of these is the payer's own.
const PAYER: &[&str] = &["from", "sender", "payer", "source", "account", "wallet"];

/// Checks one line.
pub fn check(text: &str, money: Money<'_>) -> Result<()> {
    let written = Vec::from_iter(words(text).filter(|word| !word.is_empty()));
    let lower = Vec::from_iter(written.iter().map(|word| word.to_lowercase()));
    let lower = Vec::from_iter(lower.iter().map(String::as_str));
    let asset = money.asset.to_uppercase();

    let is_foreign_sign = |sign: &&str| {
        stands_for(NAMES, sign, &asset)
            .map_or(sign.contains(|it| SIGNS.contains(&it)), |is_ours| !is_ours)
    };
    let word = (0..lower.len()).find(|&at| is_foreign(&lower[..at], lower[at], &asset));
    let mut signs = text.matches(|_| true).filter(|sign| *sign != asset);
    if let Some(unit) = word.map(|at| written[at]).or(signs.find(is_foreign_sign)) {
        bail!(
            "the title names {unit}, which is not the name of this network's money; convert the amounts, or delete this line"
        );
    }

    let mut before_payer = lower.iter().take_while(|word| !PAYER.contains(word));
    let has_number = (lower.iter()).any(|word| word.starts_with(|it: char| it.is_ascii_digit()));
    ensure!(
        !(has_number && before_payer.any(|word| is_a_whole_address(word))),
        "this may be a row, and it is above the heading; move it below, with no quotation marks round it, or delete it"
    );
    Ok(())
}

/// Whether `word`, after those `before` it, is another unit than `asset`.
fn is_foreign(before: &[&str], word: &str, asset: &str) -> bool {
    if is_form_of(word, &asset.to_lowercase()) {
        return false;
    }
    let is_announced = match before {
        [.., "currency"] => true,
        [.., sum, "are" | "is" | "shown", "in"] | [.., sum, "in"] => {
            SUMS.iter().any(|it| is_form_of(sum, it))
        }
        _ => false,
    };
    let country = match before {
        [.., country] if is_form_of(word, "dollar") => Some(*country),
        _ => is_announced.then_some(word),
    };
    let is_ours = country.and_then(|it| stands_for(DOLLARS, it, asset));
    match is_ours.or(stands_for(NAMES, word, asset)) {
        Some(is_ours) => !is_ours,
        None => is_announced || is_a_currency(&word.to_uppercase()),
    }
}

/// Whether `word` may mean `asset`, if `table` has it. A token such as USDC counts as its currency.
fn stands_for(table: &[(&str, &str)], word: &str, asset: &str) -> Option<bool> {
    let (_, codes) =
        (table.iter()).find(|(names, _)| names.split(' ').any(|it| is_form_of(word, it)))?;
    Some(codes.split_whitespace().any(|it| asset.starts_with(it)))
}

fn is_form_of(word: &str, singular: &str) -> bool {
    matches!(word.strip_prefix(singular), Some("" | "s"))
}
