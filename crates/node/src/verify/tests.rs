use super::*;
use crate::Config;
use lantern_protocol::{
    Digest, Genesis, Member, SecretKey, Signature, Signed, SignedBatch, SignedTransfer, State, Transfer,
    encode, wire::Letter,
};

fn key(validator: u8) -> SecretKey {
    SecretKey::from_seed(&[validator; 32])
}

fn hub() -> Hub {
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: "test".into(),
        test: true,
        decimals: 0,
        epoch: 0,
        validators: (0..4).map(|id| Member { name: id.to_string(), key: key(id).address() }).collect(),
        parameters: <_>::default(),
        supply: 1,
        state: State { transfers: 0, accounts: 1, manifest: Digest::default() },
    };
    Hub::new(Config::default(), Network::new(genesis).unwrap().into())
}

fn dial(source: u64, connection: u64) -> Arc<Inlet> {
    Inlet::new(
        Lane { class: Class::Stranger, source, connection },
        Origin::Caller(None, Outbox::new(1 << 20)),
    )
}

fn next(hub: &Hub) -> Unverified {
    hub.unverified.pop(None).ok().flatten().unwrap()
}

/// The fine for an invalid message.
fn fine_for(hub: &Hub, inlet: &Arc<Inlet>, bytes: Vec<u8>) -> Duration {
    inlet.receive(hub, bytes, [None, None]);
    assert!(verify(hub, next(hub)).is_none());
    inlet.take_fine()
}

#[test]
fn a_carrier_is_not_fined_for_what_a_letters_writer_put_in_it() {
    let (hub, carrier) = (hub(), dial(0, 0));
    let letter = Signed::new(&hub.network, 3, &key(3), Letter { to: 0, mail: vec![0xff] });
    let forged = Signed { signer: 2, ..letter.clone() };
    let ask = |letter| encode(&Ask { id: 0, request: Request::Letter(letter) });
    assert_eq!(fine_for(&hub, &carrier, ask(letter)), Duration::ZERO);
    assert!(fine_for(&hub, &carrier, ask(forged)) >= LEAST_FINE);
}

#[test]
fn a_forger_that_dials_again_still_goes_last() {
    let (hub, forger, other) = (hub(), 0, 1);
    fine_for(&hub, &dial(forger, 0), vec![0xff]);
    dial(forger, 1).receive(&hub, vec![0xff], [None, None]);
    // Together these are charged far more than the forgery took, and less than its fine.
    let inlet = dial(other, 2);
    (0..100).for_each(|_| inlet.receive(&hub, vec![0; 40_000], [None, None]));
    assert!((0..100).all(|_| next(&hub).inlet.lane.source == other));
}

#[test]
fn a_batch_is_known_by_one_byte_of_its_ask() {
    let key = SecretKey::from_seed(&[1; 32]).address();
    let transfer =
        Transfer { sender: key, sequence: 0, recipient: key, amount: 1, reference: <_>::default() };
    let batch = SignedBatch::new(0, vec![SignedTransfer { transfer, signature: Signature::default() }]);
    assert!(is_batch(&encode(&Ask { id: u64::MAX, request: Request::Vote(batch.unwrap()) })));
    assert!(!is_batch(&encode(&Ask { id: 0, request: Request::Status })));
}
