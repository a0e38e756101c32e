//! Records to rows and back, many to a statement, in SQL that SQLite and PostgreSQL both speak.
//!
//! A record's columns are its JSON fields. Statements are built from our own names only; every value
//! is a bound parameter.

use crate::{
    Invoice,
    records::{Event, Payment, Refund, StoredBundle, Totals},
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};
use sqlx::{
    Any, AnyConnection, AssertSqlSafe, Column, Error, Row,
    any::{AnyArguments, AnyRow},
    query::Query,
};

/// SQLite takes quadratic time in a statement's numbered parameters.
const MAX_ROWS: usize = 64;

/// A type that has a table, whose primary key is `id`.
pub trait Record: Serialize + DeserializeOwned + Send + Sync {
    const TABLE: &str;
    /// What the API calls one.
    const NAME: &str;
}

macro_rules! records {
    ($($record:ty: $name:literal in $table:literal),*) => {
        $(impl Record for $record {
            const TABLE: &str = $table;
            const NAME: &str = $name;
        })*
    };
}

records! {
    Invoice: "invoice" in "invoices",
    Payment: "payment" in "payments",
    Refund: "refund" in "refunds",
    Event: "event" in "events",
    StoredBundle: "receipt" in "bundles",
    Totals: "account" in "totals"
}

/// The records that `clause` picks.
pub async fn select<R: Record>(
    db: &mut AnyConnection,
    clause: &str,
    values: &[Value],
) -> Result<Vec<R>, Error> {
    let query = sqlx::query(AssertSqlSafe(format!("SELECT * FROM {} {clause}", R::TABLE)));
    let query = values.iter().fold(query, |query, value| bind(query, "", value));
    query.fetch_all(db).await?.iter().map(from_row).collect()
}

/// The records whose `column` is one of `keys`.
pub async fn find<R: Record>(
    db: &mut AnyConnection,
    column: &str,
    keys: &[impl Serialize + Sync],
) -> Result<Vec<R>, Error> {
    let mut found = Vec::new();
    for keys in chunks(keys) {
        let values: Vec<_> = keys.iter().map(|key| json!(key)).collect();
        let clause = format!("WHERE {column} IN {}", parameters(0, keys.len()));
        found.extend(select(db, &clause, &values).await?);
    }
    Ok(found)
}

/// Writes `records`, whose ids must differ, over any that have the same ids.
pub async fn put<R: Record>(db: &mut AnyConnection, records: &[R]) -> Result<(), Error> {
    for records in chunks(records) {
        let rows: Vec<_> = records.iter().map(to_fields).collect();
        let names: Vec<_> = rows[0].keys().map(String::as_str).collect();
        let tuples: Vec<_> = (0..rows.len()).map(|row| parameters(row * names.len(), names.len())).collect();
        let changing = names.iter().filter(|&&name| name != "id");
        let updates: Vec<_> = changing.map(|name| format!("{name} = excluded.{name}")).collect();
        let (table, names, tuples, updates) =
            (R::TABLE, names.join(","), tuples.join(","), updates.join(","));
        let sql =
            format!("INSERT INTO {table} ({names}) VALUES {tuples} ON CONFLICT (id) DO UPDATE SET {updates}");
        let query = sqlx::query(AssertSqlSafe(sql));
        let query = rows.iter().flatten().fold(query, |query, (name, value)| bind(query, name, value));
        query.execute(&mut *db).await?;
    }
    Ok(())
}

/// Splits `items` into powers of two, so that a few prepared statements serve every batch.
fn chunks<T>(mut items: &[T]) -> Vec<&[T]> {
    let mut chunks = Vec::new();
    while let Some(power) = items.len().min(MAX_ROWS).checked_ilog2() {
        chunks.extend(items.split_off(..1 << power));
    }
    chunks
}

fn parameters(before: usize, count: usize) -> String {
    let numbers: Vec<_> = (1..=count).map(|number| format!("${}", before + number)).collect();
    format!("({})", numbers.join(","))
}

fn bind<'q>(query: Query<'q, Any, AnyArguments>, name: &str, value: &Value) -> Query<'q, Any, AnyArguments> {
    match value {
        Value::Number(number) => query.bind(number.as_i64().unwrap_or(i64::MAX)),
        // PostgreSQL wants even a null typed. Times are the only integers that can be null.
        Value::Null if name.ends_with("_at") => query.bind(None::<i64>),
        text => query.bind(text.as_str().map(String::from)),
    }
}

fn to_fields(record: &impl Record) -> Map<String, Value> {
    let Value::Object(fields) = json!(record) else { unreachable!("a record is a struct") };
    fields
}

fn from_row<R: Record>(row: &AnyRow) -> Result<R, Error> {
    let mut fields = Map::new();
    for column in row.columns() {
        let value = match row.try_get::<Option<String>, _>(column.ordinal()) {
            Ok(text) => text.into(),
            Err(_) => row.try_get::<Option<i64>, _>(column.ordinal())?.into(),
        };
        fields.insert(column.name().into(), value);
    }
    serde_json::from_value(fields.into()).map_err(|error| Error::Decode(error.into()))
}
