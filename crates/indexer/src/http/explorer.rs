//! The explorer: a static page that uses only the public API, and verifies receipts in the browser.
//!
//! Its source is `sdk/typescript/explorer`. The built files are committed, so that building this crate needs no
//! Node, and `scripts/test-typescript` fails if they are stale.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

/// The browser itself refuses any outside request, any inline script, and any frame around the page.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 4] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../explorer/index.html"),
    ),
    (
        "/main.js",
        "text/javascript",
        include_str!("../../explorer/main.js"),
    ),
    (
        "/style.css",
        "text/css",
        include_str!("../../explorer/style.css"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../../explorer/icon.svg"),
    ),
];

pub fn router() -> Router {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, kind, text)| {
            let headers = [
                (CONTENT_TYPE, kind),
                (CONTENT_SECURITY_POLICY, POLICY),
                (X_CONTENT_TYPE_OPTIONS, "nosniff"),
                // The names carry no version, so an upgrade must not meet a cached script.
                (CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, text)))
        })
}
