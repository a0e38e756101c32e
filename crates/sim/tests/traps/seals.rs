//! Seals settle transfers without their certificates. So a liar must get no signature for one that is not certified, and no stock of them.

use super::*;
use lantern_protocol::{
    Entry, Position, Seal, SealClaim, SealOffer, Signed, Transfer,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::Conditions;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::sync::{Arc, Mutex};

/// All that the liar has been sent.
#[derive(Clone, Default)]
pub struct Heard(Arc<Mutex<Vec<Input>>>);

/// A liar that only listens.
struct Listener(Box<dyn Machine>, Heard);

impl Machine for Listener {
    fn handle(&mut self, _: Time, input: Input) {
        self.1.0.lock().unwrap().push(input);
    }

    fn poll(&mut self) -> Option<Effect> {
        None
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

pub fn overhear(cluster: &mut Cluster) -> Heard {
    let heard = Heard::default();
    cluster.corrupt(LIAR, None);
    cluster.wrap(LIAR, |inner| Box::new(Listener(inner, heard.clone())));
    heard
}

impl Heard {
    pub fn reply_to(&self, id: u64) -> Option<Reply> {
        self.0.lock().unwrap().iter().find_map(|input| match input {
            Input::Reply(_, frame) if frame.id == id => Some(frame.reply.clone()),
            _ => None,
        })
    }

    fn take_signatures(&self) -> Vec<Signed<SealClaim>> {
        let signature = |input| match &input {
            Input::Request(_, frame) if let Request::SignedSeal(signed) = &frame.request => {
                Some(signed.clone())
            }
            _ => None,
        };
        self.0
            .lock()
            .unwrap()
            .drain(..)
            .filter_map(signature)
            .collect()
    }
}

/// Three honest validators that log nothing that only one peer lists, and a liar that listens.
fn gated(archives: bool) -> (Cluster, Heard) {
    let allowances = Some((0, 64 << 10));
    let conditions = Conditions {
        gate: true,
        allowances,
        archives,
        ..Conditions::default()
    };
    let founding = Founding::new(4, &[100, 100, 0, 0], Parameters::default());
    let mut cluster = Cluster::stopped(founding, conditions, 0).started();
    let heard = overhear(&mut cluster);
    (cluster, heard)
}

/// An entry for `transfers` that no validator has heard of. The test signs its votes.
fn stock(cluster: &Cluster, transfers: &[SignedTransfer]) -> Entry {
    let batch = cluster.batch(transfers).batch;
    let header = batch.header();
    let votes = (1..4)
        .map(|id| cluster.founding.blind_vote(id, &header))
        .collect();
    Entry::Batch(batch, lantern_protocol::Certificate { header, votes })
}

/// The liar offers `transfer` as being of `entry`.
fn offer(cluster: &mut Cluster, entry: &Entry, transfer: Transfer) {
    let offer = SealOffer {
        issued: cluster.time(LIAR).wall,
        parts: vec![(entry.id(&cluster.founding.network), vec![transfer])],
    };
    let entries = vec![entry.clone()];
    cluster.wrap(LIAR, |inner| Box::new(Server(inner, entries, Vec::new())));
    cluster.tell(LIAR, 0..3, Request::OfferSeal(offer));
}

/// How many sign such an offer.
fn signers(cluster: &mut Cluster, heard: &Heard, entry: &Entry, transfer: Transfer) -> usize {
    offer(cluster, entry, transfer);
    cluster.run(500);
    heard.take_signatures().len()
}

/// A liar that answers every fetch with these entries.
struct Server(Box<dyn Machine>, Vec<Entry>, Vec<Effect>);

impl Machine for Server {
    fn handle(&mut self, now: Time, input: Input) {
        match &input {
            Input::Request(caller, frame) if matches!(frame.request, Request::Fetch(_)) => {
                let (id, reply) = (frame.id, Reply::Entries(self.1.clone()));
                let answer = lantern_protocol::wire::ReplyFrame { id, reply };
                self.2.push(Effect::Reply(caller.connection, answer));
            }
            _ => self.0.handle(now, input),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.2.pop()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn a_rival_of_a_settled_or_parked_transfer_gets_no_signature() {
    for sequence in [0, 1] {
        let (mut cluster, heard) = gated(false);
        let [paid, rival] =
            [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, sequence, to, 100));
        let entry = stock(&cluster, &[paid]);
        for &id in HONEST {
            cluster.deliver(id, entry.clone()).unwrap();
        }
        assert_eq!(signers(&mut cluster, &heard, &entry, rival.transfer), 0);
        assert_eq!(signers(&mut cluster, &heard, &entry, paid.transfer), 3);
    }
}

#[test]
fn a_transfer_that_its_batchs_certificate_leaves_out_gets_no_signature() {
    let (mut cluster, heard) = gated(false);
    let [paid, unfunded] = [ALICE, RIVAL].map(|from| cluster.founding.transfer(from, 0, SHOP, 1));
    let batch = cluster.batch(&[paid, unfunded]);
    let entry = Entry::Batch(batch.batch.clone(), cluster.collect(&batch, HONEST, &[]));
    assert_eq!(signers(&mut cluster, &heard, &entry, unfunded.transfer), 0);
    assert_eq!(signers(&mut cluster, &heard, &entry, paid.transfer), 3);
}

#[test]
fn a_liar_that_hides_a_seal_gets_no_other_until_that_is_stale() {
    let (mut cluster, heard) = gated(false);
    let offer = |cluster: &mut Cluster, wallet| {
        let paid = cluster.founding.transfer(wallet, 0, SHOP, 1);
        let entry = stock(cluster, &[paid]);
        signers(cluster, &heard, &entry, paid.transfer)
    };
    assert_eq!(
        [ALICE, BOB].map(|wallet| offer(&mut cluster, wallet)),
        [3, 0]
    );
    cluster.run(20_000);
    heard.take_signatures();
    assert_eq!(offer(&mut cluster, BOB), 3);
    assert_eq!(cluster.account(0, SHOP).balance, 0);
}

#[test]
fn a_seal_passes_the_gate_only_while_it_is_fresh() {
    let (mut cluster, _) = gated(false);
    let founding = cluster.founding.clone();
    let pay = |sequence| founding.transfer(ALICE, sequence, ALICE, 1).transfer;
    let transfers: Vec<_> = (0..500).map(pay).collect();
    let seal = |issued| {
        let claim = SealClaim::new(issued, &transfers);
        let sign = |id| {
            (
                id,
                Signed::new(
                    &founding.network,
                    id,
                    &founding.keys[usize::from(id)],
                    claim,
                )
                .signature,
            )
        };
        let (transfers, signatures) = (transfers.clone(), (1..4).map(sign).collect());
        Entry::Seal(Box::new(Seal {
            issued,
            transfers,
            signatures,
        }))
    };
    let now = cluster.time(0).wall;
    for issued in [now - 20_000, now + 20_000] {
        assert_eq!(cluster.deliver(0, seal(issued)), Err(RequestError::Busy));
    }
    cluster.deliver(0, seal(now)).unwrap();
    assert!(cluster.run_until(2_000, |cluster| cluster.account(1, ALICE).next == 500));
}

/// The receipts that validator 1 lists for the shop, and whether it says that some are missing.
fn shops_feed(cluster: &mut Cluster) -> (usize, bool) {
    let accounts = vec![cluster.founding.address(SHOP)];
    let from = Position::default();
    match cluster.ask(1, Request::Payments { accounts, from }) {
        Some(Reply::Payments(page)) => (page.bundles.len(), page.gap),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_sealed_payment_is_read_and_shown_as_a_gap_and_an_archive_still_gets_its_receipt() {
    for archives in [false, true] {
        let (mut cluster, _) = gated(archives);
        let entry = stock(&cluster, &[cluster.founding.transfer(ALICE, 0, SHOP, 7)]);
        cluster.deliver(0, entry).unwrap();
        assert_eq!(cluster.read(SHOP, HONEST).unwrap().amount, 7);
        assert_eq!(cluster.count(0, Event::Sealed), 1);
        cluster.run(1_000);
        assert_eq!(shops_feed(&mut cluster), (archives.into(), true));

        cluster.crash(1);
        cluster.start(1);
        assert_eq!(cluster.account(1, SHOP).balance, 7);
    }
}

/// A restart ends the maker's offer, and the permits by which a signer knows what it has settled.
#[test]
fn a_seal_is_made_though_its_maker_restarts_and_a_signer_has_forgotten_the_transfer() {
    let (mut cluster, _) = gated(false);
    let paid = cluster.founding.transfer(ALICE, 0, SHOP, 7);
    cluster.isolate(1);
    for holder in [0, 1] {
        cluster.deliver(holder, stock(&cluster, &[paid])).unwrap();
    }
    cluster.run(3_000);
    assert!(cluster.count(2, Event::Noted) > 0);
    assert_eq!(cluster.account(2, SHOP).balance, 0);

    for holder in [0, 1] {
        cluster.crash(holder);
        cluster.start(holder);
    }
    cluster.heal();
    settles(&mut cluster, HONEST, SHOP, 7);
}

/// The liar has everyone fetch Bob's payments to himself, until not even the least entry of its own is let in.
fn spend_the_liars_allowance(cluster: &mut Cluster) {
    let first = cluster.founding.transfer(BOB, 0, BOB, 1).transfer;
    for length in [lantern_protocol::MAX_RUN as u64, 128, 16, 1] {
        for _ in 0..320 {
            let next = cluster.account(0, BOB).next;
            let run = (next..next + length).map(|sequence| Transfer { sequence, ..first });
            let batch = lantern_protocol::Batch::new(1, run.collect(), Default::default()).unwrap();
            let header = batch.header();
            let votes = (1..4)
                .map(|id| cluster.founding.blind_vote(id, &header))
                .collect();
            let entry = Entry::Batch(
                batch.into(),
                lantern_protocol::Certificate { header, votes },
            );

            // A false offer has its entry fetched, and leaves no signature outstanding.
            offer(cluster, &entry, Transfer { amount: 2, ..first });
            cluster.run(100);
            if cluster.account(0, BOB).next == next {
                break;
            }
        }
    }
}

/// Alice pays the shop honestly. The liar collects the votes too, has her payment sealed, and sends the seal ahead of her certificate.
fn a_receipt_outlasts_a_liars_seal(gate: bool) {
    let conditions = Conditions {
        gate,
        archives: true,
        ..Conditions::default()
    };
    let founding = Founding::new(4, &[100, 100, 0, 0], Parameters::default());
    let mut cluster = Cluster::stopped(founding, conditions, 0).started();
    let (heard, founding) = (overhear(&mut cluster), cluster.founding.clone());
    spend_the_liars_allowance(&mut cluster);
    let paid = founding.transfer(ALICE, 0, SHOP, 7);
    let batch = cluster.batch(&[paid]);
    let entry = Entry::Batch(batch.batch.clone(), cluster.collect(&batch, HONEST, &[]));

    let (issued, transfers) = (cluster.time(LIAR).wall, vec![paid.transfer]);
    offer(&mut cluster, &entry, paid.transfer);
    let mut signatures = std::collections::BTreeMap::new();
    for _ in 0..50 {
        cluster.run(10);
        signatures.extend(
            heard
                .take_signatures()
                .iter()
                .map(|one| (one.signer, one.signature)),
        );
        assert!(gate || signatures.is_empty(), "a seal was signed");
        if signatures.len() == HONEST.len() {
            let signatures = signatures.into_iter().collect();
            let seal = Box::new(Seal {
                issued,
                transfers,
                signatures,
            });
            cluster.tell(LIAR, 0..3, Request::Deliver(Entry::Seal(seal)));
            break;
        }
    }
    cluster.run(50);

    for &id in HONEST {
        cluster.deliver(id, entry.clone()).unwrap();
    }
    cluster.run(5_000);
    settles(&mut cluster, HONEST, SHOP, 7);
    let shows_it = |&id| {
        let (accounts, from) = (vec![founding.address(SHOP)], Position::default());
        let page = cluster.ask(id, Request::Payments { accounts, from });
        matches!(page, Some(Reply::Payments(page)) if !page.bundles.is_empty())
    };
    assert!(
        HONEST.iter().any(shows_it),
        "no honest validator has the receipt"
    );
}

/// Bug Z472: seals were signed even where the gate was off.
#[test]
fn a_liar_erases_no_receipt_under_the_rules_that_ship() {
    a_receipt_outlasts_a_liars_seal(false);
}

/// Bug Z471, which keeps the gate off.
#[test]
#[should_panic(expected = "no honest validator has the receipt")]
fn a_liar_erases_no_receipt_where_seals_are_signed() {
    a_receipt_outlasts_a_liars_seal(true);
}
