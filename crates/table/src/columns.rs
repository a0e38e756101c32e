//! Which column holds what. A heading decides it by name. A file with none has the address, the amount and the reference,
//! in that order. Another column is ignored only if it is understood, or harmless, or the user says so.

pub use super::row::Kind;
use super::{
    ignored::{Ignored, is_like_a_reference, is_waived},
    numbers::Money,
    records::{Beginning, cell, cells},
    role::Role,
    row::Cells,
    units::Words,
    words::{is_like_an_address, mentions_an_address, plain},
};
use anyhow::{Result, bail, ensure};
use csv::ByteRecord;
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

/// The index of each column that is read.
pub struct Columns {
    address: usize,
    pub amount: usize,
    pub reference: Option<usize>,
    /// Every cell from this one on must be empty.
    width: usize,
    /// How many cells the heading has, with its empty ones.
    pub heading_cells: usize,
    kind: Kind,
    /// The others.
    pub ignored: Vec<Ignored>,
}

/// Whether a table could begin with `record`.
pub fn begins_table(record: &ByteRecord) -> Option<Beginning> {
    let names_addresses = |cell: Cow<'_, str>| {
        let name = plain(&cell);
        ADDRESS.contains(&&*name) || HOLDER.contains(&&*name)
    };
    if is_a_label_and_its_value(record) {
        return None;
    }
    if cells(record).any(|cell| is_like_an_address(&cell)) {
        return Some(Beginning::Row);
    }
    cells(record)
        .any(names_addresses)
        .then_some(Beginning::Heading)
}

/// Whether `name` could head a column that is known to hold addresses.
pub fn may_name_addresses(name: &str) -> bool {
    let name = plain(name);
    name.ends_with("address") || HOLDER.contains(&&*name)
}

/// Whether `record` is like `Account:,Operations`, as in a title.
fn is_a_label_and_its_value(record: &ByteRecord) -> bool {
    let filled = Vec::from_iter(cells(record).filter(|cell| !cell.is_empty()));
    matches!(&filled[..], [label, value] if label.ends_with(':')
        && !mentions_an_address(label)
        && !value.ends_with(':'))
}

impl Columns {
    pub fn unnamed(kind: Kind) -> Self {
        let reference = (kind == Kind::Payments).then_some(2);
        Self {
            address: 0,
            amount: 1,
            reference,
            heading_cells: 0,
            width: 2 + usize::from(reference.is_some()),
            kind,
            ignored: Vec::new(),
        }
    }

    /// `waived` are the headings that the user has said to ignore.
    pub fn named(
        names: &[String],
        kind: Kind,
        money: Money<'_>,
        waived: &[String],
    ) -> Result<Self> {
        let heading_cells = names.len();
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
        let used = [Some(address), Some(amount), reference];
        let ignored = names
            .iter()
            .enumerate()
            .filter(|(index, _)| !used.contains(&Some(*index)));
        // Such a heading is a note on the amounts, though it has no cells below it.
        for (_, name) in ignored
            .clone()
            .filter(|(_, name)| !plain(name).starts_with("amount"))
        {
            if let Some(unit) = Words::new(name, money.asset).unit_in_note() {
                bail!(
                    "the heading says that amounts are in {unit}, which is not the name of this network's money; \
                     convert them, or delete that column"
                );
            }
        }
        Ok(Self {
            address,
            amount,
            reference,
            heading_cells,
            width: names.len(),
            kind,
            ignored: ignored
                .map(|(index, name)| {
                    Ok(Ignored::new(
                        index,
                        name,
                        money,
                        is_waived(name, names, waived)?,
                    ))
                })
                .collect::<Result<_>>()?,
        })
    }

    /// Fails if only the user can say whether some column changes what is paid.
    pub fn check_understood(&self) -> Result<()> {
        let unknown = self.ignored.iter().filter(|it| it.role == Role::Unknown);
        let names = Vec::from_iter(unknown.map(|it| format!("{:.80}", format!("{:?}", it.name))));
        ensure!(
            names.is_empty(),
            "these columns are not understood: {:.2000}. If one gives a unit, or says whether a row counts, apply it and delete \
             it. Name each of the others with --ignore-column",
            names.join(", ")
        );
        Ok(())
    }

    /// The cells that are read, once the others are known to be harmless.
    pub fn pick<'a>(
        &self,
        record: &'a ByteRecord,
        money: Money<'_>,
        has_commas: bool,
    ) -> Result<Cells<'a>> {
        let is_filled = |index: &usize| !cell(record, *index).is_empty();
        // Before the address, one may number the rows.
        let unnamed = self
            .ignored
            .iter()
            .filter(|it| it.name.is_empty() && it.index > self.address);
        let mut unnamed = unnamed.map(|it| it.index).chain(self.width..record.len());
        if let Some(index) = unnamed.find(is_filled) {
            let column = match index + 1 {
                3 => "a third column".into(),
                column => format!("a column {column}"),
            };
            bail!(
                "there is {column}, which has no heading; name it, or write amounts without commas"
            );
        }

        let row = Cells {
            address: cell(record, self.address),
            amount: cell(record, self.amount),
            reference: (self.reference.map(|index| cell(record, index))).unwrap_or_default(),
        };
        let is_judged = |it: &&Ignored| is_filled(&it.index) || it.role.needs_a_cell(self.kind);
        for column in self.ignored.iter().filter(is_judged) {
            let text = cell(record, column.index);
            // Without its reference, a deposit would reach the exchange and not the customer.
            ensure!(
                self.kind == Kind::Balances
                    || self.reference.is_some()
                    || !is_like_a_reference(&text),
                "column {} seems to hold references; name it reference, or delete it",
                column.index + 1
            );
            ensure!(
                !self.may_hold_the_amount(column, record, money, has_commas),
                "{:.40} under {:.40} could be the amount, or its second part, if a cell holds the separator outside \
                 quotes. If so, quote that cell. If not, delete this column, or put it before the address",
                format!("{text:?}"),
                format!("{:?}", column.name)
            );
            column.check(&text, &row, self.kind, money)?;
        }
        Ok(row)
    }

    /// A separator in a cell, outside quotes, pushes the rest of its row to the right. Could that have put the amount,
    /// or its end, in `column`? People leave out a row's last cells, so a row of the right width proves little.
    fn may_hold_the_amount(
        &self,
        column: &Ignored,
        record: &ByteRecord,
        money: Money<'_>,
        has_commas: bool,
    ) -> bool {
        // An address that is pushed along is missed.
        if column.index < self.amount || self.amount < self.address {
            return false;
        }
        let is_too_wide = record.len() > self.heading_cells;
        if column.holds_numbers && record.len() == self.heading_cells {
            return false;
        }
        let text = cell(record, column.index);
        let is_next = column.index == self.amount + 1;
        let may_be_pushed = is_too_wide || (is_next && self.address + 1 < self.amount);
        let may_be_split =
            has_commas && text.starts_with(|letter: char| letter.is_ascii_digit()) && {
                let parts = (self.amount..=column.index).map(|index| cell(record, index));
                money.could_be(&Vec::from_iter(parts).join(","))
            };
        may_be_split || (may_be_pushed && money.could_be(&text))
    }
}
