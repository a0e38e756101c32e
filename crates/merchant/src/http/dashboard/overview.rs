//! The dashboard's first page: the figures, what needs a person, and the latest records.

use super::{
    HOME, Verb,
    lists::newest,
    view::{Action, Cell, Notice, Page, Table},
};
use crate::{
    Error, Invoice, Merchant, Payout, Scope,
    books::{DAY_MS, Filter, TreasuryState},
    caller::Caller,
    http::{health::troubles, payouts::TreasuryView},
    now,
    records::Payment,
};
use serde_json::Value;

const ROWS_IN_THE_OVERVIEW: usize = 5;

pub async fn overview(merchant: &Merchant, caller: &Caller) -> Result<Page, Error> {
    let books = &merchant.books;
    // First, so that it names no later halt than the page shows.
    let basis = books.halt_basis().await?;
    let treasury = TreasuryView::of(merchant).await?;
    let own = books
        .sum::<Payment>("WHERE sender IN ($1, $2)", &own_accounts(merchant))
        .await?;
    let received = books.totals().await?.received.saturating_sub(own);

    let troubles = troubles(merchant).await?.into_iter();
    let mut notices: Vec<_> = troubles
        .map(|trouble| {
            let list = if trouble.see.contains('?') {
                trouble.see
            } else {
                ""
            };
            Notice::new(trouble.words, format!("{HOME}{list}"))
        })
        .collect();
    notices.extend(
        treasury
            .halted
            .iter()
            .map(|reason| Notice::new(reason, HOME)),
    );

    notices.extend(treasury.held.iter().map(|held| {
        let words = format!(
            "Lane {} has closed, and holds {} for transfers that may still go through. Payouts among them: {}.",
            held.lane,
            merchant.money(held.amount.0.into()),
            held.payouts.len()
        );
        Notice::new(&words, format!("{HOME}payouts?status=signed"))
    }));

    let is_signing = treasury.state == TreasuryState::Signing;
    let state = Cell::badge(
        treasury.state,
        if is_signing {
            "badge good"
        } else {
            "badge warn"
        },
    );
    let mut tiles = vec![
        ("Balance", Cell::money(merchant, treasury.balance)),
        (
            "Taken today (UTC)",
            Cell::money(merchant, taken_today(merchant).await?),
        ),
        ("Received in all", Cell::money(merchant, received)),
        (
            "Towards today's limit",
            Cell::money(merchant, treasury.spent_today),
        ),
        (
            "Treasury",
            if merchant.wallet.is_some() {
                state
            } else {
                Cell::badge("holds_no_key", "badge")
            },
        ),
    ];

    // The halt must stay within reach, so only the figures wait for a log that the books lack.
    let is_whole = treasury.state != TreasuryState::AwaitingInstances;
    tiles.retain(|(name, _)| is_whole || *name == "Treasury");
    let switch = if treasury.halted.is_some() {
        let warning =
            "First cancel every pending payout that was paid or cancelled before a restore.";
        Action {
            basis,
            ..Action::new(Verb::Resume, "", "Resume payouts", warning)
        }
    } else {
        Action::new(
            Verb::Halt,
            "",
            "Halt payouts",
            "Nothing more is signed until someone resumes.",
        )
    };

    Ok(Page {
        section: Some(""),
        title: "Overview".into(),
        notices,
        tiles,
        actions: caller
            .has(Scope::Operate)
            .then_some(switch)
            .into_iter()
            .collect(),
        tables: if is_whole {
            latest(merchant).await?
        } else {
            Vec::new()
        },
        ..Page::default()
    })
}

/// The shop's account and its cold one, whose payments are no takings.
fn own_accounts(merchant: &Merchant) -> [Value; 2] {
    let own = merchant.config.account;
    let cold = merchant
        .config
        .cold
        .as_ref()
        .map_or(own, |cold| cold.account);
    [own, cold].map(|account| account.to_string().into())
}

/// What others have paid since midnight in UTC, before any refunds.
async fn taken_today(merchant: &Merchant) -> Result<u128, Error> {
    let midnight = now() / DAY_MS * DAY_MS;
    let [own, cold] = own_accounts(merchant);
    let values = [midnight.into(), (midnight + DAY_MS).into(), own, cold];
    let clause = "WHERE made_at >= $1 AND made_at < $2 AND sender NOT IN ($3, $4)";
    merchant.books.sum::<Payment>(clause, &values).await
}

/// The overview's tables, without those that would be empty.
async fn latest(merchant: &Merchant) -> Result<Vec<Table>, Error> {
    let books = &merchant.books;
    let awaiting = Filter {
        status: Some("awaiting_approval".into()),
        ..newest(ROWS_IN_THE_OVERVIEW)
    };
    let latest = newest(ROWS_IN_THE_OVERVIEW);
    let attention = Filter {
        attention: true,
        ..latest.clone()
    };
    let with_all = |table, list: &str| Table {
        more: Some(("See all", format!("{HOME}{list}"))),
        ..table
    };
    let mut tables = vec![
        with_all(
            Table::of(
                "Awaiting approval",
                merchant,
                &books.list::<Payout>(&awaiting).await?,
            )
            .await?,
            "payouts?status=awaiting_approval",
        ),
        with_all(
            Table::of(
                "Underpaid, overpaid or late",
                merchant,
                &books.list::<Invoice>(&attention).await?,
            )
            .await?,
            "invoices?attention=true",
        ),
        with_all(
            Table::of(
                "Unmatched payments and held deposits",
                merchant,
                &books.list::<Payment>(&attention).await?,
            )
            .await?,
            "payments?attention=true",
        ),
        with_all(
            Table::of(
                "Latest invoices",
                merchant,
                &books.list::<Invoice>(&latest).await?,
            )
            .await?,
            "invoices",
        ),
        with_all(
            Table::of(
                "Latest payments",
                merchant,
                &books.list::<Payment>(&latest).await?,
            )
            .await?,
            "payments",
        ),
        with_all(
            Table::of(
                "Latest payouts",
                merchant,
                &books.list::<Payout>(&latest).await?,
            )
            .await?,
            "payouts",
        ),
    ];
    tables.retain(|table| !table.rows.is_empty());
    Ok(tables)
}
