use crate::fake::{genesis, key};
use lantern_client::{LinkError, PaymentLink, ShopKeys};
use lantern_protocol::{Genesis, Network, Reference};
use serde_json::json;

#[test]
fn a_link_survives_the_round_trip_on_its_own_network_alone() {
    let network = Network::new(genesis()).unwrap();
    let link = PaymentLink {
        recipient: key(9).address(),
        amount: Some(1250),
        reference: Some(Reference([7; 16])),
        label: Some("Tea & café, 1+1=2?".into()),
        expires: Some(1),
        shop: None,
    };
    let uri = link.to_uri(&network);
    assert!(uri.starts_with(&format!(
        "lantern:{}?amount=12.50&reference=0707",
        link.recipient
    )));
    assert_eq!(
        PaymentLink::parse(&format!("{uri}&future=1"), &network),
        Ok(link.clone())
    );
    assert!(link.has_expired());

    // Bug Z1825.
    for changed in [uri.to_uppercase(), uri.replace('&', "&amp;")] {
        let read = PaymentLink::parse(&changed, &network).unwrap();
        assert_eq!(
            (read.reference, read.expires),
            (link.reference, link.expires)
        );
    }

    // Bug Z2020.
    for mark in [
        "&#038;",
        "&#x26;",
        "&amp;amp;",
        "&\n",
        "& ",
        "&%20",
        "&\u{200b}",
        "&=\n",
        "&<wbr>",
    ] {
        let read = PaymentLink::parse(
            &uri.replace("&expires", &format!("{mark}expires")),
            &network,
        );
        assert!(matches!(read, Err(LinkError::Parameter(_))), "{mark:?}");
    }
    let tracked = PaymentLink::parse(&format!("{uri}&utm_source=mail&x-v1.2&"), &network);
    assert_eq!(tracked.as_ref(), Ok(&link));

    let other = Network::new(Genesis {
        epoch: 1,
        ..genesis()
    })
    .unwrap();
    assert_eq!(
        PaymentLink::parse(&uri, &other),
        Err(LinkError::Network(network.id()))
    );

    let twice = PaymentLink::parse(&format!("{uri}&amount=99"), &network);
    assert_eq!(twice, Err(LinkError::Parameter("amount".into())));
    assert!(matches!(
        PaymentLink::parse(&uri.replacen("lp1", "lp1q", 1), &network),
        Err(LinkError::Address(_))
    ));
}

fn order() -> PaymentLink {
    PaymentLink {
        recipient: key(0xca).address(),
        amount: Some(1250),
        reference: Some(Reference([7; 16])),
        label: Some("Thé & cake".into()),
        expires: Some(1_800_000_000),
        shop: None,
    }
}

/// To change a format on purpose, run this with `UPDATE_VECTORS=1`.
#[test]
fn the_committed_link_vectors_are_what_this_code_makes_and_judges() {
    let network = Network::new(Genesis {
        asset: "USD".into(),
        test: false,
        parameters: lantern_protocol::Parameters {
            reserve: 1,
            ..Default::default()
        },
        ..genesis()
    })
    .unwrap();

    let keys = ShopKeys {
        link_keys: vec![key(0x50).address(), key(0x51).address()],
    };
    let sign = |link: PaymentLink, seed, path: Option<&str>| {
        let signed = link.signed(
            &network,
            &key(seed),
            "https://tea.example",
            path.map(Into::into),
        );
        signed.unwrap().to_uri(&network)
    };
    let good = sign(order(), 0x51, Some("/orders/42"));
    let bare = PaymentLink {
        recipient: order().recipient,
        ..PaymentLink::default()
    };

    let signed = [good.clone(), sign(bare, 0x50, None)];
    let forged = [
        sign(order(), 0x52, Some("/orders/42")),
        good.replace(
            &order().recipient.to_string(),
            &key(0xb0).address().to_string(),
        ),
        good.replace("12.50", "12.51"),
        good.replace("amount=12.50&", ""),
        good.replace("reference=07", "reference=08"),
        good.replace("cake", "coke"),
        good.replace("expires=18", "expires=19"),
        good.replace("tea.example", "tee.example"),
        good.replace("orders%2F42", "orders%2F43"),
    ];

    let malformed = [
        good.replace("=https", "=http"),
        good.replace("tea.example", "tea.example@evil.example"),
        good.replace("tea.example", "t%D0%B5a.example"),
        good.replace("tea.example", "Tea.example"),
        good.replace("tea.example", "tea.example/shops/evil"),
        good.replace("%2Forders%2F42", ".evil.example"),
        good.replace("signature=", "unknown="),
        good.replace("shop=", "unknown="),
    ];

    let judge = |uri: &String| {
        PaymentLink::parse(uri, &network).map(|link| link.is_signed_by(&network, &keys))
    };
    signed
        .iter()
        .for_each(|uri| assert_eq!(judge(uri), Ok(true), "{uri}"));
    forged
        .iter()
        .for_each(|uri| assert_eq!(judge(uri), Ok(false), "{uri}"));
    malformed
        .iter()
        .for_each(|uri| assert!(judge(uri).is_err(), "{uri}"));

    let mut made = json!({
        "genesis": network.genesis(), "network_id": network.id(), "keys": keys,
        "seeds": [hex::encode([0x50; 32]), hex::encode([0x51; 32])],
        "signed": signed, "forged": forged, "malformed": malformed,
    });
    made.sort_all_objects();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/link-vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{made:#}\n")).unwrap();
    }
    assert_eq!(
        std::fs::read_to_string(path).unwrap(),
        format!("{made:#}\n")
    );
}

#[tokio::test]
async fn a_shop_is_believed_only_about_the_keys_that_it_serves_itself() {
    use axum::{Json, Router, response::Redirect, routing::get};

    async fn serve(site: Router) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let origin = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async { axum::serve(listener, site).await });
        origin
    }
    let network = Network::new(genesis()).unwrap();
    let keys = Json(ShopKeys {
        link_keys: vec![key(0x50).address()],
    });
    let shop = serve(Router::new().route(ShopKeys::PATH, get(keys))).await;
    let elsewhere = Redirect::to(&format!("{shop}{}", ShopKeys::PATH));
    let redirector = serve(Router::new().route(ShopKeys::PATH, get(elsewhere))).await;
    let sign = |seed, origin| order().signed(&network, &key(seed), origin, None).unwrap();

    assert_eq!(order().check_shop(&network).await, Ok(None));
    assert_eq!(
        sign(0x50, &shop).check_shop(&network).await,
        Ok(Some(&*shop))
    );
    assert_eq!(
        sign(0x51, &shop).check_shop(&network).await,
        Err(LinkError::Forged(shop.clone()))
    );
    assert!(matches!(
        sign(0x50, &redirector).check_shop(&network).await,
        Err(LinkError::ShopUnreachable(..))
    ));
}

#[test]
fn odd_spellings_are_read_as_the_typescript_sdk_reads_them() {
    let network = Network::new(genesis()).unwrap();
    let read = |query| {
        let link = format!("lantern:{}?{query}", key(9).address());
        let link = PaymentLink::parse(&link, &network).unwrap();
        (link.amount, link.label.unwrap())
    };
    assert_eq!(read("label=Tea\n"), (None, "Tea".into()));
    let doubled = PaymentLink::parse(&format!("lantern:{}??amount=1", key(9).address()), &network);
    assert_eq!(doubled, Err(LinkError::Parameter("?amount".into())));
    assert_eq!(read("label=%C3%A9%20%١20"), (None, "é %١20".into()));
}

/// Bug J13. A QR code is smallest in capitals, and a phone's keyboard begins with one.
#[test]
fn a_links_scheme_may_be_in_either_case() {
    let (network, address) = (
        crate::fake::Fake::new().network,
        crate::fake::key(8).address(),
    );
    for scheme in ["LANTERN", "Lantern", "WEB+Lantern"] {
        let link = PaymentLink::parse(&format!("{scheme}:{address}"), &network);
        assert_eq!(link.unwrap().recipient, address);
    }
}
