//! The rows that change at every write, or every second.
//!
//! PostgreSQL keeps each old version of a row for as long as a dump, or any older transaction, is open. A lookup by `id` would
//! pass them all, and so would the check of a primary key. So there **each change gives such a row the next `revision`, which is
//! part of its key, and a lookup takes the highest.** That appends to the index, and reads only its end.
//!
//! An id still has one row, since all writes take turns. Any plain statement is right, and only slower.

use super::sql::is_sqlite;
use sqlx::AnyConnection;

/// The tables that have one such row, those that have one for each instance, and the one that has many.
const SINGLE: [&str; 2] = ["totals", "treasury"];
const SMALL: [&str; 2] = ["instances", "last_entries"];
const LARGE: &str = "history_cursors";

pub const LAST: &str = "ORDER BY id DESC, revision DESC LIMIT 1";

pub fn are_kept(db: &AnyConnection, table: &str) -> bool {
    !is_sqlite(db) && (SINGLE.contains(&table) || SMALL.contains(&table) || table == LARGE)
}

/// What follows `FROM`, to read all of `table`.
pub fn rows(db: &AnyConnection, table: &str) -> String {
    if !are_kept(db, table) || table == LARGE {
        return table.into();
    }
    let last = format!("(SELECT * FROM {table} {LAST})");
    if SINGLE.contains(&table) {
        return format!("{last} AS {table}");
    }
    format!(
        "(WITH RECURSIVE live AS ({last} UNION ALL SELECT next.* FROM live, \
         LATERAL (SELECT * FROM {table} WHERE id < live.id {LAST}) AS next) SELECT * FROM live) AS {table}"
    )
}

/// The query for `column`, or `*`, of the row whose id is the expression `id`, in a table whose revisions are kept.
///
/// Asked for an equal id, PostgreSQL expects one row, and may fetch every version to sort them.
pub fn row(table: &str, column: &str, id: &str) -> String {
    let columns = if column == "*" {
        "*".into()
    } else {
        format!("id, {column}")
    };
    let last = format!("SELECT {columns} FROM {table} WHERE id <= wanted_row.id {LAST}");
    format!(
        "(SELECT last.{column} FROM (SELECT {id}::text AS id) AS wanted_row, LATERAL ({last}) AS last \
         WHERE last.id = wanted_row.id)"
    )
}

/// The query for the rows of `table` whose ids are in the JSON array `ids`, which is an expression.
pub fn rows_among(db: &AnyConnection, table: &str, ids: &str) -> String {
    if is_sqlite(db) {
        return format!("SELECT * FROM {table} WHERE id IN (SELECT value FROM json_each({ids}))");
    }
    let wanted =
        format!("(SELECT DISTINCT json_array_elements_text({ids}::json) AS name) AS wanted");
    let row = row(table, "*", "wanted.name");
    format!("SELECT live.* FROM {wanted}, LATERAL {row} AS live")
}

/// The statement that makes the `change` to the row whose id is the expression `id`.
pub fn update(db: &AnyConnection, table: &str, change: &str, id: &str) -> String {
    if !are_kept(db, table) {
        return format!("UPDATE {table} SET {change} WHERE id = {id}");
    }
    let place = row(table, "ctid", id);
    format!("UPDATE {table} SET {change}, revision = revision + 1 WHERE ctid = {place}")
}
