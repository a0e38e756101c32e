//! Deposit links. Each customer has one, for ever, and every payment with its reference is theirs.
//!
//! The reference is a salted hash of the customer's name. Nobody outside can tell whose it is, and books that
//! were restored from before a link was made give the same link when it is asked for again. The salt
//! comes from the wallet's key, or else from `link_key`, so books that are made anew do too.

use super::{Books, Write, sql};
use crate::{
    Error,
    payout::hashed_reference,
    records::{DepositLink, HistoryCursor, Metadata, Payment, Treasury},
    send_log::LoggedLink,
};
use lantern_protocol::Reference;
use std::collections::{HashMap, HashSet};

/// What the names begin with under which the books keep links' revisions, among the cursors.
const REVISION: &str = "link ";

/// Picks the payments with a link's reference that are nobody's yet.
pub(super) const UNMATCHED: &str =
    "invoice IS NULL AND customer IS NULL AND deposit_status IS NULL AND reference";

pub(super) fn revision_row(link: Reference, revision: u64) -> HistoryCursor {
    HistoryCursor {
        id: format!("{REVISION}{link}"),
        cursor: revision.to_string(),
    }
}

/// A request for a customer's link.
pub struct LinkOrder {
    pub customer: String,
    /// It replaces the link's metadata, if it is given.
    pub metadata: Option<Metadata>,
}

impl Books {
    /// Gives each order its customer's link, which is made if it does not exist, as it was on a former network.
    pub async fn open_deposit_links(
        &self,
        orders: Vec<LinkOrder>,
    ) -> Result<Vec<Result<DepositLink, Error>>, Error> {
        let customers = Vec::from_iter(orders.iter().map(|order| &order.customer));
        let mut former = self.past.links(&customers).await?;
        let mut write = self.write().await?;
        let Treasury { salt, .. } = sql::only(&mut write.db).await?;
        let found = sql::find::<DepositLink>(&mut write.db, "customer", &customers).await?;
        let mut revisions = write.link_revisions(&found).await?;
        let mut links: HashMap<_, _> = (found.into_iter())
            .map(|link| (link.customer.clone(), link))
            .collect();

        let (mut answers, mut revised) = (Vec::new(), HashMap::new());
        for LinkOrder { customer, metadata } in orders {
            let (known, given) = (links.remove(&customer), former.remove(&customer));
            if let (None, None, Some(refusal)) = (&known, &given, self.past.refusal_of_link()) {
                answers.push(Err(refusal));
                continue;
            }
            // A link that seems new may be in the log of an instance that is awaited.
            let is_replaced = |metadata: &Metadata| {
                write.awaits_instances() || known.iter().any(|it| it.metadata != *metadata)
            };
            let is_revised = metadata.as_ref().is_some_and(is_replaced);
            let mut link = known.unwrap_or_else(|| DepositLink {
                id: given.as_ref().map(|it| it.id).unwrap_or_else(|| {
                    hashed_reference(&[b"lantern/deposit", &salt.0, customer.as_bytes()])
                }),
                customer: customer.clone(),
                metadata: given.map(|it| it.metadata).unwrap_or_default(),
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
            answers.push(Ok(link.clone()));
            links.insert(customer, link);
        }
        sql::put(&mut write.db, &Vec::from_iter(revised.into_values())).await?;

        let mut links = Vec::from_iter(links.into_values());
        let mut early = write.early_deposits(&links).await?;
        let mut unknown = HashSet::new();
        // With no screen, a link's answer has those credited. So it waits while any may have gone back.
        if !early.is_empty() && !write.is_screened() && !write.knows_every_refund().await? {
            unknown.extend(early.drain(..).map(|(payment, _)| payment.reference));
            links.retain(|link| !unknown.contains(&link.id));
        }
        sql::put(&mut write.db, &links).await?;
        if !early.is_empty() {
            write.adopt_deposits(early).await?;
            write.settle_deposits().await?;
            let ids = Vec::from_iter(links.iter().map(|link| link.id));
            let stored = sql::find::<DepositLink>(&mut write.db, "id", &ids).await?;
            let sums: HashMap<_, _> = stored.iter().map(|it| (it.id, it.received)).collect();
            for answer in answers.iter_mut().flatten() {
                answer.received = sums[&answer.id];
            }
        }
        write
            .entry
            .links
            .extend(links.into_iter().map(|link| LoggedLink {
                revision: revisions.get(&link.id).copied(),
                link,
            }));
        write.commit().await?;
        let answer = |link: DepositLink| match unknown.contains(&link.id) {
            true => Err(Error::CatchingUp),
            false => Ok(link),
        };
        Ok(answers.into_iter().map(|it| it.and_then(answer)).collect())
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

    /// The payments that came while restored books lacked `links`, each with its customer.
    pub(super) async fn early_deposits(
        &mut self,
        links: &[DepositLink],
    ) -> Result<Vec<(Payment, String)>, Error> {
        let customers: HashMap<_, _> = links.iter().map(|it| (it.id, &it.customer)).collect();
        let ids = Vec::from_iter(customers.keys());
        let payments = sql::find::<Payment>(&mut self.db, UNMATCHED, &ids).await?;
        let with_customer = |it: Payment| {
            let customer = customers[&it.reference].clone();
            (it, customer)
        };
        Ok(payments.into_iter().map(with_customer).collect())
    }
}

#[tokio::test]
async fn a_request_for_a_link_reads_no_deposit_even_of_its_own_customer() {
    use sqlx::{AnyConnection, AssertSqlSafe, Connection as _, Row as _};

    sqlx::any::install_default_drivers();
    let mut db = AnyConnection::connect("sqlite::memory:").await.unwrap();
    super::migrations::migrate(&mut db, None).await.unwrap();
    let explain = format!(
        "EXPLAIN QUERY PLAN SELECT * FROM payments WHERE {UNMATCHED} IN (SELECT value FROM json_each($1))"
    );
    let query = sqlx::query(AssertSqlSafe(explain)).bind("[]");
    let plan: String = query.fetch_one(&mut db).await.unwrap().get("detail");
    assert!(plan.contains("unmatched_payments (reference=?)"), "{plan}");
}
