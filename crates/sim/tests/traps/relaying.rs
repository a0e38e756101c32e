//! Relayed messages: none is written in vain, strangers cannot crowd out a listed gateway, and the author pays.

use super::*;
use lantern_gateway_rules::{Gateway, Input, Settings};
use lantern_protocol::{
    Millis, Signed, decode, encode,
    wire::{RelayPayload, RelayedMessage, Reply, Request, RequestError, RequestFrame},
};
use std::collections::BTreeSet;

/// The relayed messages that come back under the request `id`, over the next `span`.
fn relayed_messages(cluster: &mut Cluster, id: u64, span: Millis) -> Vec<RelayedMessage> {
    let end = cluster.now() + span;
    let replies = std::iter::from_fn(|| cluster.await_reply(id, end));
    let relayed_messages = replies.filter_map(|(_, reply)| {
        if let Reply::Relayed(relayed) = reply {
            Some(relayed)
        } else {
            None
        }
    });
    relayed_messages.map(|relayed| relayed.statement).collect()
}

/// Validator 0 has heard from no peer for a while.
fn cut_off() -> Cluster {
    let mut cluster = honest_cluster();
    cluster.isolate(0);
    cluster.run(2_000);
    cluster
}

fn addressees(relayed_messages: &[RelayedMessage]) -> BTreeSet<ValidatorId> {
    relayed_messages.iter().map(|relayed| relayed.to).collect()
}

#[test]
fn no_relayed_request_is_written_to_a_peer_that_the_relay_cannot_reach() {
    let mut cluster = cut_off();
    let offer = cluster.tell(cluster.client(), [0], Request::OfferToRelay(vec![0, 2]));

    assert_eq!(
        addressees(&relayed_messages(&mut cluster, offer, 4_000)),
        [2].into()
    );
}

#[test]
fn false_offers_do_not_push_out_a_listed_gateways() {
    let mut cluster = cut_off();
    cluster.list(cluster.client());
    let offer = cluster.tell(cluster.client(), [0], cluster.offer_to_relay());
    cluster.run(100);
    for _ in 0..300 {
        let stranger = cluster.add_client();
        cluster.tell(stranger, [0], cluster.offer_to_relay());
    }
    relayed_messages(&mut cluster, offer, 200);

    assert_eq!(
        addressees(&relayed_messages(&mut cluster, offer, 3_000)),
        [1, 2, 3].into()
    );
}

/// Hands validator 0 a relayed message in which `author` asks for `request`.
fn relay(cluster: &mut Cluster, author: ValidatorId, request: Request) -> u64 {
    let relayed = RelayedMessage {
        generation: 0,
        to: 0,
        payload: encode(&RelayPayload::Request(RequestFrame { id: 1, request })),
    };
    let founding = &cluster.founding;
    let relayed = Signed::new(
        &founding.network,
        author,
        &founding.keys[usize::from(author)],
        relayed,
    );
    cluster.tell(cluster.client(), [0], Request::Relayed(relayed))
}

#[test]
fn a_validator_that_asks_for_much_through_a_relay_uses_up_only_its_own_allowance() {
    // With 16 validators, each may send 2 MB a second through a relay.
    const ALLOWED: usize = 2_048_000;
    let mut cluster = Cluster::new(Founding::new(16, &[100; 4_000], Parameters::default()));
    cluster.run(1_000);
    let manifest = cluster.founding.network.genesis().state.manifest;
    let Some(Reply::Blob(manifest)) = cluster.ask(0, Request::Blob(manifest)) else {
        panic!("no manifest")
    };
    let chunk = decode::<lantern_protocol::Manifest>(&manifest).unwrap()[0];

    let flood: Vec<_> = (0..200)
        .map(|_| relay(&mut cluster, 15, Request::Blob(chunk)))
        .collect();
    cluster.run(50);
    let honest = relay(&mut cluster, 1, Request::Blob(chunk));
    assert_eq!(relayed_messages(&mut cluster, honest, 200).len(), 1);

    let answers: Vec<_> = flood
        .into_iter()
        .flat_map(|id| relayed_messages(&mut cluster, id, 0))
        .collect();
    let bytes: usize = answers.iter().map(|relayed| relayed.payload.len()).sum();
    assert!(
        (1..ALLOWED).contains(&bytes),
        "{bytes} bytes went back to the flooder"
    );
}

/// Z380. Each validator goes by what its peers' clocks last read, and only a relay can bring it newer readings.
#[test]
fn slow_clocks_that_are_set_as_validators_lose_each_other_stop_no_payment() {
    let mut cluster = honest_cluster();
    ALL.iter().for_each(|&id| cluster.skew(id, -10_000));
    cluster.run(6_000);
    for &id in ALL {
        cluster.isolate(id);
        cluster.skew(id, 0);
    }
    cluster.run(30_000);

    // Its own clock alone must not move a validator's time.
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 1);
    let batch = cluster.batch(&[payment]);
    for &id in ALL {
        assert_eq!(cluster.vote(id, &batch), Err(RequestError::Early));
    }

    let network = cluster.founding.network.clone();
    let submit = Input::Submit {
        client: 1,
        ticket: 1,
        transfers: vec![payment].verified(&network).unwrap(),
    };
    let mut gateway = Gateway::new(network, Settings::default(), 1);
    gateway.handle(cluster.time(cluster.client()), submit);
    let (mut ids, end) = (BTreeSet::new(), cluster.now() + 10_000);
    while ALL.iter().any(|&id| cluster.account(id, ALICE).next == 0) {
        assert!(cluster.now() < end, "the payment never settles");
        cluster.run(5);
        slow_reads::drive(&mut gateway, &mut cluster, &mut ids);
    }
}
