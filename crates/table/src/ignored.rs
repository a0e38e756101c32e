//! Columns that are not read. Each cell there must leave no doubt about who is paid, in what, and for what.

use crate::{
    columns::{is_a_whole_address, mentions_an_address, plain},
    numbers::Money,
};
use anyhow::{Result, ensure};
use lantern_protocol::Reference;

const UNIT: &[&str] = &[
    "asset",
    "unit",
    "units",
    "cur",
    "curr",
    "coin",
    "denomination",
    "währung",
    "devise",
    "moneda",
    "moeda",
    "valuta",
];
/// These give a currency away under any heading. None is also a word or a name.
const CURRENCIES: &str = "AED AUD BRL BTC CHF CNY CZK DKK EUR GBP HKD HUF IDR ILS INR JPY KRW MXN NGN NOK NZD PLN SEK SGD THB TWD USD ZAR CAD";
/// How the headings of the payer's own address begin.
const PAYER: &[&str] = &["from", "sender", "payer", "source"];
/// The last words of headings under which a number is expected.
const NUMBER: &[&str] = &[
    "id",
    "no",
    "nr",
    "num",
    "number",
    "code",
    "count",
    "qty",
    "quantity",
    "dept",
    "department",
    "year",
    "month",
    "week",
    "day",
    "days",
    "hours",
    "rate",
    "cents",
    "fee",
    "tax",
    "total",
    "balance",
    "invoice",
    "order",
    "row",
    "line",
    "phone",
    "zip",
    "postcode",
];

/// A column that is not read.
pub struct Ignored {
    pub index: usize,
    pub name: String,
    /// Whether its heading says that it holds numbers.
    pub holds_numbers: bool,
    holds_units: bool,
    holds_payers: bool,
}

impl Ignored {
    pub fn new(index: usize, name: &str) -> Self {
        let (lower, plain) = (name.to_lowercase(), plain(name));
        let mut words = lower.rsplit(|letter: char| !letter.is_alphanumeric());
        let last_word = words.find(|word| !word.is_empty()).unwrap_or_default();
        Self {
            index,
            name: name.into(),
            holds_numbers: NUMBER.contains(&last_word)
                || name.ends_with('#')
                || ["Id", "ID"].iter().any(|end| {
                    name.strip_suffix(end)
                        .is_some_and(|start| start.ends_with(char::is_lowercase))
                }),
            holds_units: UNIT.contains(&plain.trim_end_matches("code"))
                || ["currency", "ccy"].iter().any(|word| plain.contains(word)),
            holds_payers: PAYER.iter().any(|start| plain.starts_with(start)),
        }
    }

    /// Checks `text`, from a row that pays `address`.
    pub fn check(&self, text: &str, address: &str, money: Money<'_>) -> Result<()> {
        let column = self.index + 1;
        ensure!(
            !(self.holds_units || is_a_currency(text)) || text.eq_ignore_ascii_case(money.asset),
            "this row is in {text:.20}, which is not the name of this network's money; convert it, or delete column {column}"
        );
        ensure!(
            !text.contains('\n') || !mentions_an_address(text),
            "a quotation mark in column {column}, on this line or above, is not closed, and hides the rows after it"
        );
        let word = bare(text);
        ensure!(
            self.holds_payers || !is_a_whole_address(word) || word.eq_ignore_ascii_case(address),
            "column {column} holds another address, so either could be meant; delete one, or name the payer's `from`"
        );
        Ok(())
    }
}

pub fn is_a_currency(text: &str) -> bool {
    text.len() == 3 && CURRENCIES.split(' ').any(|code| code == text)
}

/// Whether `text` is a reference, perhaps wrapped so that a spreadsheet leaves it alone.
pub fn is_like_a_reference(text: &str) -> bool {
    let word = bare(text);
    let digits = word.strip_prefix("0x").or(word.strip_prefix("0X"));
    let digits = digits.unwrap_or(word).to_ascii_lowercase();
    digits.parse::<Reference>().is_ok()
}

fn bare(text: &str) -> &str {
    text.trim_matches(|letter: char| !letter.is_alphanumeric())
}
