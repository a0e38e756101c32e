use crate::fake::{genesis, key};
use lantern_client::{LinkError, PaymentLink};
use lantern_protocol::{Genesis, Network, Reference};

#[test]
fn a_link_survives_the_round_trip_on_its_own_network_alone() {
    let network = Network::new(genesis()).unwrap();
    let link = PaymentLink {
        recipient: key(9).address(),
        amount: Some(1250),
        reference: Some(Reference([7; 16])),
        label: Some("Tea & café, 1+1=2?".into()),
        expires: Some(1),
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
