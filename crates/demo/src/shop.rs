//! The shop. Prices come from here, never from the browser, and an order counts as paid only when the
//! merchant service says so, never because the payer came back.

use askama::Template;
use axum::{
    Router,
    extract::{Path, Query, State},
    http::header::CONTENT_TYPE,
    response::{Html, Redirect},
    routing::{get, post},
};
use lantern_merchant::{Error, Invoice, Merchant, Status, Terms};
use serde::Deserialize;
use std::sync::Arc;

struct Tea {
    id: &'static str,
    name: &'static str,
    notes: &'static str,
    /// In hundredths of a whole unit.
    price: u64,
}

const TEAS: [Tea; 3] = [
    Tea {
        id: "oolong",
        name: "Harbor Oolong",
        notes: "Roasted, with honey and stone fruit.",
        price: 1250,
    },
    Tea {
        id: "sencha",
        name: "First Light Sencha",
        notes: "Green, bright and a little salty.",
        price: 900,
    },
    Tea {
        id: "smoke",
        name: "Night Watch",
        notes: "Black tea, smoked over pine.",
        price: 1475,
    },
];

struct Shop {
    merchant: Arc<Merchant>,
    unit: u64,
    has_wallet: bool,
    /// The URL of an indexer.
    explorer: Option<String>,
}

impl Shop {
    fn price(&self, tea: &Tea) -> u64 {
        tea.price.saturating_mul(self.unit).div_ceil(100)
    }
}

#[derive(Template)]
#[template(path = "shop.html")]
struct Page<'a> {
    shop: &'a Shop,
    /// The order that the payer came back from.
    order: Option<Invoice>,
}

#[derive(Deserialize)]
struct Visit {
    invoice: Option<String>,
}

pub fn router(
    merchant: Arc<Merchant>,
    unit: u64,
    has_wallet: bool,
    explorer: Option<String>,
) -> Router {
    Router::new()
        .route("/", get(front))
        .route("/buy/{tea}", post(buy))
        .route(
            "/shop.css",
            get((
                [(CONTENT_TYPE, "text/css")],
                include_str!("../assets/shop.css"),
            )),
        )
        .with_state(Arc::new(Shop {
            merchant,
            unit,
            has_wallet,
            explorer,
        }))
}

async fn front(State(shop): State<Arc<Shop>>, Query(visit): Query<Visit>) -> Html<String> {
    let order = shop
        .merchant
        .invoice(&visit.invoice.unwrap_or_default())
        .await
        .ok();
    Html(Page { shop: &shop, order }.to_string())
}

async fn buy(State(shop): State<Arc<Shop>>, Path(id): Path<String>) -> Result<Redirect, Error> {
    let tea = TEAS
        .iter()
        .find(|tea| tea.id == id)
        .ok_or(Error::NotFound("tea"))?;
    let terms = Terms {
        amount: shop.price(tea),
        description: format!("{}, 100 g", tea.name),
        order_id: None,
        return_url: Some(shop.merchant.config().public_url.clone()),
        expires_in: 900,
        metadata: Default::default(),
    };
    let invoice = shop.merchant.open_invoice(terms, None).await?;
    Ok(Redirect::to(&shop.merchant.checkout_url(&invoice)))
}
