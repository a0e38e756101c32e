//! Payments go straight to their handler. The router's layers would copy and box each one a dozen times, which is a quarter of
//! what a kept connection's request costs. Whatever is not a plain payment, or would be refused, is left to the router.

use super::{
    committee,
    extract::{Body, Charged, parse},
    form::Form,
    routes, tell_idle_limit,
};
use crate::Engine;
use axum::{
    Extension,
    http::{
        HeaderValue, Method,
        header::{ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS},
        request::Parts,
    },
    response::IntoResponse as _,
};
use lantern_http::{Caller, Handling};

pub fn pay(engine: &Engine, caller: &Caller, parts: &Parts, body: &[u8]) -> Option<Handling> {
    let is_payment = parts.method == Method::POST && parts.uri.path() == "/v1/transfers";
    if !is_payment || !committee::can_verify(engine, parts.uri.query()) {
        return None;
    }
    let signed = Body(parse(body).ok()?);
    let (engine, caller) = (Charged(engine.for_client(caller.client())), caller.clone());
    let (own, follows) = (engine.0.clone(), committee::follows(parts.uri.query()));
    let (form, version) = (Form::accepted_by(&parts.headers), parts.version);

    Some(Box::pin(async move {
        let answer = routes::pay(engine, Extension(caller), form, signed).await;
        let mut response = committee::unless_outdated(&own, follows, answer.into_response());
        for name in [ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS] {
            (response.headers_mut()).insert(name, HeaderValue::from_static("*"));
        }
        tell_idle_limit(version, response).await
    }))
}
