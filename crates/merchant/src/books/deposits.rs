//! Deposit links. Each customer has one, for ever, and every payment with its reference is theirs.
//!
//! The reference is a salted hash of the customer's name. Nobody outside can tell whose it is, and books that
//! were restored from before a link was made give the same link when it is asked for again. The salt
//! comes from the wallet's key, or else from `link_key`, so books that are made anew do too.

use super::{Books, Write, sql};
use crate::{
    Error,
    payout::hashed_reference,
    records::{DepositLink, HistoryCursor, Kind, Metadata, Payment, Treasury},
    send_log::{Entry, LoggedLink},
};
use lantern_protocol::Reference;
use std::collections::HashMap;

/// What the names begin with under which the books keep links' revisions, among the cursors.
const REVISION: &str = "link ";

/// What the marks begin with of the payments that a link has claimed after they were recorded.
const CLAIMED: &str = "claimed ";

/// Picks the payments with a link's reference that are nobody's yet.
const UNMATCHED: &str =
    "WHERE invoice IS NULL AND reference = $1 AND customer IS NULL ORDER BY number";

pub(super) fn revision_row(link: Reference, revision: u64) -> HistoryCursor {
    HistoryCursor {
        id: format!("{REVISION}{link}"),
        cursor: revision.to_string(),
    }
}

/// The marks that would show that a link has claimed a payment. The two may be in different logs.
pub(super) fn possible_claims(stretch: &Entry) -> Vec<String> {
    let unmatched = stretch.received.iter().flat_map(|it| &it.unmatched);
    let claims = stretch
        .marks
        .keys()
        .filter(|name| name.starts_with(CLAIMED))
        .cloned();
    unmatched
        .map(|id| format!("{CLAIMED}{id}"))
        .chain(claims)
        .collect()
}

/// A request for a customer's link.
pub struct LinkOrder {
    pub customer: String,
    /// It replaces the link's metadata, if it is given.
    pub metadata: Option<Metadata>,
}

impl Books {
    /// Gives the customer's link, which is made if it does not exist.
    pub async fn open_deposit_link(&self, order: LinkOrder) -> Result<DepositLink, Error> {
        let mut write = self.write().await?;
        let Treasury { salt, .. } = sql::only(&mut write.db).await?;
        let id = hashed_reference(&[b"lantern/deposit", &salt.0, order.customer.as_bytes()]);

        let known = sql::find::<DepositLink>(&mut write.db, "customer", &[&order.customer])
            .await?
            .pop();
        let mut revision = write
            .link_revisions(known.as_slice())
            .await?
            .into_values()
            .next();
        // A link that seems new may be in the log of an instance that is awaited.
        let is_replaced = |metadata: &Metadata| match &known {
            Some(known) => known.metadata != *metadata || write.awaits_instances(),
            None => write.awaits_instances(),
        };
        let is_revised = order.metadata.as_ref().is_some_and(is_replaced);
        let mut link = known.unwrap_or(DepositLink {
            id,
            customer: order.customer,
            metadata: Metadata::default(),
            received: 0,
            created_at: write.now,
            position: write.position(),
        });
        link.metadata = order.metadata.unwrap_or(link.metadata);
        if is_revised {
            // The time matters only against a revision that the books lack for now.
            let next = write.now.max(revision.map_or(0, |last| last + 1));
            sql::put(&mut write.db, &[revision_row(link.id, next)]).await?;
            revision = Some(next);
        }

        // Payments that came while restored books lacked the link. One that was refunded meanwhile stays
        // unmatched, or its customer would be credited with money that has gone back.
        let mut payments: Vec<Payment> =
            sql::select(&mut write.db, UNMATCHED, &[link.id.to_string().into()]).await?;
        payments.retain(|payment| payment.refunded == 0 && payment.refunding == 0);
        for payment in &mut payments {
            write.deposit(payment, &mut link);
            write.raise(&format!("{CLAIMED}{}", payment.id), 1).await?;
        }

        sql::put(&mut write.db, &payments).await?;
        sql::put(&mut write.db, std::slice::from_ref(&link)).await?;
        write.entry.links.push(LoggedLink {
            link: link.clone(),
            revision,
        });
        write.commit().await?;
        Ok(link)
    }
}

impl Write<'_> {
    /// The revision of each of `links` whose metadata has been replaced.
    pub(super) async fn link_revisions(
        &mut self,
        links: &[DepositLink],
    ) -> Result<HashMap<Reference, u64>, Error> {
        let names: Vec<_> = links
            .iter()
            .map(|link| revision_row(link.id, 0).id)
            .collect();
        let rows = sql::find::<HistoryCursor>(&mut self.db, "id", &names).await?;
        let parse = |row: HistoryCursor| {
            Some((
                row.id.strip_prefix(REVISION)?.parse().ok()?,
                row.cursor.parse().ok()?,
            ))
        };
        Ok(rows.into_iter().filter_map(parse).collect())
    }

    /// Has links claim again the payments that any of `marks` says they did.
    pub(super) async fn restore_claims(&mut self, marks: &[String]) -> Result<(), Error> {
        let marks = sql::find::<HistoryCursor>(&mut self.db, "id", marks).await?;
        let ids = Vec::from_iter(marks.iter().map(|mark| &mark.id[CLAIMED.len()..]));
        for mut payment in
            sql::find::<Payment>(&mut self.db, "customer IS NULL AND id", &ids).await?
        {
            let mut links = sql::find(&mut self.db, "id", &[payment.reference]).await?;
            for link in &mut links {
                self.deposit(&mut payment, link);
            }
            sql::put(&mut self.db, &links).await?;
            sql::put(&mut self.db, &[payment]).await?;
        }
        Ok(())
    }

    pub(super) fn deposit(&mut self, payment: &mut Payment, link: &mut DepositLink) {
        payment.customer = Some(link.customer.clone());
        link.received += u128::from(payment.amount);
        self.tell(Kind::DepositReceived, payment);
    }
}

#[tokio::test]
async fn a_request_for_a_link_reads_no_deposit_even_of_its_own_customer() {
    use sqlx::{AnyConnection, AssertSqlSafe, Connection as _, Row as _};

    sqlx::any::install_default_drivers();
    let mut db = AnyConnection::connect("sqlite::memory:").await.unwrap();
    super::migrations::migrate(&mut db).await.unwrap();
    let explain = format!("EXPLAIN QUERY PLAN SELECT * FROM payments {UNMATCHED}");
    let query = sqlx::query(AssertSqlSafe(explain)).bind("");
    let plan: String = query.fetch_one(&mut db).await.unwrap().get("detail");
    assert!(plan.contains("unmatched_payments (reference=?)"), "{plan}");
}
