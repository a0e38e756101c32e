//! Bringing a database's tables up to this program's version.
//!
//! Each step is a file in `migrations/`, whose statements serve both SQLite and PostgreSQL. A file that has
//! been released never changes. All steps that are due run in one transaction, so a crash or a refusal leaves
//! the database as it was.

use super::sql::{self, Record};
use crate::{Error, records::Totals};
use lantern_protocol::Address;
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, AssertSqlSafe, Executor};

/// Each step, with the version that it leads to. Versions 1 and 3 were never released, and cannot be migrated.
const STEPS: [(u64, &str); 6] = [
    (2, include_str!("../../migrations/2-invoices.sql")),
    (4, include_str!("../../migrations/4-treasury.sql")),
    (5, include_str!("../../migrations/5-recall.sql")),
    (6, include_str!("../../migrations/6-dates.sql")),
    (7, include_str!("../../migrations/7-call-offs.sql")),
    (8, include_str!("../../migrations/8-deposits.sql")),
];

/// The version that this program reads and writes.
pub const VERSION: u64 = STEPS[STEPS.len() - 1].0;

/// The one column of the totals that every version must understand. Version 1 did not have it.
#[derive(Serialize, Deserialize)]
struct Stamp {
    version: Option<u64>,
}

impl Record for Stamp {
    const TABLE: &str = Totals::TABLE;
    const NAME: &str = "version";
}

/// Runs the steps that are due, inside the caller's transaction. The caller stores the new version.
pub async fn migrate(db: &mut AnyConnection, cold: Option<Address>) -> Result<(), Error> {
    let found = version(db).await?;
    if found != 0 && STEPS.iter().all(|(version, _)| *version != found) {
        return Err(refusal(found));
    }

    // One text that the server cannot store fails the write of every request beside it.
    let narrow = "SELECT count(*) WHERE getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII')";
    if found == 0 && !sql::is_sqlite(db) && sql::count(db, narrow).await? > 0 {
        return Err(Error::Setup(
            "This database's encoding cannot store every text. Make one with ENCODING 'UTF8'."
                .into(),
        ));
    }

    // Version 2 kept signed refunds in the wallet's folder, which this version never reads them from.
    let pending = "SELECT count(*) FROM refunds WHERE status IN ('unsigned', 'signed')";
    if found == 2 && sql::count(db, pending).await? > 0 {
        return Err(Error::Setup(
            "This database has pending refunds. Nothing was changed. Let the program that wrote it send \
             or cancel them, and then upgrade."
                .into(),
        ));
    }

    let cold = cold.map(|cold| cold.to_string()).unwrap_or_default();
    for (version, statements) in STEPS {
        if version > found {
            db.execute(AssertSqlSafe(statements.replace("{cold}", &cold)))
                .await?;
        }
    }

    if found < 8 && !sql::is_sqlite(db) {
        db.execute(include_str!("../../migrations/8-revisions.sql"))
            .await?;
    }

    // Books of version 6 exist both with these columns and without.
    let has_vouching = if sql::is_sqlite(db) {
        "SELECT count(*) FROM pragma_table_info('payouts') WHERE name = 'vouched_by'"
    } else {
        "SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass('payouts') AND attname = 'vouched_by'"
    };
    if sql::count(db, has_vouching).await? == 0 {
        db.execute(include_str!("../../migrations/6-vouching.sql"))
            .await?;
    }
    Ok(())
}

/// Fails unless there are books, and no step is due.
pub async fn check_current(db: &mut AnyConnection) -> Result<(), Error> {
    match version(db).await? {
        0 => Err(Error::NoBooks),
        VERSION => Ok(()),
        found if found < VERSION => Err(Error::Setup(format!(
            "These books have the older version {found}, and only the service migrates them. Nothing was changed. \
             Use the program that wrote them, or upgrade the service first."
        ))),
        found => Err(refusal(found)),
    }
}

/// The database's version, or zero if it is empty.
async fn version(db: &mut AnyConnection) -> Result<u64, Error> {
    let has_totals = if sql::is_sqlite(db) {
        "SELECT count(*) FROM sqlite_schema WHERE name = 'totals'"
    } else {
        // Instances that start together take turns. The number means nothing.
        db.execute("SET LOCAL lock_timeout = 0; SET LOCAL application_name = DEFAULT; SELECT pg_advisory_xact_lock(7370)").await?;
        "SELECT count(*) FROM pg_tables WHERE tablename = 'totals' AND schemaname = current_schema()"
    };
    if sql::count(db, has_totals).await? == 0 {
        return Ok(0);
    }

    // This is not prepared, since its columns are those of any version.
    let [rows] = sql::run_in_turn(db, ["SELECT * FROM totals LIMIT 1"]).await?;
    let stamps: Vec<Stamp> = sql::records(&rows)?;
    Ok(stamps.first().and_then(|stamp| stamp.version).unwrap_or(1))
}

pub fn refusal(found: u64) -> Error {
    Error::Setup(format!(
        "This database has version {found} of the books, and this program reads version 2, and 4 to {VERSION}. \
         Nothing was changed. Use the program that wrote it."
    ))
}
