//! What a row is for, and what is read of it.

use std::borrow::Cow;

/// What a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Whom to pay.
    Payments,
    /// The accounts of a genesis.
    Balances,
}

/// What one row has in the columns that are read.
pub struct Cells<'a> {
    pub address: Cow<'a, str>,
    pub amount: Cow<'a, str>,
    pub reference: Cow<'a, str>,
}
