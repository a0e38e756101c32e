//! One gateway, over HTTP. Whatever it sends is bounded in size, and none of it is checked here.

use super::{connections::Connections, record::Record};
use crate::{Error, Hint, UrlKind};
use lantern_protocol::{
    Equivocation, Network, Receipt, SignedTransfer,
    api::{BINARY, Code, Problem},
    decode,
};
use mime::Mime;
use reqwest::{
    RequestBuilder, Response, StatusCode, Url,
    header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HeaderValue},
};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::Arc,
    time::Duration,
};

/// The most that a gateway may send as one answer, message or event.
pub const MAX_ANSWER: usize = 64 << 20;

/// How long to leave a gateway alone after a miss, unless it asks for longer.
pub const PAUSE: Duration = Duration::from_millis(200);

/// A gateway that asks for this long a wait lacks a validator that may never return. One call does not wait for that.
const TOO_LONG_TO_WAIT_MS: u32 = 30_000;

/// An attempt that got nothing that could be believed.
#[derive(Debug)]
pub struct Miss {
    pub hint: Hint,
    /// When this gateway is worth asking again, if ever.
    pub retry: Option<Duration>,
    /// What it offered as proof of a conflict.
    pub proof: Option<Box<Equivocation>>,
}

impl Miss {
    /// [`Self::retry`], within bounds, since a Byzantine gateway could name any delay.
    pub fn pause(&self) -> Option<Duration> {
        self.retry.map(|asked| asked.clamp(PAUSE, 10 * PAUSE))
    }
}

/// Keeps the hint that is more worth reporting. A conflict or an expired receipt comes first,
/// because callers act on those, and a Byzantine gateway must not be able to hide one behind
/// another excuse. Any reason comes before a failure to answer.
pub fn keep_weightier(kept: &mut Hint, new: Hint) {
    let weight = |hint: &Hint| match hint.code {
        Some(Code::Conflict) => 3,
        Some(Code::ReceiptExpired) => 2,
        Some(_) => 1,
        None => 0,
    };
    if weight(&new) >= weight(kept) {
        *kept = new;
    }
}

/// An answer, in the form that it came in.
pub enum Form<T> {
    Binary(Vec<u8>),
    Json(T),
}

#[derive(Clone, Debug)]
pub struct Gateway {
    pub url: Arc<str>,
    pub record: Record,
    pub(super) network: Arc<Network>,
    /// Indexers are not told which committee the client knows.
    is_indexer: bool,
    connections: Arc<Connections>,
    /// Marked as sensitive, so that `Debug` does not show it.
    authorization: Option<HeaderValue>,
}

impl Gateway {
    pub(super) fn all(
        urls: &[impl AsRef<str>],
        network: &Arc<Network>,
    ) -> Result<Vec<Self>, Error> {
        let urls: Vec<_> = urls
            .iter()
            .map(|url| url.as_ref().trim_end_matches('/'))
            .collect();
        let first = urls.first().ok_or(Error::NoGateway)?;
        let valid =
            |url: &str| Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
        if let Some(url) = urls.iter().find(|url| !valid(url)) {
            return Err(Error::Url(url.to_string()));
        }

        let mut clients = BTreeMap::new();
        for kind in BTreeSet::from_iter(urls.iter().map(|url| UrlKind::of(url))) {
            let connections = Connections::new(kind);
            let connections = connections.map_err(|error| Error::Url(format!("{first} ({error})")));
            clients.insert(kind, Arc::new(connections?));
        }
        Ok(urls
            .iter()
            .zip(Record::series())
            .map(|(&url, record)| Self {
                record,
                url: url.into(),
                network: network.clone(),
                is_indexer: false,
                connections: clients[&UrlKind::of(url)].clone(),
                authorization: None,
            })
            .collect())
    }

    /// The same server, as an indexer.
    pub(super) fn as_indexer(&self) -> Self {
        Self {
            is_indexer: true,
            ..self.clone()
        }
    }

    /// From now on, sends `token` with each request.
    pub fn set_token(&mut self, token: &str) -> Result<(), Error> {
        if !UrlKind::of(&self.url).is_private() {
            let why = "anyone on the way could read it; name that gateway by an https:// URL";
            return Err(Error::Token(self.url.to_string(), why));
        }
        let header = HeaderValue::try_from(format!("Bearer {token}"));
        let header = header.map_err(|_| {
            Error::Token(self.url.to_string(), "it has characters that no token has")
        })?;
        self.authorization.insert(header).set_sensitive(true);
        Ok(())
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Miss> {
        self.body(self.send(self.request(path), StatusCode::OK).await?)
            .await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Miss> {
        let request = self.posting(path, body);
        self.body(self.send(request, StatusCode::OK).await?).await
    }

    /// Asks for the receipt of `signed`.
    pub async fn pay(&self, signed: &SignedTransfer) -> Result<Receipt, Miss> {
        self.receipt(self.posting("/v1/transfers", signed)).await
    }

    /// Sends a `request` for a receipt, in the binary form.
    pub async fn receipt(&self, request: RequestBuilder) -> Result<Receipt, Miss> {
        match self.binary(request).await? {
            Form::Binary(bytes) => decode(&bytes).map_err(|_| self.lied("it is malformed")),
            Form::Json(receipt) => Ok(receipt),
        }
    }

    /// Sends a `request` for an answer in the binary form. A gateway that answers in JSON all the same is understood.
    pub async fn binary<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<Form<T>, Miss> {
        let response = self
            .send(request.header(ACCEPT, BINARY), StatusCode::OK)
            .await?;
        let kind =
            (response.headers().get(CONTENT_TYPE)).and_then(|it| it.to_str().ok()?.parse().ok());
        match kind.as_ref().map(Mime::essence_str) {
            Some(BINARY) => self.bytes(response).await.map(Form::Binary),
            _ => self.body(response).await.map(Form::Json),
        }
    }

    /// A `GET` of `path`, still to be sent.
    pub fn request(&self, path: &str) -> RequestBuilder {
        self.connections.client().get(format!("{}{path}", self.url))
    }

    /// A `POST` of `body` to `path`, still to be sent.
    pub fn posting(&self, path: &str, body: &impl Serialize) -> RequestBuilder {
        self.connections
            .client()
            .post(format!("{}{path}", self.url))
            .json(body)
    }

    /// Sends `request`. Any status but the `expected` one is a miss.
    pub async fn send(
        &self,
        request: RequestBuilder,
        expected: StatusCode,
    ) -> Result<Response, Miss> {
        let response = self.respond(request).await?;
        if response.status() == expected {
            return Ok(response);
        }
        Err(self.problem(response).await)
    }

    /// The response to `request`, whatever its status.
    pub async fn respond(&self, request: RequestBuilder) -> Result<Response, Miss> {
        let committee = || Some(self.network.committee().number()).filter(|&it| it > 0);
        // Once keys have changed, a gateway serves only those who say that they know.
        if let Some(again) = request.try_clone().filter(|_| committee().is_none()) {
            let response = self.exchange(again).await?;
            if response.status() != StatusCode::UPGRADE_REQUIRED {
                return Ok(response);
            }
            self.follow_rosters().await?;
        }
        let committee = committee().filter(|_| !self.is_indexer);
        self.exchange(request.query(&[("committee", committee)]))
            .await
    }

    pub(super) async fn exchange(&self, mut request: RequestBuilder) -> Result<Response, Miss> {
        if let Some(header) = &self.authorization {
            request = request.header(AUTHORIZATION, header.clone());
        }
        let request = request.build().map_err(|error| self.broke(&error))?;
        let response = self.connections.send(&self.url, request).await;
        response.map_err(|error| self.broke(&error))
    }

    /// What a `response` with an unwanted status says.
    pub async fn problem(&self, response: Response) -> Miss {
        let status = response.status();
        let Ok(problem) = self.body::<Problem>(response).await else {
            return self.miss(format!("HTTP {status}"));
        };
        let retry = problem.retry.then(|| problem.retry_after_ms.unwrap_or(0));
        let code = if status.is_server_error() {
            Code::Unavailable
        } else {
            problem.code
        };
        Miss {
            proof: problem.proof,
            ..self.refused(code, &problem.detail, retry)
        }
    }

    pub async fn body<T: DeserializeOwned>(&self, response: Response) -> Result<T, Miss> {
        serde_json::from_slice(&self.bytes(response).await?)
            .map_err(|_| self.lied("it is malformed"))
    }

    pub async fn bytes(&self, mut response: Response) -> Result<Vec<u8>, Miss> {
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(|error| self.broke(&error))? {
            body.extend_from_slice(&chunk);
            if body.len() > MAX_ANSWER {
                return Err(self.lied("it is too long"));
            }
        }
        Ok(body)
    }

    /// A failure that may be temporary.
    pub fn miss(&self, detail: impl Display) -> Miss {
        let hint = Hint {
            gateway: self.url.to_string(),
            code: None,
            detail: detail.to_string(),
        };
        Miss {
            hint,
            retry: Some(PAUSE),
            proof: None,
        }
    }

    /// The connection failed. Only the innermost cause says anything useful.
    pub fn broke(&self, error: &dyn std::error::Error) -> Miss {
        error
            .source()
            .map_or_else(|| self.miss(error), |cause| self.broke(cause))
    }

    /// Its answer does not verify. It is not sent this request again, unless that is a transfer.
    pub fn lied(&self, why: impl Display) -> Miss {
        Miss {
            retry: None,
            ..self.miss(format!("its answer was rejected: {why}"))
        }
    }

    /// It gave a reason, without proof.
    pub fn refused(&self, code: Code, detail: &str, retry_after_ms: Option<u32>) -> Miss {
        // This text is untrusted, and will be printed on someone's terminal.
        let detail: String = detail
            .chars()
            .filter(|relayed| !relayed.is_control())
            .take(300)
            .collect();
        let hint = Hint {
            gateway: self.url.to_string(),
            code: Some(code),
            detail: format!("it says {detail:?}"),
        };
        let retry =
            retry_after_ms.filter(|&ms| ms < TOO_LONG_TO_WAIT_MS || code == Code::Overloaded);
        let retry = retry.map(|ms| Duration::from_millis(ms.into()));
        Miss {
            hint,
            retry,
            proof: None,
        }
    }
}
