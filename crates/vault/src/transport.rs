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
use reqwest::{Body, Client, NoProxy, Proxy, Request, Url, redirect::Policy};
use std::{env, net::IpAddr, time::Duration};

/// Enough for a parcel at 1 Mbit/s.
const TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Debug)]
pub struct Transport(Client);

impl Transport {
    pub fn new(endpoint: &str) -> reqwest::Result<Self> {
        let name = format!("{}_proxy", endpoint.split(':').next().unwrap_or_default());
        let proxy = env::var(&name).or(env::var(name.to_uppercase()));
        Self::through(endpoint, proxy.ok().filter(|it| !it.is_empty()))
    }

    fn through(endpoint: &str, proxy: Option<String>) -> reqwest::Result<Self> {
        let mut client = Client::builder()
            .no_proxy()
            .redirect(Policy::none())
            .timeout(TIMEOUT);
        if endpoint.starts_with("http:") {
            // Loading the system's roots is slow, and fails where there are none.
            client = client.tls_certs_only([]);
        }
        if let Some(proxy) = proxy.filter(|_| !is_loopback(endpoint)) {
            client = client.proxy(Proxy::all(proxy)?.no_proxy(NoProxy::from_env()));
        }
        client.build().map(Self)
    }
}

fn is_loopback(endpoint: &str) -> bool {
    let url = Url::parse(endpoint).ok();
    let host = url.as_ref().and_then(Url::host_str).unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|it| it.is_loopback())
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

/// Bug Z3109. The bucket's name is never looked up: only the proxy, which is on loopback, is asked for it.
#[tokio::test]
async fn a_bucket_is_reached_through_the_proxy_unless_it_is_on_this_machine() {
    use tokio::{io::AsyncReadExt as _, net::TcpListener};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let first_bytes = async |endpoint: String| {
        let transport = Transport::through(&endpoint, Some(format!("http://{address}"))).unwrap();
        let hear = async {
            let mut bytes = [0; 23];
            let mut caller = listener.accept().await.unwrap().0;
            caller.read_exact(&mut bytes).await.unwrap();
            bytes
        };
        tokio::select! {
            bytes = hear => bytes,
            outcome = transport.0.get(endpoint).send() => panic!("nobody was asked: {outcome:?}"),
        }
    };
    assert_eq!(
        &first_bytes("https://bucket.test".into()).await,
        b"CONNECT bucket.test:443"
    );
    assert!(
        !first_bytes(format!("https://{address}"))
            .await
            .starts_with(b"CONNECT")
    );
}
