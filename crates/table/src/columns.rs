//! Which column holds what. A heading decides it by name. A file with none has the address, the amount and the reference,
//! in that order. Other columns are ignored, unless that could change what is paid.

use super::{
    numbers::Money,
    records::{Beginning, cell, cells},
};
use anyhow::{Result, bail, ensure};
use csv::ByteRecord;
use lantern_protocol::Reference;
use std::borrow::Cow;

const ADDRESS: &[&str] = &[
    "address",
    "walletaddress",
    "accountaddress",
    "recipientaddress",
    "payeeaddress",
    "toaddress",
];
/// These may hold people's names, so they count only if no column has a name from [`ADDRESS`].
const HOLDER: &[&str] = &["recipient", "wallet", "account", "payee", "to"];
const REFERENCE: &[&str] = &["reference", "ref"];
const UNIT: &[&str] = &["currency", "asset", "unit", "units"];

/// What a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Whom to pay.
    Payments,
    /// The accounts of a genesis.
    Balances,
}

/// The index of each column that is read.
pub struct Columns {
    address: usize,
    amount: usize,
    reference: Option<usize>,
    unit: Option<usize>,
    /// Every cell from this one on must be empty.
    width: usize,
    kind: Kind,
    /// The names of the others.
    pub ignored: Vec<String>,
}

/// What one row has in those columns.
pub struct Cells<'a> {
    pub address: Cow<'a, str>,
    pub amount: Cow<'a, str>,
    pub reference: Cow<'a, str>,
}

/// Whether a table could begin with `record`.
pub fn begins_table(record: &ByteRecord) -> Option<Beginning> {
    let names_addresses = |cell: Cow<'_, str>| {
        let name = plain(&cell);
        ADDRESS.contains(&&*name) || HOLDER.contains(&&*name)
    };
    if cells(record).any(|cell| is_like_an_address(&cell)) {
        return Some(Beginning::Row);
    }
    cells(record)
        .any(names_addresses)
        .then_some(Beginning::Heading)
}

/// Whether `text` is meant as an address, mistyped or not.
pub fn is_like_an_address(text: &str) -> bool {
    let is_one_word = text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    is_one_word
        && text
            .get(..3)
            .is_some_and(|start| start.eq_ignore_ascii_case("lp1"))
}

/// A name without its case, spaces and punctuation. Signs such as `%` and `¢` stay, since they change its meaning.
fn plain(name: &str) -> String {
    let is_filler = |letter: &char| letter.is_whitespace() || "_-.:*#()[]\"'".contains(*letter);
    name.to_lowercase()
        .chars()
        .filter(|letter| !is_filler(letter))
        .collect()
}

impl Columns {
    pub fn unnamed(kind: Kind) -> Self {
        let reference = (kind == Kind::Payments).then_some(2);
        Self {
            address: 0,
            amount: 1,
            reference,
            unit: None,
            width: 2 + usize::from(reference.is_some()),
            kind,
            ignored: Vec::new(),
        }
    }

    pub fn named(names: &[String], kind: Kind, money: Money<'_>) -> Result<Self> {
        let names = &names[..names
            .iter()
            .rposition(|name| !name.is_empty())
            .map_or(0, |last| last + 1)];
        let asset = money.asset.to_lowercase();
        let find = |what: &str, wanted: &[&str]| {
            let is_wanted = |name: String| {
                wanted
                    .iter()
                    .any(|one| name == *one || name == format!("{one}{asset}"))
            };
            let mut found = (0..names.len()).filter(|&index| is_wanted(plain(&names[index])));
            match (found.next(), found.next()) {
                (Some(one), Some(other)) => bail!(
                    "both {:?} and {:?} could hold the {what}; rename or delete one",
                    names[one],
                    names[other]
                ),
                (found, _) => Ok(found),
            }
        };

        let address = match find("address", ADDRESS)? {
            None => find("address", HOLDER)?,
            found => found,
        };
        let amount = match kind {
            Kind::Payments => find("amount", &["amount"])?,
            Kind::Balances => find("amount", &["amount", "balance", "openingbalance"])?,
        };
        let (Some(address), Some(amount)) = (address, amount) else {
            bail!(
                "none of the columns {:.200} is named amount. Amounts are in whole units, like {}, and never in cents. \
                 If a column holds those, name it amount",
                format!("{names:?}"),
                money.example()
            );
        };
        if (address, amount, names.len()) == (0, 1, 2) {
            return Ok(Self::unnamed(kind));
        }

        let reference = match kind {
            Kind::Payments => find("reference", REFERENCE)?,
            Kind::Balances => None,
        };
        let unit = find("currency", UNIT)?;
        let used = [Some(address), Some(amount), reference, unit];
        let ignored = names
            .iter()
            .enumerate()
            .filter(|(index, _)| !used.contains(&Some(*index)));
        Ok(Self {
            address,
            amount,
            reference,
            unit,
            width: names.len(),
            kind,
            ignored: ignored.map(|(_, name)| name.clone()).collect(),
        })
    }

    /// The cells that are read, once the others are known to be harmless.
    pub fn pick<'a>(&self, record: &'a ByteRecord, money: Money<'_>) -> Result<Cells<'a>> {
        let used = [Some(self.address), Some(self.amount), self.reference];
        for index in (0..record.len()).filter(|&index| !used.contains(&Some(index))) {
            self.check_unread(index, &cell(record, index), money)?;
        }
        Ok(Cells {
            address: cell(record, self.address),
            amount: cell(record, self.amount),
            reference: self
                .reference
                .map(|index| cell(record, index))
                .unwrap_or_default(),
        })
    }

    fn check_unread(&self, index: usize, text: &str, money: Money<'_>) -> Result<()> {
        if text.is_empty() {
            return Ok(());
        }
        let column = index + 1;
        ensure!(
            index < self.width,
            "there is {}, which has no heading; name it, or write amounts without commas",
            if column == 3 {
                "a third column".into()
            } else {
                format!("a column {column}")
            }
        );
        ensure!(
            self.unit != Some(index) || text.eq_ignore_ascii_case(money.asset),
            "this row is in {text:.20}, which is not the name of this network's money; convert it, or delete that column"
        );
        // Without its reference, a deposit would reach the exchange and not the customer.
        ensure!(
            self.kind == Kind::Balances
                || self.reference.is_some()
                || text.parse::<Reference>().is_err(),
            "column {column} seems to hold references; name it reference, or delete it"
        );
        let mut words = text.split(|letter: char| !letter.is_ascii_alphanumeric());
        ensure!(
            !text.contains(['\n', '\r']) || !words.any(is_like_an_address),
            "a quotation mark in column {column}, on this line or above, is not closed, and hides the rows after it"
        );
        Ok(())
    }
}
