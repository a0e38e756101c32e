//! A vault in a bucket, which is played by a server on loopback.

use super::*;
use axum::{
    Router,
    http::{HeaderMap, StatusCode},
};

async fn vault_at(bucket: Router) -> Vault {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/receipts", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, bucket).into_future());
    Vault::open(&url.parse().unwrap(), Digest::default(), Access::Read).unwrap()
}

/// Q5.
#[tokio::test]
async fn odd_names_in_a_bucket_hide_nothing() {
    let list = async || {
        let mut xml = String::from("<ListBucketResult>");
        for name in ["Icon&#13;", "a\u{1}b", "plain", "/", ".."] {
            xml += &format!(
                "<Contents><Key>net/{name}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
                 <CommonPrefixes><Prefix>net/{name}/</Prefix></CommonPrefixes>"
            );
        }
        xml + "</ListBucketResult>"
    };
    let vault = vault_at(Router::new().fallback(list)).await;
    let hours = vault.hours().await.unwrap();
    assert_eq!(hours, [Hour("plain".into())]);
    assert_eq!(
        vault.parcels(&hours[0]).await.unwrap(),
        [ParcelName("net/plain".into())]
    );
}

/// Q7.
#[tokio::test]
async fn a_bucket_that_demands_a_checksum_takes_a_parcel() {
    let put = async |headers: HeaderMap| match headers.contains_key("x-amz-checksum-sha256") {
        true => Ok([("etag", "\"1\"")]),
        false => Err(StatusCode::BAD_REQUEST),
    };
    let vault = vault_at(Router::new().fallback(put)).await;
    vault.put(Parcel::default(), 0, 0, 0).await.unwrap();
}

/// Y23.
#[test]
fn a_key_may_end_in_a_line_break_and_one_within_it_is_named() {
    assert_eq!(key_in(KEY_ID, "KEY\r\n").unwrap(), "KEY");
    let refusal = key_in(KEY_ID, "one\ntwo").unwrap_err().to_string();
    assert!(refusal.contains(KEY_ID) && !refusal.contains("two"));
}

/// A vault whose listing has this many pages, each with one long name.
async fn vault_of_pages(pages: usize) -> Vault {
    let list = move |uri: axum::http::Uri| async move {
        let mut pairs = uri.query().unwrap().split('&');
        let token = pairs.find_map(|pair| pair.strip_prefix("continuation-token="));
        let page = token.map_or(1, |token| token.parse::<usize>().unwrap() + 1);
        let more = match page < pages {
            true => format!("<NextContinuationToken>{page}</NextContinuationToken>"),
            false => String::new(),
        };
        let name = "x".repeat(1 << 20);
        format!(
            "<ListBucketResult><CommonPrefixes><Prefix>net/{page}{name}/</Prefix></CommonPrefixes>{more}</ListBucketResult>"
        )
    };
    vault_at(Router::new().fallback(list)).await
}

/// Z1843.
#[tokio::test]
async fn a_listing_is_followed_over_pages_but_not_for_ever() {
    assert_eq!(vault_of_pages(3).await.hours().await.unwrap().len(), 3);
    let hours = vault_of_pages(150).await.hours().await;
    let refusal = hours.map(|hours| hours.len()).unwrap_err().to_string();
    assert!(refusal.contains("too long"), "{refusal}");
}
