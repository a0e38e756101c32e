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
const UNMATCHED: &str = "invoice IS NULL AND customer IS NULL AND reference";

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
    /// Gives each order its customer's link, which is made if it does not exist.
    pub async fn open_deposit_links(
        &self,
        orders: Vec<LinkOrder>,
    ) -> Result<Vec<Result<DepositLink, Error>>, Error> {
        let mut write = self.write().await?;
        let Treasury { salt, .. } = sql::only(&mut write.db).await?;
        let customers = Vec::from_iter(orders.iter().map(|order| &order.customer));
        let found = sql::find::<DepositLink>(&mut write.db, "customer", &customers).await?;
        let mut revisions = write.link_revisions(&found).await?;
        let mut links: HashMap<_, _> = (found.into_iter())
            .map(|link| (link.customer.clone(), link))
            .collect();

        let (mut answers, mut revised) = (Vec::new(), HashMap::new());
        for LinkOrder { customer, metadata } in orders {
            let known = links.remove(&customer);
            // A link that seems new may be in the log of an instance that is awaited.
            let is_replaced = |metadata: &Metadata| {
                write.awaits_instances() || known.iter().any(|it| it.metadata != *metadata)
            };
            let is_revised = metadata.as_ref().is_some_and(is_replaced);
            let mut link = known.unwrap_or_else(|| DepositLink {
                id: hashed_reference(&[b"lantern/deposit", &salt.0, customer.as_bytes()]),
                customer: customer.clone(),
                metadata: Metadata::default(),
                received: 0,
                created_at: write.now,
                position: write.position(),
            });
            link.metadata = metadata.unwrap_or(link.metadata);
            if is_revised {
                // The time matters only against a revision that the books lack for now.
                let last = revisions.get(&link.id);
                let next = write.now.max(last.map_or(0, |last| last + 1));
                revisions.insert(link.id, next);
                revised.insert(link.id, revision_row(link.id, next));
            }
            answers.push(link.clone());
            links.insert(customer, link);
        }
        sql::put(&mut write.db, &Vec::from_iter(revised.into_values())).await?;

        // Payments that came while restored books lacked the link.
        let mut links: HashMap<_, _> = links.into_values().map(|it| (it.id, it)).collect();
        // The screen sees to those of older links, and may be doing so now.
        let position = write.position();
        let is_new = |it: &&DepositLink| it.position == position;
        let unwatched = links
            .values()
            .filter(|it| self.config.screen.is_none() || is_new(it));
        let ids = Vec::from_iter(unwatched.map(|link| link.id));
        let payments = sql::find::<Payment>(&mut write.db, UNMATCHED, &ids).await?;
        let payments = write.unheld(payments).await?;
        match self.config.screen {
            Some(_) => write.hold(&payments).await?,
            None => write.claim(payments, &mut links).await?,
        }

        for answer in &mut answers {
            answer.received = links[&answer.id].received;
        }
        let links = Vec::from_iter(links.into_values());
        sql::put(&mut write.db, &links).await?;
        write
            .entry
            .links
            .extend(links.into_iter().map(|link| LoggedLink {
                revision: revisions.get(&link.id).copied(),
                link,
            }));
        write.commit().await?;
        Ok(answers.into_iter().map(Ok).collect())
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

    /// Makes deposits of unmatched `payments`, whose `links` the caller stores. One that was refunded meanwhile stays
    /// unmatched, or its customer would be credited with money that has gone back.
    pub(super) async fn claim(
        &mut self,
        mut payments: Vec<Payment>,
        links: &mut HashMap<Reference, DepositLink>,
    ) -> Result<(), Error> {
        payments.retain(|payment| payment.refundable() == payment.amount);
        payments.sort_by_key(|payment| payment.number);
        let mut marks = Vec::new();
        for payment in &mut payments {
            if let Some(link) = links.get_mut(&payment.reference) {
                self.deposit(payment, link);
                marks.push(format!("{CLAIMED}{}", payment.id));
            }
        }
        self.set_marks(marks).await?;
        Ok(sql::put(&mut self.db, &payments).await?)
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
    let explain = format!(
        "EXPLAIN QUERY PLAN SELECT * FROM payments WHERE {UNMATCHED} IN (SELECT value FROM json_each($1))"
    );
    let query = sqlx::query(AssertSqlSafe(explain)).bind("[]");
    let plan: String = query.fetch_one(&mut db).await.unwrap().get("detail");
    assert!(plan.contains("unmatched_payments (reference=?)"), "{plan}");
}
