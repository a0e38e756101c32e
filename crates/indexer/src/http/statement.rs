//! An account's statement, as CSV.
//!
//! It is sent a page at a time, and each page takes its own turn at the database. So a statement of any length holds
//! little memory, and holds up nobody. If a page fails, the answer breaks off, so a part is never taken for the whole.
//!
//! In HTTP/1.0, which some proxies speak, an answer that breaks off looks like one that has ended. So there the
//! statement is made twice: once to learn its length, which is sent ahead.

use super::{
    problem::{Asked, Fault, Problems},
    turns::Visitor,
};
use crate::{
    shared::View,
    store::{Head, Store},
};
use axum::{
    body::Body,
    http::{
        Version,
        header::{CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::IntoResponse,
};
use futures_util::{StreamExt as _, stream};
use jiff::Timestamp;
use lantern_client::format_amount;
use lantern_protocol::{
    Address, Reference,
    history::{Direction, MAX_LIMIT, Order, Record, Search},
};
use serde::Deserialize;
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use utoipa::IntoParams;

const HEADER: &str = "issued,direction,counterparty,amount,reference,sender,sequence,id\r\n";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// Only transfers issued at or after this time, in milliseconds since 1970.
    #[param(format = "uint64")]
    since: Option<u64>,
    /// Only those issued before this time.
    #[param(format = "uint64")]
    until: Option<u64>,
    /// Only those to the account, or only those from it.
    #[param(inline)]
    direction: Option<Direction>,
}

/// An account's statement
///
/// Oldest first, as far as the indexer had got when it was asked. `issued` is in UTC, by the gateway's clock. `direction` is
/// `in`, `out` or `self`. `amount` is as people write it, and is negative for `out`. Nothing here is proved.
/// An indexer that may lack transfers gives no statement.
#[utoipa::path(
    get, path = "/v1/accounts/{address}/statement.csv", params(("address" = Address, Path), Period),
    responses((status = 200, description = "The statement", content_type = "text/csv", body = String), Problems),
)]
pub async fn statement(
    visitor: Visitor,
    version: Version,
    Asked(account, period): Asked<Address, Period>,
) -> Result<impl IntoResponse, Fault> {
    let search = Search {
        since: period.since,
        until: period.until,
        direction: period.direction,
        order: Order::Oldest,
        limit: Some(MAX_LIMIT),
        ..Search::account(account)
    };
    let view = visitor.view_through(period.until, Duration::MAX).await?;
    let statement = Statement {
        store: Arc::downgrade(&view.store),
        head: view.head,
        visitor,
        account,
    };

    // The first page is made before the answer begins, so that a bad request still gets a problem.
    let (first, next) = statement.page(search).await?;
    Fault::unless_whole(&view)?;
    let length = match version {
        Version::HTTP_10 => {
            let rest = statement.length(next.clone()).await?;
            Some([(CONTENT_LENGTH, HEADER.len() + first.len() + rest)])
        }
        _ => None,
    };

    let rest = stream::try_unfold((statement, next), async |(statement, next)| {
        let Some(search) = next else {
            return Ok::<_, Fault>(None);
        };
        let (lines, next) = statement.page(search).await?;
        Ok(Some((lines, (statement, next))))
    });

    let headers = [
        (CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()),
        (
            CONTENT_DISPOSITION,
            format!("attachment; filename=\"{account}.csv\""),
        ),
    ];
    let parts = stream::iter([Ok(HEADER.to_owned() + &first)]).chain(rest);
    Ok((headers, length, Body::from_stream(parts)))
}

struct Statement {
    visitor: Visitor,
    /// A repair opens the database afresh. A reader who stalls must not keep it from that.
    store: Weak<Store>,
    head: Head,
    account: Address,
}

impl Statement {
    /// The database as far as it had got when the statement began, unless damage has been found since.
    fn view(&self) -> Result<View, Fault> {
        let view = self.visitor.view()?;
        if view.alarm.damage().is_some() || Arc::as_ptr(&view.store) != self.store.as_ptr() {
            return Err(Fault::unavailable("this indexer is mending damage"));
        }
        Ok(View {
            head: self.head,
            ..view
        })
    }

    /// How many bytes the pages from `next` on take.
    async fn length(&self, mut next: Option<Search>) -> Result<usize, Fault> {
        let mut length = 0;
        while let Some(search) = next {
            let lines;
            (lines, next) = self.page(search).await?;
            length += lines.len();
        }
        Ok(length)
    }

    /// The lines of one page, and the search for the next.
    async fn page(&self, search: Search) -> Result<(String, Option<Search>), Fault> {
        let view = self.view()?;
        let asked = search.clone();
        let page = self
            .visitor
            .in_turn(async move { Ok(view.page(&asked).await?) })
            .await?;

        // The damage may have been found while the page was read.
        self.view()?;

        let lines = page
            .transfers
            .iter()
            .map(|record| self.line(record))
            .collect();
        let next = page.more.then_some(Search {
            cursor: Some(page.cursor),
            ..search
        });
        Ok((lines, next))
    }

    /// No field is free text, so none needs quoting.
    fn line(
        &self,
        Record {
            id,
            transfer,
            issued,
            ..
        }: &Record,
    ) -> String {
        let (direction, counterparty, sign) = if transfer.sender == transfer.recipient {
            ("self", self.account, "")
        } else if transfer.sender == self.account {
            ("out", transfer.recipient, "-")
        } else {
            ("in", transfer.sender, "")
        };
        let issued = Timestamp::from_millisecond(*issued as i64).unwrap_or(Timestamp::MAX);
        let amount = format_amount(
            transfer.amount,
            self.visitor.shared.network().genesis().decimals,
        );
        let reference = if transfer.reference == Reference::default() {
            String::new()
        } else {
            transfer.reference.to_string()
        };
        let slot = format!("{},{}", transfer.sender, transfer.sequence);
        format!("{issued:.3},{direction},{counterparty},{sign}{amount},{reference},{slot},{id}\r\n")
    }
}
