//! The demo: a tea shop, a faucet and the browser wallet, on one port beside the merchant service.

mod faucet;
mod shop;

use axum::{
    Json, Router,
    middleware::map_response,
    response::{Redirect, Response},
    routing::get,
};
use lantern_client::Wallet;
use lantern_merchant::Merchant;
use serde_json::json;
use std::{path::Path, sync::Arc};
use tower_http::services::ServeDir;

/// Where the browser wallet is served.
pub const WALLET_PATH: &str = "/wallet/";

/// The whole site. `browser_wallet` is the folder that it was built into, if it was.
pub fn router(
    merchant: Arc<Merchant>,
    faucet: Wallet,
    gateways: &[String],
    indexers: &[String],
    browser_wallet: Option<&Path>,
) -> Router {
    let genesis = faucet.client().network().genesis().clone();
    let unit = 10u64.pow(genesis.decimals.into());
    let mut site = (merchant.router())
        .merge(shop::router(
            merchant,
            unit,
            browser_wallet.is_some(),
            indexers.first().cloned(),
        ))
        .merge(faucet::router(faucet, unit));
    if let Some(folder) = browser_wallet {
        let config = Json(
            json!({ "genesis": genesis, "gateways": gateways, "indexers": indexers, "faucet": "/faucet" }),
        );
        site = site.route(&format!("{WALLET_PATH}config.json"), get(config));
        site = site.route(
            WALLET_PATH.trim_end_matches('/'),
            get(Redirect::temporary(WALLET_PATH)),
        );
        // Otherwise a page that opened the wallet's tab could go on putting links in it.
        let isolate = map_response(async |response: Response| {
            ([("cross-origin-opener-policy", "same-origin")], response)
        });
        let files = Router::new().nest_service(WALLET_PATH, ServeDir::new(folder));
        site = site.merge(files.layer(isolate));
    }
    site
}
