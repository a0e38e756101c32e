//! What reads cost a validator, and that its shortcuts for busy accounts miss nothing. The client is a listed gateway.

use super::*;
use lantern_protocol::{Nonce, Query, Read, wire::Request};
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::sync::mpsc::{Sender, channel};

fn begin_a_read(cluster: &mut Cluster) {
    let (nonce, account) = (Nonce::default(), cluster.founding.address(SHOP));
    let read = Read::new(vec![Query { nonce, account }]);
    cluster.tell(cluster.client(), 0..4, Request::Read(read));
    cluster.run(50);
}

/// Bug Z5501.
#[test]
fn locks_that_are_with_their_gateway_are_not_listed_one_by_one() {
    const PAYERS: usize = 500;
    let mut cluster = Cluster::new(Founding::new(4, &[100; 4 + PAYERS], Parameters::default()));
    cluster.list(cluster.client());
    let pay = |payer| cluster.founding.transfer(4 + payer, 0, SHOP, 1);
    let batch = cluster.batch(&Vec::from_iter((0..PAYERS).map(pay)));
    let certificate = cluster.collect(&batch, ALL, &[]);
    begin_a_read(&mut cluster);
    let bytes = cluster.validator(0).waiting_read_bytes();
    assert!((1..4 * PAYERS).contains(&bytes), "{bytes}");

    cluster.tell(cluster.client(), 0..4, Request::Certify(certificate));
    assert_eq!(
        cluster.read(SHOP, ALL).unwrap().amount,
        100 + PAYERS as u128
    );
}

/// Validator 2 lacks Bob's first payment, and so refuses his second. The liar's vote certifies that one, in secret.
#[test]
fn a_lock_that_its_batchs_certificate_left_out_is_waited_for() {
    let mut cluster = cluster();
    cluster.list(cluster.client());
    scatter(&mut cluster);
    let first = cluster.founding.transfer(BOB, 0, BOB, 1);
    let receipt = pocket(&mut cluster, &[first], &[0, 1]);
    for voter in [0, 1] {
        cluster.deliver(voter, receipt.clone()).unwrap();
    }
    let pay = |(payer, sequence)| cluster.founding.transfer(payer, sequence, SHOP, 10);
    let batch = cluster.batch(&[(ALICE, 0), (BOB, 1)].map(pay));
    let shown = cluster.collect(&batch, HONEST, &[]);
    cluster.tell(cluster.client(), 0..3, Request::Certify(shown));
    cluster.deliver(2, receipt).unwrap();
    assert_eq!(cluster.account(2, SHOP).balance, 10);

    cluster.heal();
    assert_eq!(cluster.read(SHOP, HONEST).unwrap().amount, 20);
}

/// It takes each push whole, and says how many peers that was for.
struct Counting(Box<dyn Machine>, Sender<usize>);

impl Machine for Counting {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
        while let Some(push) = self.0.take_push() {
            self.1.send(push.to.len()).unwrap();
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Bug Z5501.
#[test]
fn peers_that_are_due_the_same_page_share_one_push() {
    let mut cluster = honest_cluster();
    let (sender, pushes) = channel();
    cluster.wrap(0, |inner| Box::new(Counting(inner, sender)));
    cluster.list(cluster.client());
    cluster.run(2_000);
    begin_a_read(&mut cluster);
    assert_eq!(Vec::from_iter(pushes.try_iter()), [3]);
}
