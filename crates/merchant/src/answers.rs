//! Answers from the books. **While they may have gone back in time, the service says that it does not know yet.**
//!
//! A restore makes a paid invoice open again, a confirmed payout unsigned, and a new record unknown. So only a record
//! that has reached its end is given as it is found. Any other waits until the books hold every instance's send log,
//! and for a payout, all that a quorum says the account has sent. If a send log was lost too, `books/losses.rs`
//! says what cannot be known.

use crate::{
    Error, Invoice, Merchant, Payout, Status,
    books::{Filter, Listed, Loss},
    records::{DepositLink, Payment},
};
use lantern_protocol::Reference;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a request about payouts waits for the books to catch up, which they usually do in a moment.
const PATIENCE: Duration = Duration::from_secs(5);
/// How often it looks meanwhile.
const POLL: Duration = Duration::from_millis(100);

/// A record that callers ask about.
pub trait Answered: Listed {
    const IS_PAYOUT: bool = false;
    const IS_INVOICE: bool = false;

    /// Whether its status can never change again.
    fn has_ended(&self) -> bool {
        false
    }

    /// Whether the network vouches for its status.
    fn is_certified(&self) -> bool {
        false
    }

    /// Whether `loss` may have taken its status back, and the network has yet to tell.
    fn is_unknown_after(&self, _loss: &Loss) -> bool {
        false
    }
}

impl Answered for Payment {}

impl Answered for DepositLink {}

impl Answered for Invoice {
    const IS_INVOICE: bool = true;

    fn has_ended(&self) -> bool {
        self.status != Status::Open
    }

    fn is_unknown_after(&self, loss: &Loss) -> bool {
        loss.may_have_reopened(self)
    }
}

impl Answered for Payout {
    const IS_PAYOUT: bool = true;

    fn has_ended(&self) -> bool {
        !self.is_pending()
    }

    fn is_certified(&self) -> bool {
        self.confirmed_at.is_some()
    }
}

impl Merchant {
    /// The record with `id`.
    pub(crate) async fn look_up<R: Answered>(&self, id: &str) -> Result<R, Error> {
        let books = &self.books;
        let look = || async {
            let upsets = books.upsets();
            if let Some(ended) = books.get::<R>(id).await.ok().filter(R::has_ended) {
                match books.may_show(upsets).await {
                    Ok(true) => return Ok(ended),
                    // A new instance's log does not count yet.
                    Err(Error::CatchingUp) if ended.is_certified() => return Ok(ended),
                    outcome => _ = outcome?,
                }
            }
            let reading = || async {
                // First, since what ends its doubt may also change the record.
                let loss = books.loss().await?;
                match (books.get::<R>(id).await, loss) {
                    (Err(Error::NotFound(name)), Some(_)) => Err(Error::MayBeForgotten(name)),
                    (Err(Error::NotFound(name)), None) => Err(self.denial::<R>(name, id).await?),
                    (Ok(found), Some(loss)) if found.is_unknown_after(&loss) => {
                        Err(Error::CatchingUp)
                    }
                    (outcome, _) => outcome,
                }
            };
            books.when_whole(R::IS_PAYOUT, reading).await
        };
        // The public asks for invoices, and must not be able to hold its turn at the books.
        if R::IS_PAYOUT {
            patiently(look).await
        } else {
            look().await
        }
    }

    /// What to say of an `id` that the books lack, and no loss was noted before they were read. The network may show one.
    async fn denial<R: Answered>(&self, name: &'static str, id: &str) -> Result<Error, Error> {
        let books = &self.books;
        let standing = books.standing().await?;
        let is_unsurveyed_halt = standing.treasury.halted.is_some() && !standing.is_surveyed;
        if !standing.is_keyless() && (is_unsurveyed_halt || !standing.is_current()) {
            return Ok(Error::CatchingUp);
        }

        // Anyone can pay with any reference, so that puts nothing in doubt but this one id.
        let reference = id.parse::<Reference>().ok();
        if let Some(id) = reference.filter(|_| R::IS_PAYOUT)
            && let Some(refusal) = books.past.refusals(&[id]).await?.remove(0)
        {
            return Ok(refusal);
        }
        if books.past.may_have::<R>(id).await? {
            return Ok(Error::MayBeForgotten(name));
        }
        let mut is_paid = false;
        if let Some(id) = reference.filter(|&id| R::IS_INVOICE && id != Reference::default()) {
            let clause = "WHERE invoice IS NULL AND reference = $1 LIMIT 1";
            let found: Vec<Payment> = books.select(clause, &[id.to_string().into()]).await?;
            is_paid = found.iter().any(|payment| payment.customer.is_none());
        }
        Ok(match is_paid || books.loss().await?.is_some() {
            true => Error::MayBeForgotten(name),
            false => Error::NotFound(name),
        })
    }

    /// One page of the records that `filter` picks.
    pub(crate) async fn list<R: Answered>(&self, filter: &Filter) -> Result<Vec<R>, Error> {
        let books = &self.books;
        let reading = || async {
            let loss = books.loss().await?;
            let page: Vec<R> = books.list(filter).await?;
            let is_unknown = |loss| page.iter().any(|record| record.is_unknown_after(&loss));
            (!loss.is_some_and(is_unknown))
                .then_some(page)
                .ok_or(Error::CatchingUp)
        };
        patiently(|| books.when_whole(R::IS_PAYOUT, reading)).await
    }

    /// Fails if the books may lack something, counting payouts only `with_payouts`.
    pub(crate) async fn caught_up(&self, with_payouts: bool) -> Result<(), Error> {
        patiently(|| self.books.when_whole(with_payouts, || async { Ok(()) })).await
    }
}

/// Repeats `attempt` for a while, if the books are catching up.
pub async fn patiently<T, F>(attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(Error::CatchingUp) if Instant::now() < deadline => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}
