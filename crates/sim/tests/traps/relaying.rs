//! Relayed messages: none is written in vain, strangers cannot crowd out a listed gateway, and the author pays.

use super::*;
use lantern_protocol::{
    Millis, Signed, decode, encode,
    wire::{Ask, Letter, Mail, Reply, Request},
};
use std::collections::BTreeSet;

/// The letters that come back under the ask `id`, over the next `span`.
fn letters(cluster: &mut Cluster, id: u64, span: Millis) -> Vec<Letter> {
    let end = cluster.now() + span;
    let replies = std::iter::from_fn(|| cluster.await_reply(id, end));
    let letters = replies.filter_map(|(_, reply)| {
        if let Reply::Letter(letter) = reply {
            Some(letter)
        } else {
            None
        }
    });
    letters.map(|letter| letter.statement).collect()
}

/// Validator 0 has heard from no peer for a while.
fn cut_off() -> Cluster {
    let mut cluster = honest_cluster();
    cluster.isolate(0);
    cluster.run(2_000);
    cluster
}

fn addressees(letters: &[Letter]) -> BTreeSet<ValidatorId> {
    letters.iter().map(|letter| letter.to).collect()
}

#[test]
fn no_letter_is_written_to_a_peer_that_the_relay_cannot_reach() {
    let mut cluster = cut_off();
    let offer = cluster.tell(cluster.client(), [0], Request::Relay(vec![0, 2]));

    assert_eq!(addressees(&letters(&mut cluster, offer, 4_000)), [2].into());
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
    letters(&mut cluster, offer, 200);

    assert_eq!(
        addressees(&letters(&mut cluster, offer, 3_000)),
        [1, 2, 3].into()
    );
}

/// Hands validator 0 a letter in which `author` asks for `request`.
fn relay(cluster: &mut Cluster, author: ValidatorId, request: Request) -> u64 {
    let letter = Letter {
        to: 0,
        mail: encode(&Mail::Ask(Ask { id: 1, request })),
    };
    let founding = &cluster.founding;
    let letter = Signed::new(
        &founding.network,
        author,
        &founding.keys[usize::from(author)],
        letter,
    );
    cluster.tell(cluster.client(), [0], Request::Letter(letter))
}

#[test]
fn a_validator_that_asks_for_much_by_letter_uses_up_only_its_own_allowance() {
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
    assert_eq!(letters(&mut cluster, honest, 200).len(), 1);

    let answers: Vec<_> = flood
        .into_iter()
        .flat_map(|id| letters(&mut cluster, id, 0))
        .collect();
    let bytes: usize = answers.iter().map(|letter| letter.mail.len()).sum();
    assert!(
        (1..ALLOWED).contains(&bytes),
        "{bytes} bytes went back to the flooder"
    );
}
