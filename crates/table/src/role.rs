//! What a column that is not read says about its row's amount: its unit, its scale, its direction, or whether it is owed.
//!
//! Under a heading that is understood, a cell must be one that is known to change nothing. Free text is searched for what would.

use crate::{
    harmless::is_harmless,
    numbers::Money,
    row::Kind,
    units::{Words, is_among},
    words::{joined, plain},
};
use anyhow::{Result, bail, ensure};

const UNIT: &str = "asset unit cur curr coin token denom denomination uom unitofmeasure währung einheit devise unité \
     moneda moeda unidad valuta";
const SCALE: &str =
    "scale multiplier factor divisor exponent decimal decimalplace precision implieddecimal";
const DIRECTION: &str = "debit/credit credit/debit debitcredit creditdebit dr/cr cr/dr drcr crdr d/c c/d dc sign direction soll/haben";
/// With one of these, a heading is about the row's own amount, as `amount_unit` is and `business unit` is not.
const AMOUNT: &str = "amount amt value sum money payment payout pay transfer balance";
/// A row with one of these states is not to be paid, or has been.
const NOT_OWED: &str = "cancelled canceled cancel void voided rejected declined reversed revoked duplicate skip skipped \
     hold onhold held blocked exclude excluded donotpay dontpay paid alreadypaid ispaid debit";
const STATE: &str = "status state";
/// A row is owed in these states.
const DUE: &str = "approved authorised authorized active due payable ready readytopay topay tobepaid unpaid notpaid notyetpaid";
/// A row needs a yes under these.
const OWED: &str = "approved authorised authorized include pay payable";
/// These make a heading such as `paid` into one for a date.
const WHEN: &str = "at on date time timestamp";
/// A heading that ends so holds names, unless it is about a unit. `Pound` and `WEI` are then people.
const NAME: &str =
    "name surname firstname lastname employee customer beneficiary payee recipient holder";
/// Under these, `debit` is no direction.
const INSTRUMENT: &str = "card cardtype accounttype paymentmethod";
const YES: &str = "yes y true t 1 x ✓ ✔ approved authorised authorized";
const NO: &str = "no n false f 0 0.00 unpaid";

/// What a column's heading makes of its cells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Unit,
    Scale,
    Direction,
    /// It gives the amount again, in cents.
    Cents,
    /// It asks whether the amount is in other money, as `is_cents` does.
    Flag,
    /// A yes or a date means that the row is not to be paid.
    Veto,
    /// Anything but a yes means that.
    Consent,
    State,
    /// It names a person or a kind of card.
    Name,
    /// It has no word for a heading, so it may only number the rows.
    Numbering,
    /// It is [harmless](crate::harmless), unless a cell says otherwise.
    Text,
    /// Nobody but the user can say what it means.
    Unknown,
    /// The user has said that it means nothing.
    Waived,
}

impl Role {
    pub fn of(heading: &str, asset: &str) -> Self {
        let name = plain(heading);
        let stem = name.trim_end_matches("code").trim_end_matches("name");
        let about = |list| {
            let rests = (AMOUNT.split(' '))
                .flat_map(|it| [stem.strip_prefix(it), stem.strip_suffix(&format!("of{it}"))]);
            is_among(stem, list) || rests.flatten().any(|rest| is_among(rest, list))
        };
        let mut undated =
            (WHEN.split(' ')).flat_map(|it| [name.strip_suffix(it), name.strip_prefix(it)]);
        let asks_of_a_unit = (name.strip_prefix("isin").or(name.strip_prefix("is")))
            .is_some_and(|unit| Words::new(unit, asset).has_unit());
        if about(UNIT)
            || about("in") && stem != "in"
            || name.contains("currency")
            || name.contains("ccy")
        {
            Self::Unit
        } else if about(SCALE) && stem != "payscale" {
            Self::Scale
        } else if about(DIRECTION) {
            Self::Direction
        } else if is_among(&name, NOT_OWED)
            || undated.any(|it| it.is_some_and(|it| is_among(it, NOT_OWED)))
        {
            Self::Veto
        } else if is_among(&name, OWED) {
            Self::Consent
        } else if about(STATE) {
            Self::State
        } else if asks_of_a_unit {
            Self::Flag
        } else if name == "amountcents" || name == "amountincents" {
            Self::Cents
        } else if name.is_empty() {
            Self::Numbering
        } else if !is_harmless(&name) || heading.contains('?') {
            Self::Unknown
        } else if NAME.split(' ').any(|it| name.ends_with(it)) || is_among(&name, INSTRUMENT) {
            Self::Name
        } else {
            Self::Text
        }
    }

    /// Whether an empty cell is a fault too.
    pub fn needs_a_cell(self, kind: Kind) -> bool {
        kind == Kind::Payments && matches!(self, Self::Consent | Self::State)
    }

    /// Checks the cell `text` of `column`, in a row whose amount is written `amount`.
    pub fn check(
        self,
        text: &str,
        column: usize,
        amount: &str,
        kind: Kind,
        money: Money<'_>,
    ) -> Result<()> {
        let asset = money.asset;
        let word = plain(text.trim_matches(|it: char| !it.is_alphanumeric()));
        let lower = text.to_lowercase();
        let unit = match self {
            Self::Waived => return Ok(()),
            Self::Unit => (!text.eq_ignore_ascii_case(asset)).then_some(text),
            Self::Name => Words::new(text, asset).unit_in_note(),
            _ => Words::new(text, asset).unit_in_cell(amount),
        };
        if let Some(unit) = unit {
            bail!(
                "this row is in {unit:.20}, which is not the name of this network's money; convert it, or delete column {column}"
            );
        }
        let changes_the_amount = match self {
            Self::Scale => text != "1",
            Self::Direction => !is_among(&lower, "c cr credit + h haben"),
            Self::Cents => !is_in_cents(text, amount, money),
            Self::Flag => !is_among(&lower, NO),
            _ => false,
        };
        ensure!(
            !changes_the_amount,
            "{text:.20} in column {column} may change what the amount means; give whole units that are owed, and delete that column"
        );
        let is_not_owed = match self {
            Self::Veto => !is_among(&lower, NO),
            Self::Consent => !is_among(&lower, YES),
            Self::State => !is_among(&joined(text), DUE),
            Self::Name => word != "debit" && word != "skip" && is_among(&word, NOT_OWED),
            _ => is_among(&word, NOT_OWED),
        };
        ensure!(
            kind == Kind::Balances || !is_not_owed,
            "{:.30} in column {column} does not say that this row is to be paid; delete the row. If that column has no bearing \
             on it, name it with --ignore-column",
            format!("{text:?}")
        );
        Ok(())
    }
}

/// Whether `cents` is a hundred times `amount`. An amount that cannot be read is refused for that.
fn is_in_cents(cents: &str, amount: &str, money: Money<'_>) -> bool {
    let whole = 10u128.pow(money.decimals.into());
    let cents = cents.parse::<u64>().map(|it| u128::from(it) * whole);
    (money.parse(amount, true).ok()).is_none_or(|units| cents == Ok(u128::from(units) * 100))
}
