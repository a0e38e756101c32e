//! Columns that are not read. Each cell there must leave no doubt about who is paid, in what, and for what.

use crate::{
    numbers::Money,
    role::Role,
    row::{Cells, Kind},
    words::{is_a_whole_address, joined, mentions_an_address, plain},
};
use anyhow::{Result, ensure};
use lantern_protocol::Reference;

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
    pub role: Role,
    holds_payers: bool,
}

impl Ignored {
    pub fn new(index: usize, name: &str, money: Money<'_>, is_waived: bool) -> Self {
        let (lower, heading) = (name.to_lowercase(), plain(name));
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
            role: match is_waived {
                true => Role::Waived,
                false => Role::of(name, money.asset),
            },
            holds_payers: PAYER.iter().any(|start| heading.starts_with(start)),
        }
    }

    /// Checks `text`, from `row`.
    pub fn check(&self, text: &str, row: &Cells<'_>, kind: Kind, money: Money<'_>) -> Result<()> {
        let column = self.index + 1;
        (self.role).check(text, column, &row.amount, kind, money)?;
        ensure!(
            !text.contains('\n') || !mentions_an_address(text),
            "a quotation mark in column {column}, on this line or above, is not closed, and hides the rows after it"
        );
        let word = bare(text);
        ensure!(
            self.holds_payers
                || !is_a_whole_address(word)
                || word.eq_ignore_ascii_case(&row.address),
            "column {column} holds another address, so either could be meant; delete one, or name the payer's `from`"
        );
        Ok(())
    }
}

/// Whether the user has `waived` the heading `name`, which is one of `names`. One option never stands for two columns.
pub fn is_waived(name: &str, names: &[String], waived: &[String]) -> Result<bool> {
    let heading = joined(name);
    let count = |all: &[String]| all.iter().filter(|it| joined(it) == heading).count();
    let options = count(waived);
    ensure!(
        options == 0 || options >= count(names),
        "several columns are named {:.80}; rename one, or give --ignore-column once for each",
        format!("{name:?}")
    );
    Ok(options > 0)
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
