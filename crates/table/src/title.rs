//! The lines above the heading. They are not read, so they must hold no row, and name no other money than the network's.

use crate::{
    numbers::Money,
    units::{Words, is_among},
    words::{is_a_whole_address, words},
};
use anyhow::{Result, bail, ensure};

/// An address that follows one of these is the payer's own.
const PAYER: &str = "from sender payer source account wallet";

/// Checks one line.
pub fn check(text: &str, money: Money<'_>) -> Result<()> {
    if let Some(unit) = Words::new(text, money.asset).unit_in_title() {
        bail!(
            "the title names {unit}, which is not the name of this network's money; convert the amounts, or delete this line"
        );
    }

    let mut before_payer = words(text).take_while(|word| !is_among(&word.to_lowercase(), PAYER));
    let has_number = words(text).any(|word| word.starts_with(|it: char| it.is_ascii_digit()));
    ensure!(
        !(has_number && before_payer.any(is_a_whole_address)),
        "this may be a row, and it is above the heading; move it below, with no quotation marks round it, or delete it"
    );
    Ok(())
}
