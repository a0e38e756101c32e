//! What a tester tried on thinned batches and the meters. `journal/runs/besieging-checkpoints.md` has the rest.

use super::*;
use lantern_protocol::{
    Entry, Position,
    wire::{Reply, Request, RequestError},
};
use lantern_validator_rules::{Defences, Effect, Input, Machine, Time, Validator};
use std::sync::{Arc, Mutex};

const FLOODER: usize = 3;

/// What a validator does with a request for its log.
#[derive(Clone)]
enum Exports {
    Nothing,
    Only(Entry),
    Truly,
}

struct Exporter(Box<dyn Machine>, Arc<Mutex<Exports>>);

impl Machine for Exporter {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        loop {
            let mut effect = self.0.poll()?;
            if let Effect::Reply(_, answer) = &mut effect
                && let Reply::Export(page) = &mut answer.reply
            {
                match &*self.1.lock().unwrap() {
                    Exports::Nothing => continue,
                    Exports::Only(entry) => page.entries = vec![entry.clone()],
                    Exports::Truly => {}
                }
            }
            return Some(effect);
        }
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// How many of Alice's transfers a validator can prove.
fn proved(cluster: &mut Cluster, validator: ValidatorId) -> usize {
    let (mut from, mut slots) = (Position::default(), std::collections::BTreeSet::new());
    loop {
        let Some(Reply::Export(page)) = cluster.ask(validator, Request::Export(from)) else {
            panic!("it exports");
        };
        let transfers = page.entries.iter().flat_map(|entry| entry.transfers());
        let alice = cluster.founding.address(ALICE);
        slots.extend(
            transfers
                .filter(|it| it.sender == alice)
                .map(|it| it.slot()),
        );
        if page.until == page.end {
            return slots.len();
        }
        from = page.until;
    }
}

/// Bug Z4350. The first entry that brings the missing receipts also holds one new transfer, so it is thinned to that.
#[test]
fn an_archive_keeps_the_missing_receipts_of_a_batch_that_it_thins() {
    let mut cluster = honest_cluster();
    (cluster.conditions.archives, cluster.conditions.pruning) = (true, None);
    cluster.crash(0);
    let run = Vec::from_iter((0..90).map(|at| cluster.founding.transfer(ALICE, at, SHOP, 1)));
    let batch = cluster.batch(&run);
    let certificate = cluster.collect(&batch, &[1, 2, 3], &[]);
    (cluster.deliver(1, Entry::Batch(batch.batch, certificate))).unwrap();
    prune(&mut cluster, &[1, 2, 3], 6);

    // Its peers are slow to export, so it installs first.
    let [honest, liar] = [(); 2].map(|()| Arc::new(Mutex::new(Exports::Nothing)));
    for (id, exports) in [
        (1, honest.clone()),
        (2, honest.clone()),
        (LIAR, liar.clone()),
    ] {
        cluster.wrap(id, |inner| Box::new(Exporter(inner, exports)));
    }
    cluster.start(0);
    assert!(cluster.run_until(60_000, |it| it.count(0, Event::Installed) > 0));
    joins(&mut cluster, 0);

    // Two honest validators vote on the old transfers again, and cannot finish the new one.
    cluster.cut(1, 2);
    [1, 2].into_iter().for_each(|id| {
        cluster.cut(0, id);
        cluster.cut(LIAR, id);
    });
    let new = cluster.founding.transfer(SHOP, 0, SHOP, 1);
    let batch = cluster.batch(&[&run[..], &[new]].concat());
    let certificate = cluster.collect(&batch, &[1, 2], &[LIAR]);
    *liar.lock().unwrap() = Exports::Only(Entry::Batch(batch.batch, certificate));
    assert!(cluster.run_until(60_000, |it| it.account(0, SHOP).next == 1));

    *honest.lock().unwrap() = Exports::Truly;
    cluster.heal();
    cluster.run(100_000);
    assert_eq!(proved(&mut cluster, 1), 90);
    assert_eq!(proved(&mut cluster, 0), 90, "the archive lost receipts");
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!(proved(&mut cluster, 0), 90);
}

/// A receipt that no validator has seen. Its votes are signed here, in the voters' names.
fn receipt(cluster: &mut Cluster, wallet: usize, sequence: u64, to: usize) -> Entry {
    let batch = cluster.batch(&[cluster.founding.transfer(wallet, sequence, to, 1)]);
    let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
    Cluster::receipt(&batch, 0, &certificate).into()
}

fn metered(per_second: u16) -> Cluster {
    let founding = Founding::new(4, &[100, 100, 0, 100_000], Parameters::default());
    let mut cluster = Cluster::new(founding);
    let defences = Defences {
        deliveries_per_s: per_second.try_into().unwrap(),
        ..Defences::default()
    };
    (ALL.iter()).for_each(|&id| cluster.defend(id, defences.clone()));
    cluster
}

/// Keeps the strangers' meter of each validator that votes used up, until `is_done`.
fn flood_until(cluster: &mut Cluster, is_done: impl Fn(&Cluster) -> bool) {
    let end = cluster.now() + 15_000;
    loop {
        for id in Vec::from_iter(cluster.validators().filter(|&id| cluster.is_voting(id))) {
            let mut answer = Ok(());
            while answer.is_ok() {
                let next = cluster.account(id, FLOODER).next;
                let flood = receipt(cluster, FLOODER, next, FLOODER);
                answer = cluster.deliver(id, flood).map(drop);
            }
            assert_eq!(answer, Err(RequestError::Busy));
        }
        if is_done(cluster) {
            return;
        }
        assert!(cluster.now() < end, "it starves");
        cluster.run(5);
    }
}

#[test]
fn meters_that_are_used_up_stop_no_finish_and_no_recovery() {
    let mut cluster = metered(1);
    flood_until(&mut cluster, |_| true);
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    cluster.collect(&batch, &[0], &[]);
    let has_paid = |it: &Cluster| ALL.iter().all(|&id| it.account(id, SHOP).balance == 1);
    flood_until(&mut cluster, has_paid);
    cluster.wipe(2);
    cluster.start(2);
    flood_until(&mut cluster, |it| it.is_voting(2) && has_paid(it));
}

/// One client of a gateway delivers 500 new receipts a second. Another gateway tries a merchant's as often as it does in one call.
fn deliver_beside_a_flood(per_second: u16) {
    let mut cluster = metered(per_second);
    scatter(&mut cluster);
    let flooding = cluster.add_client();
    [flooding, cluster.client()]
        .into_iter()
        .for_each(|gateway| cluster.list(gateway));
    let merchants = receipt(&mut cluster, ALICE, 0, SHOP);
    let mut flood = receipt(&mut cluster, FLOODER, 0, FLOODER);

    // The burst is used up first.
    let tries = [10_000, 10_500, 11_500, 13_500].map(|at| at + 77);
    for millis in 0..14_000 {
        if millis % 2 == 0 {
            let next = cluster.account(0, FLOODER).next;
            if flood.transfers()[0].sequence != next {
                flood = receipt(&mut cluster, FLOODER, next, FLOODER);
            }
            cluster.tell(flooding, [0], Request::Deliver(flood.clone()));
        }
        if tries.contains(&millis) {
            cluster.tell(cluster.client(), [0], Request::Deliver(merchants.clone()));
        }
        cluster.run(1);
    }
    assert!(cluster.count(0, Event::Shed) > 0);
    assert_eq!(cluster.account(0, SHOP).balance, 1, "the merchant starves");
}

#[test]
fn a_flood_at_one_gateway_lets_a_merchant_deliver() {
    deliver_beside_a_flood(256);
}

/// Bug Z4353.
#[test]
fn so_it_does_once_operators_have_lowered_the_meter() {
    deliver_beside_a_flood(4);
}
