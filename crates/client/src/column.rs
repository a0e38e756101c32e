//! Reading the canonical bytes that the wallet and the keyring keep in SQLite.

use borsh::BorshDeserialize;
use lantern_protocol::decode;
use rusqlite::{Result, Row, types::Type};

/// A column that holds canonical bytes.
pub fn column<T: BorshDeserialize>(row: &Row<'_>, index: usize) -> Result<T> {
    decode(row.get_ref(index)?.as_blob()?)
        .map_err(|error| rusqlite::Error::FromSqlConversionFailure(index, Type::Blob, error.into()))
}
