use super::*;
use crate::Config;
use lantern_protocol::{
    Certificate, Digest, Genesis, Member, SecretKey, Signature, Signed, SignedBatch, SignedTransfer, State,
    Transfer, Vote, encode, wire::Letter,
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
    let gateways = [7, 8].map(|it| key(it).address()).into();
    Hub::new(Config { gateways, ..Config::default() }, Network::new(genesis).unwrap().into())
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

/// A batch with a forged signature, and a vouch for it. Only too many liars could make that, but it shows
/// which check ran.
fn forgery(hub: &Hub, id: u64, voters: u8) -> [Vec<u8>; 2] {
    let sender = key(9).address();
    let transfer = Transfer { sender, sequence: 0, recipient: sender, amount: 1, reference: <_>::default() };
    let signed =
        SignedBatch::new(0, vec![SignedTransfer { transfer, signature: Signature::default() }]).unwrap();
    let vote =
        |voter| Vote::new(&hub.network, u16::from(voter), &key(voter), &signed.batch.header(), Vec::new());
    let vouch = Request::Vouch((0..voters).map(vote).collect());
    [Request::Vote(signed), vouch].map(|request| encode(&Ask { id, request }))
}

fn dial_listed() -> Arc<Inlet> {
    let lane = Lane { class: Class::Gateway, source: 0, connection: 0 };
    Inlet::new(lane, Origin::Caller(None, Outbox::new(1 << 20)))
}

/// Whether the first of `messages` reaches the rules, if all arrive before any is begun.
fn passes(hub: &Hub, inlet: &Arc<Inlet>, messages: impl IntoIterator<Item = Vec<u8>>) -> bool {
    messages.into_iter().for_each(|bytes| inlet.receive(hub, bytes, [None, None]));
    verify(hub, next(hub)).is_some()
}

#[test]
fn a_vouch_spares_a_waiting_batch_its_signatures_however_long_it_waited() {
    let (hub, gateway) = (hub(), dial_listed());
    forgery(&hub, 7, 2).into_iter().for_each(|bytes| gateway.receive(&hub, bytes, [None, None]));
    let stale = Unverified { arrived: Instant::now() - 2 * SHED_AFTER, ..next(&hub) };
    assert!(verify(&hub, stale).is_some());
    assert!(gateway.waiting.lock().is_empty());
}

#[test]
fn a_short_vouch_is_refused_and_fined() {
    let (hub, gateway) = (hub(), dial_listed());
    assert!(!passes(&hub, &gateway, forgery(&hub, 7, 1)));
    assert!(gateway.take_fine() >= LEAST_FINE);
}

#[test]
fn a_strangers_vouch_is_not_used() {
    let hub = hub();
    assert!(!passes(&hub, &dial(0, 0), forgery(&hub, 7, 2)));
}

#[test]
fn a_vouch_for_no_waiting_batch_is_not_kept() {
    let (hub, gateway) = (hub(), dial_listed());
    let [batch, vouch] = forgery(&hub, 7, 2);
    let [_, for_another] = forgery(&hub, 8, 2);
    assert!(!passes(&hub, &gateway, [vouch, batch, for_another]));
    assert!(gateway.waiting.lock().is_empty());
}

/// The batch of a [`forgery`] under id 7, and a certificate for it under `id`.
fn certified(hub: &Hub, id: u64, voters: u8) -> [Vec<u8>; 2] {
    let [batch, vouch] = forgery(hub, 7, voters);
    let [Request::Vote(signed), Request::Vouch(votes)] =
        [&batch, &vouch].map(|it| decode::<Ask>(it).unwrap().request)
    else {
        unreachable!()
    };
    [
        batch,
        encode(&Ask { id, request: Request::Certify(Certificate { header: signed.batch.header(), votes }) }),
    ]
}

/// The next request that reaches the rules.
fn next_request(hub: &Hub) -> Option<Request> {
    let Work::Message(_, Input::Ask(_, ask), ..) = verify(hub, next(hub))? else { unreachable!() };
    Some(ask.into_inner().request)
}

#[test]
fn a_waiting_batch_and_its_last_certificate_are_settled_with_no_vote() {
    let (hub, gateway) = (hub(), dial_listed());
    certified(&hub, 7, 3).into_iter().for_each(|bytes| gateway.receive(&hub, bytes, [None, None]));
    assert!(matches!(next_request(&hub), Some(Request::Deliver(Entry::Batch(..)))));
    assert!(matches!(hub.unverified.pop(Some(Instant::now())), Ok(None)));
}

#[test]
fn that_certificate_is_checked() {
    let (hub, gateway) = (hub(), dial_listed());
    assert!(!passes(&hub, &gateway, certified(&hub, 7, 2)));
    assert!(gateway.take_fine() >= LEAST_FINE);
}

#[test]
fn a_certificate_that_is_not_the_last_or_that_comes_late_keeps_its_place() {
    for id in [7, 8] {
        let (hub, gateway) = (hub(), dial_listed());
        let [batch, certificate] = certified(&hub, id, 3);
        gateway.receive(&hub, batch, [None, None]);
        let begun = (id == 7).then(|| next_request(&hub));
        gateway.receive(&hub, certificate, [None, None]);
        assert_eq!(begun.unwrap_or_else(|| next_request(&hub)), None, "the forgery is found");
        assert!(matches!(next_request(&hub), Some(Request::Certify(_))));
    }
}

#[test]
fn a_gateway_that_the_rules_are_behind_on_holds_up_only_itself() {
    let hub = hub();
    let caller = |class, source| {
        Inlet::new(Lane { class, source, connection: 0 }, Origin::Caller(None, Outbox::new(1 << 20)))
    };
    let [liar, honest] = [0, 1].map(|source| caller(Class::Gateway, source));
    let send =
        |inlet: &Arc<Inlet>, request| inlet.receive(&hub, encode(&Ask { id: 0, request }), [None, None]);
    let waiting = || hub.unverified.pop(Some(Instant::now())).ok().flatten().map(|it| it.inlet.lane);

    // Behind asks that are slow to answer, this can wait for the rules as long as its sender likes.
    send(&liar, Request::Padding(vec![0; 2 << 20]));
    let ahead = verify(&hub, next(&hub));
    send(&liar, Request::Status);
    for other in [honest, caller(Class::Peer, 0)] {
        send(&other, Request::Status);
        assert_eq!((waiting(), waiting()), (Some(other.lane), None));
    }
    drop(ahead);
    assert_eq!(waiting(), Some(liar.lane));
}
