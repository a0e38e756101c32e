//! What a server's connections share.

use crate::{Caller, Entrance, Limits, Refusal, connection::Tables};
use axum::{Router, http::request::Parts, response::Response};
use futures_util::future::BoxFuture;
use hyper_util::service::TowerToHyperService;
use std::sync::Arc;

/// For a path, what to say to a request that was taken from the router before it had answered.
pub type Interrupted = fn(&str) -> Option<fn() -> Response>;

/// The work on a request that a [shortcut](crate::Server::with_shortcut) has taken.
pub type Handling = BoxFuture<'static, Response>;

pub(crate) type Shortcut = Box<dyn Fn(&Caller, &Parts, &[u8]) -> Option<Handling> + Send + Sync>;

/// What all connections share.
pub(crate) struct Site {
    pub router: TowerToHyperService<Router>,
    pub shortcut: Shortcut,
    pub limits: Limits,
    pub entrance: Arc<Entrance>,
    pub interrupted: Interrupted,
    pub tables: Arc<Tables>,
    pub refuse: fn(Refusal) -> Response,
}
