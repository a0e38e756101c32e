//! The checkout page. It is drawn here, whole, and drawn again for each change, so it works without
//! scripts and there is one place that decides what a payer is told.

use super::Service;
use crate::{Error, Invoice, Merchant, Status, now, owed::OddMoney};
use askama::Template;
use axum::{
    extract::{Path, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{Html, IntoResponse, Response, Sse, sse::Event},
};
use futures_util::stream;
use qrcode::{Color, EcLevel, QrCode};
use reqwest::Url;
use std::time::Duration;
use tokio::time::timeout;

/// How often an unchanged card is sent again, which keeps the connection open.
const REFRESH_MS: u64 = 15_000;

#[derive(Template)]
#[template(path = "checkout.html")]
struct Page<'a> {
    card: Card<'a>,
}

#[derive(Template)]
#[template(path = "missing.html")]
struct Missing {
    may_be_forgotten: bool,
}

#[derive(Template)]
#[template(path = "card.html")]
struct Card<'a> {
    merchant: &'a Merchant,
    invoice: Invoice,
    /// The invoice's status, or, while it is open past its deadline, `closing` or `held`.
    state: &'static str,
    left_ms: u64,
    owed: u128,
    kept: u128,
    link: String,
}

/// A QR code, as the side and the path of an SVG.
struct Qr {
    width: usize,
    path: String,
    caption: &'static str,
}

impl<'a> Card<'a> {
    async fn new(merchant: &'a Merchant, invoice: Invoice) -> Result<Self, Error> {
        let odd_money = merchant.books.odd_money(&invoice);
        let OddMoney { owed, kept } = merchant.for_the_public(odd_money).await?;
        let left_ms = invoice.expires_at.saturating_sub(now());
        let state = match invoice.status {
            Status::Open if invoice.hold.is_some() => "held",
            Status::Open if left_ms > 0 => "open",
            Status::Open => "closing",
            Status::Paid => "paid",
            Status::Expired => "expired",
        };
        let link = merchant.payment_link(&invoice).unwrap_or_default();
        Ok(Self {
            merchant,
            invoice,
            state,
            left_ms,
            owed,
            kept,
            link,
        })
    }

    fn title(&self) -> String {
        let what = match self.state {
            "open" => format!("Pay {}", self.merchant.money(self.invoice.due().into())),
            "paid" => "Paid".into(),
            "expired" if self.invoice.is_cancelled() => "Cancelled".into(),
            "expired" => "Expired".into(),
            _ => "Checking for your payment".into(),
        };
        format!("{what} · {}", self.merchant.config.name)
    }

    fn return_url(&self) -> Option<Url> {
        let mut url: Url = self.invoice.return_url.as_ref()?.parse().ok()?;
        url.query_pairs_mut()
            .append_pair("invoice", &self.invoice.id.to_string());
        Some(url)
    }

    /// The browser wallet's address with the payment link, if a phone could use it. Only a wallet of test money
    /// may be served without HTTPS, and a phone cannot reach this machine's loopback address.
    fn wallet_for_phones(&self) -> Option<Url> {
        let checkout: Url = self.merchant.checkout_url(&self.invoice).parse().ok()?;
        let mut wallet = checkout
            .join(self.merchant.config.browser_wallet_url.as_ref()?)
            .ok()?;
        wallet.set_fragment(Some(&self.link));

        let is_test = self.merchant.client.network().genesis().test;
        let is_loopback = matches!(wallet.host_str()?, "localhost" | "127.0.0.1" | "[::1]");
        (wallet.scheme() == "https" || (is_test && !is_loopback)).then_some(wallet)
    }

    fn qr(&self) -> Option<Qr> {
        // Any phone's camera opens a web address. Only a wallet that is installed would know a `lantern:` link.
        let (text, caption) = match self.wallet_for_phones() {
            Some(wallet) => (wallet.into(), "Scan with your phone's camera"),
            None => (self.link.clone(), "Point your wallet at this code"),
        };

        // A screen is not scuffed as paper is, so larger modules help more than error correction does.
        let code = QrCode::with_error_correction_level(&text, EcLevel::L).ok()?;
        let width = code.width();
        let dark = code
            .into_colors()
            .into_iter()
            .enumerate()
            .filter(|&(_, color)| color == Color::Dark);
        let path = dark
            .map(|(index, _)| format!("M{} {}h1v1h-1z", index % width, index / width))
            .collect();
        Some(Qr {
            width,
            path,
            caption,
        })
    }
}

async fn look_up(merchant: &Merchant, id: &str) -> Result<Invoice, Error> {
    merchant.for_the_public(merchant.invoice(id)).await
}

pub async fn page(State(merchant): Service, Path(id): Path<String>) -> Result<Response, Error> {
    match look_up(&merchant, &id).await {
        Ok(invoice) => Ok(Html(
            Page {
                card: Card::new(&merchant, invoice).await?,
            }
            .to_string(),
        )
        .into_response()),
        Err(Error::NotFound(_)) => Ok((
            StatusCode::NOT_FOUND,
            Html(
                Missing {
                    may_be_forgotten: false,
                }
                .to_string(),
            ),
        )
            .into_response()),
        Err(Error::MayBeForgotten(_)) => Ok((
            StatusCode::CONFLICT,
            Html(
                Missing {
                    may_be_forgotten: true,
                }
                .to_string(),
            ),
        )
            .into_response()),
        Err(error) => Err(error),
    }
}

/// The card now, and again at each change and at the deadline.
pub async fn events(
    State(merchant): Service,
    Path(id): Path<String>,
) -> Result<impl IntoResponse, Error> {
    let changes = merchant
        .books
        .watchers
        .watch(look_up(&merchant, &id).await?.id);
    let cards = stream::try_unfold(
        (merchant, id, changes, 0),
        |(merchant, id, mut changes, pause_ms)| async move {
            timeout(Duration::from_millis(pause_ms), changes.changed())
                .await
                .ok();
            let card = Card::new(&merchant, look_up(&merchant, &id).await?).await?;
            let pause_ms = if card.state == "open" {
                card.left_ms.min(REFRESH_MS)
            } else {
                REFRESH_MS
            };
            let event = Event::default().data(card.to_string());
            Ok::<_, Error>(Some((event, (merchant, id, changes, pause_ms))))
        },
    );
    // Without this header nginx holds events back.
    Ok(([("x-accel-buffering", "no")], Sse::new(cards)))
}

pub async fn asset(Path(name): Path<String>) -> Result<impl IntoResponse, Error> {
    let (kind, text) = match name.as_str() {
        "checkout.css" => ("text/css", include_str!("../../assets/checkout.css")),
        "dashboard.css" => ("text/css", include_str!("../../assets/dashboard.css")),
        "checkout.js" => ("text/javascript", include_str!("../../assets/checkout.js")),
        "dashboard.js" => ("text/javascript", include_str!("../../assets/dashboard.js")),
        "lantern.svg" => ("image/svg+xml", include_str!("../../assets/lantern.svg")),
        _ => return Err(Error::NotFound("file")),
    };
    Ok(([(CONTENT_TYPE, kind)], text))
}
