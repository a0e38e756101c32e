//! Logging in. A session is a cookie that names a key and a time, with a MAC over both and over the key's hash.
//!
//! A session holds at every instance. It ends when its key is revoked, its time is up, or the books note that it has
//! logged out. Every form carries a token that is derived from the cookie, so another site cannot submit one.

use super::{ACT, HOME};
use crate::{Config, Error, Merchant, Scope, caller::Caller, http::Service, now};
use askama::Template;
use axum::{
    Form,
    extract::{FromRequestParts, Query, State},
    http::{
        Method, StatusCode,
        header::{COOKIE, SET_COOKIE},
        request::Parts,
    },
    response::{Html, IntoResponse, Redirect, Response},
};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::Url;
use serde::Deserialize;
use sha2::Sha256;
use std::sync::Arc;
use subtle::ConstantTimeEq;

const NAME: &str = "lantern_session";
const LOGIN: &str = "/dashboard/login";

/// One working day.
const LIFETIME_SECONDS: u64 = 8 * 3600;

/// Someone who has logged in.
pub struct Session {
    pub caller: Caller,
    /// What their forms must carry.
    pub token: String,
    expires: u64,
}

impl Session {
    fn from_cookie(config: &Config, cookie: &str) -> Option<Self> {
        let mut fields = cookie.split('.');
        let name = fields.next()?;
        let expires: u64 = fields.next()?.parse().ok()?;
        let caller = Caller::all(config).find(|caller| caller.name() == name)?;

        let is_genuine = is_same(cookie, &cookie_for(config, &caller, expires));
        (is_genuine && now() < expires && caller.has(Scope::Read)).then(|| Self {
            token: mac(config, &format!("form {cookie}")),
            caller,
            expires,
        })
    }

    /// What the books call it. This is no secret.
    fn name(&self) -> String {
        format!("{}.{}", self.caller.name(), self.expires)
    }

    pub fn check(&self, token: &str) -> Result<(), Error> {
        let refusal = Error::Forbidden(
            "Nothing was done, since this form is from another session. Open the page again."
                .into(),
        );
        is_same(token, &self.token).then_some(()).ok_or(refusal)
    }
}

impl FromRequestParts<Arc<Merchant>> for Session {
    type Rejection = Response;

    async fn from_request_parts(
        parts: &mut Parts,
        merchant: &Arc<Merchant>,
    ) -> Result<Self, Response> {
        let headers = parts.headers.get_all(COOKIE).iter();
        let cookies = headers.flat_map(|header| header.to_str().unwrap_or_default().split(';'));
        let session = cookies
            .filter_map(|cookie| cookie.trim().strip_prefix(NAME)?.strip_prefix('='))
            .find_map(|cookie| Self::from_cookie(&merchant.config, cookie));
        if let Some(session) = session {
            let has_ended = merchant.books.is_logged_out(&session.name()).await;
            if !has_ended.map_err(IntoResponse::into_response)? {
                return Ok(session);
            }
        }
        if parts.uri.path() == ACT {
            let refusal =
                "Nothing was done, since your session had ended. Log in, and do it again.";
            return Err((
                StatusCode::UNAUTHORIZED,
                login_page(merchant, &Next::default(), Some(refusal)),
            )
                .into_response());
        }
        let asked = parts.uri.path_and_query().map_or(HOME, |it| it.as_str());
        if parts.method != Method::GET || asked == HOME {
            return Err(Redirect::to(LOGIN).into_response());
        }
        let url = Url::parse_with_params("http://any", [("next", asked)]).expect("this is a URL");
        let login = format!("{LOGIN}?{}", url.query().unwrap_or_default());
        Err(Redirect::to(&login).into_response())
    }
}

/// The page that was asked for before the login.
#[derive(Default, Deserialize)]
pub struct Next {
    #[serde(default)]
    next: String,
}

impl Next {
    /// Anyone can write such a link, so it leads nowhere but to the dashboard.
    fn path(&self) -> &str {
        let is_plain = self.next.bytes().all(|byte| byte.is_ascii_graphic());
        match self.next.starts_with(HOME) && is_plain {
            true => &self.next,
            false => HOME,
        }
    }
}

fn cookie_for(config: &Config, caller: &Caller, expires: u64) -> String {
    let claim = format!("{}.{expires}", caller.name());
    let tag = mac(config, &format!("session {claim} {}", caller.0.sha256));
    format!("{claim}.{tag}")
}

fn mac(config: &Config, text: &str) -> String {
    let key = Hmac::<Sha256>::new_from_slice(config.api_key.as_bytes());
    let key = key.expect("HMAC takes a key of any length");
    hex::encode(key.chain_update(text).finalize().into_bytes())
}

fn is_same(given: &str, expected: &str) -> bool {
    given.as_bytes().ct_eq(expected.as_bytes()).into()
}

fn set_cookie(config: &Config, value: &str, seconds: u64, then: &str) -> Response {
    let secure = if config.public_url.starts_with("https://") {
        "; Secure"
    } else {
        ""
    };
    let cookie = format!(
        "{NAME}={value}; Path=/dashboard; Max-Age={seconds}; HttpOnly; SameSite=Strict{secure}"
    );
    ([(SET_COOKIE, cookie)], Redirect::to(then)).into_response()
}

#[derive(Template)]
#[template(path = "dashboard/login.html")]
struct Login<'a> {
    name: &'a str,
    next: &'a str,
    refusal: Option<&'a str>,
}

fn login_page(merchant: &Merchant, next: &Next, refusal: Option<&str>) -> Html<String> {
    let (name, next) = (&merchant.config.name, next.path());
    Html(
        Login {
            name,
            next,
            refusal,
        }
        .to_string(),
    )
}

pub async fn form(State(merchant): Service, Query(next): Query<Next>) -> Html<String> {
    login_page(&merchant, &next, None)
}

#[derive(Deserialize)]
pub struct Credentials {
    key: String,
    #[serde(flatten)]
    next: Next,
}

pub async fn log_in(
    State(merchant): Service,
    Form(Credentials { key, next }): Form<Credentials>,
) -> Response {
    let config = &merchant.config;
    let refusal = match Caller::by_secret(config, key.trim()) {
        Some(caller) if caller.has(Scope::Read) => {
            let cookie = cookie_for(config, &caller, now() + LIFETIME_SECONDS * 1000);
            return set_cookie(config, &cookie, LIFETIME_SECONDS, next.path());
        }
        Some(_) => "This key lacks the scope “read”, which the dashboard needs.",
        None => "This is not one of the service's keys.",
    };
    (
        StatusCode::UNAUTHORIZED,
        login_page(&merchant, &next, Some(refusal)),
    )
        .into_response()
}

pub async fn log_out(State(merchant): Service, session: Session) -> Result<Response, Error> {
    merchant
        .books
        .log_out(&session.name(), session.expires)
        .await?;
    Ok(set_cookie(&merchant.config, "", 0, LOGIN))
}
