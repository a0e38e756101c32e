//! Lantern Pay's gateway.
//!
//! The [`Engine`] drives [`lantern_gateway_rules`] over real links, and any program can embed one to work
//! with validators directly. [`run`] puts the public API of [`lantern_protocol::api`] around it.

mod admin;
mod config;
mod engine;
mod evidence;
mod http;
mod metrics;
mod problem;
mod server;
pub mod trace;

pub use config::{Config, KnownClient, Sibling, Tls};
pub use engine::{Engine, Outcomes, Padding, Pause, Submitter, Subscription};
pub use http::openapi_json;
pub use lantern_gateway_rules::Settings;
pub use server::{Error, Server, run};
