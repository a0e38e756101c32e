//! What a server's connections share.

use crate::{Entrance, Limits, Refusal, connection::Tables};
use axum::{Router, response::Response};
use hyper_util::service::TowerToHyperService;
use std::sync::Arc;

/// For a path, what to say to a request that was taken from the router before it had answered.
pub type Interrupted = fn(&str) -> Option<fn() -> Response>;

/// What all connections share.
pub(crate) struct Site {
    pub router: TowerToHyperService<Router>,
    pub limits: Limits,
    pub entrance: Arc<Entrance>,
    pub interrupted: Interrupted,
    pub tables: Arc<Tables>,
    pub refuse: fn(Refusal) -> Response,
}
