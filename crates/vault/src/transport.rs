//! Carries a bucket's requests. The library's own transport would switch on HTTP/2 for every client in the binary, and follow
//! redirects to other hosts.

use crate::listing::without_odd_names;
use http_body_util::{BodyExt as _, Limited};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use reqwest::{Body, Client, Request, redirect::Policy};
use std::time::Duration;

/// Enough for a parcel at 1 Mbit/s.
const TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Debug)]
pub struct Transport(Client);

impl Transport {
    pub fn new(endpoint: &str) -> reqwest::Result<Self> {
        let mut client = Client::builder()
            .no_proxy()
            .redirect(Policy::none())
            .timeout(TIMEOUT);
        if endpoint.starts_with("http:") {
            // Loading the system's roots is slow, and fails where there are none.
            client = client.tls_certs_only([]);
        }
        client.build().map(Self)
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request = Request::try_from(request.map(Body::wrap)).map_err(|it| failed(&it))?;
        let is_listing = request
            .url()
            .query_pairs()
            .any(|(name, _)| name == "list-type");
        let response = self.0.execute(request).await.map_err(|it| failed(&it))?;

        let (head, body) = http::Response::from(response).into_parts();
        let body = Limited::new(body, crate::Parcel::MAX_BYTES);
        let mut body = HttpResponseBody::new(body.map_err(|it| failed(&*it)));
        if is_listing {
            body = without_odd_names(&String::from_utf8_lossy(&body.bytes().await?)).into();
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}

/// Only the innermost cause of a failed request says anything useful.
fn failed(error: &dyn std::error::Error) -> HttpError {
    match error.source() {
        Some(cause) => failed(cause),
        None => HttpError::new_boxed(HttpErrorKind::Unknown, error.to_string().into()),
    }
}
