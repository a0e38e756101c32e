//! One gateway, over HTTP. Whatever it sends is bounded in size, and none of it is checked here.

use crate::{Error, Hint};
use lantern_protocol::{
    Equivocation,
    api::{Code, Problem},
};
use reqwest::{RequestBuilder, Response, StatusCode, Url, redirect::Policy};
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt::Display, sync::Arc, time::Duration};

/// The most that a gateway may send as one answer, message or event.
pub const MAX_ANSWER: usize = 64 << 20;

/// How long a connection may be silent before it counts as dead. An idle feed speaks twice as often. A gateway
/// holds a transfer for longer only while validators are stalled, and then the same bytes are sent again.
pub const SILENCE: Duration = Duration::from_secs(12);

/// How long to leave a gateway alone after a miss, unless it asks for longer.
pub const PAUSE: Duration = Duration::from_millis(200);

/// An attempt that got nothing that could be believed.
#[derive(Debug)]
pub struct Miss {
    pub hint: Hint,
    /// When this gateway is worth asking again, if ever.
    pub retry: Option<Duration>,
    /// What it offered as proof of a conflict.
    pub proof: Option<Box<Equivocation>>,
}

#[derive(Clone, Debug)]
pub struct Gateway {
    pub url: Arc<str>,
    http: reqwest::Client,
    /// Whether another gateway is still trying what this one is about to be asked.
    pub is_copy: bool,
}

impl Gateway {
    pub fn all(urls: &[impl AsRef<str>]) -> Result<Vec<Self>, Error> {
        let urls: Vec<_> = urls.iter().map(|url| url.as_ref().trim_end_matches('/')).collect();
        let first = urls.first().ok_or(Error::NoGateway)?;
        let valid = |url: &str| Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
        if let Some(url) = urls.iter().find(|url| !valid(url)) {
            return Err(Error::Url(url.to_string()));
        }
        let mut http = reqwest::Client::builder().redirect(Policy::none()).read_timeout(SILENCE).http1_only();
        if urls.iter().all(|url| url.starts_with("http:")) {
            // Loading the system's roots is slow, and fails where there are none.
            http = http.tls_certs_only([]);
        }
        if urls.iter().all(|url| url.starts_with("http://127.0.0.1:")) {
            // A proxy named in the environment would look for this machine's gateway on its own.
            http = http.no_proxy();
        }
        let http = http.build().map_err(|error| Error::Url(format!("{first} ({error})")))?;
        Ok(urls.iter().map(|&url| Self { url: url.into(), http: http.clone(), is_copy: false }).collect())
    }

    /// The `path` to send transfers to.
    pub fn sending(&self, path: &str) -> String {
        format!("{path}{}", if self.is_copy { "?copy=true" } else { "" })
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Miss> {
        self.body(self.send(self.request(path), StatusCode::OK).await?).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Miss> {
        let request = self.http.post(format!("{}{path}", self.url)).json(body);
        self.body(self.send(request, StatusCode::OK).await?).await
    }

    /// A `GET` of `path`, still to be sent.
    pub fn request(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url))
    }

    /// Sends `request`. Any status but the `expected` one is a miss.
    pub async fn send(&self, request: RequestBuilder, expected: StatusCode) -> Result<Response, Miss> {
        let response = request.send().await.map_err(|error| self.broke(&error))?;
        if response.status() == expected {
            return Ok(response);
        }
        let status = response.status();
        let problem: Problem = self.body(response).await.map_err(|_| self.miss(format!("HTTP {status}")))?;
        let retry = problem.retry.then(|| problem.retry_after_ms.unwrap_or(0));
        Err(Miss { proof: problem.proof, ..self.refused(problem.code, &problem.detail, retry) })
    }

    async fn body<T: DeserializeOwned>(&self, mut response: Response) -> Result<T, Miss> {
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(|error| self.broke(&error))? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_ANSWER {
                return Err(self.lied("it is too long"));
            }
        }
        serde_json::from_slice(&body).map_err(|_| self.lied("it is malformed"))
    }

    /// A miss that may pass.
    pub fn miss(&self, detail: impl Display) -> Miss {
        let hint = Hint { gateway: self.url.to_string(), code: None, detail: detail.to_string() };
        Miss { hint, retry: Some(PAUSE), proof: None }
    }

    /// The connection failed. Only the innermost cause says anything useful.
    pub fn broke(&self, error: &dyn std::error::Error) -> Miss {
        error.source().map_or_else(|| self.miss(error), |cause| self.broke(cause))
    }

    /// Its answer does not verify, so it is not asked this again.
    pub fn lied(&self, why: impl Display) -> Miss {
        Miss { retry: None, ..self.miss(format!("its answer was rejected: {why}")) }
    }

    /// It gave a reason, without proof.
    pub fn refused(&self, code: Code, detail: &str, retry_after_ms: Option<u32>) -> Miss {
        // A liar's words end up on someone's terminal.
        let detail: String = detail.chars().filter(|letter| !letter.is_control()).take(300).collect();
        let hint =
            Hint { gateway: self.url.to_string(), code: Some(code), detail: format!("it says {detail:?}") };
        let retry = retry_after_ms.map(|ms| Duration::from_millis(ms.into()).clamp(PAUSE, 10 * PAUSE));
        Miss { hint, retry, proof: None }
    }
}
