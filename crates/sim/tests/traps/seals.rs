//! A seal certifies runs again. So a liar must get no signature for one that is not certified, no stock of seals, and no way to erase a receipt.

use super::*;
use lantern_protocol::{
    Batch, Certificate, DoubleVote, Entry, Millis, Position, SealOffer, Shortfall, Transfer, Vote,
    wire::{Reply, Request, RequestError},
};
use lantern_sim::Conditions;
use lantern_validator_rules::{DiskPressure, Effect, Input, Machine, Time, Validator};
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

    fn take_signatures(&self) -> Vec<Vote> {
        let signature = |input| match &input {
            Input::Reply(_, frame) if let Reply::Vote { vote, .. } = &frame.reply => {
                Some(vote.clone())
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
    Entry::Batch(batch, Certificate { header, votes })
}

/// The seal of `transfers` that has these `votes`.
fn seal(issued: Millis, transfers: &[Transfer], mut votes: Vec<Vote>) -> Entry {
    let batch = Batch::to_seal(issued, transfers.to_vec()).unwrap();
    let header = batch.header();
    votes.sort_by_key(|vote| vote.voter);
    Entry::Batch(batch.into(), Certificate { header, votes })
}

/// The liar offers `transfer` as being of `entry`.
fn offer(cluster: &mut Cluster, entry: &Entry, transfer: Transfer) {
    offer_run(cluster, entry, &[transfer]);
}

fn offer_run(cluster: &mut Cluster, entry: &Entry, run: &[Transfer]) {
    let offer = SealOffer {
        issued: cluster.time(LIAR).wall,
        parts: vec![(entry.id(&cluster.founding.network), run.to_vec())],
    };
    let entries = vec![entry.clone()];
    cluster.wrap(LIAR, |inner| Box::new(Server(inner, entries, Vec::new())));
    cluster.tell(LIAR, 0..3, Request::OfferSeal(offer));
}

/// How many sign such an offer.
fn signers(cluster: &mut Cluster, heard: &Heard, entry: &Entry, transfer: Transfer) -> usize {
    offer(cluster, entry, transfer);
    cluster.run(500);
    assert_eq!(cluster.violations(), [""; 0]);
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

/// A receipt for the second transfer alone would be valid, and would never settle if the liar kept back the first.
#[test]
fn a_run_without_its_start_gets_no_signature() {
    let (mut cluster, heard) = gated(false);
    let run = [0, 1].map(|sequence| cluster.founding.transfer(ALICE, sequence, SHOP, 1));
    let entry = stock(&cluster, &run);
    // The second time, the signers have notes of the entry.
    for _ in 0..2 {
        assert_eq!(signers(&mut cluster, &heard, &entry, run[1].transfer), 0);
    }
    offer_run(&mut cluster, &entry, entry.transfers());
    cluster.run(500);
    assert_eq!(heard.take_signatures().len(), 3);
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
fn a_signers_restart_gives_a_liar_only_one_more_signature() {
    let (mut cluster, heard) = gated(false);
    let offer = |cluster: &mut Cluster, sequence| {
        let paid = cluster.founding.transfer(ALICE, sequence, SHOP, 1);
        let entry = stock(cluster, &[paid]);
        signers(cluster, &heard, &entry, paid.transfer)
    };
    assert_eq!(offer(&mut cluster, 0), 3);
    cluster.crash(0);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert_eq!([1, 2].map(|sequence| offer(&mut cluster, sequence)), [1, 0]);
}

/// Bug Z1240. Each new address takes half of what is left, so a few that are first in each turn leave none of the allowance.
#[test]
fn sixteen_addresses_keep_out_no_receipt() {
    let (mut cluster, _) = gated(false);
    let founding = cluster.founding.clone();
    let rival = cluster.batch(&[founding.transfer(ALICE, 0, RIVAL, 7)]);
    cluster.vote(0, &rival).unwrap();
    let receipt = pocket(
        &mut cluster,
        &[founding.transfer(ALICE, 0, SHOP, 7)],
        &[1, 2],
    );
    let strangers: Vec<_> = (0..16).map(|_| cluster.add_client()).collect();
    let turn = founding.network.parameters().checkpoint_turn_ms;

    let mut sequences = 0..;
    let is_taken = (0..3).any(|_| {
        cluster.run(turn + 100 - cluster.time(0).wall % turn);
        for &stranger in &strangers {
            for sequence in sequences.by_ref().take(80) {
                let entry = stock(&cluster, &[founding.transfer(BOB, sequence, BOB, 1)]);
                cluster.tell(stranger, 0..3, Request::Deliver(entry));
            }
            cluster.run(20);
        }
        (0..25).any(|second| {
            cluster.run(1_000);
            cluster.deliver(second % 3, receipt.clone()).is_ok()
        })
    });
    cluster.run(turn);
    cluster.deliver(0, receipt).unwrap();
    assert!(is_taken, "the receipt was refused for three turns");
}

/// For how many turns a gateway has Alice's receipt refused, if in each it first brings two of each of so many `payers`.
fn wait_behind(payers: usize) -> Option<usize> {
    let conditions = Conditions {
        gate: true,
        allowances: Some((0, 64 << 10)),
        ..Conditions::default()
    };
    let founding = Founding::new(4, &vec![100; 4 + payers], Parameters::default());
    let mut cluster = Cluster::stopped(founding, conditions, 0).started();
    overhear(&mut cluster);
    cluster.list(cluster.client());
    let turn = cluster.founding.network.parameters().checkpoint_turn_ms;
    let is_taken = |cluster: &mut Cluster, payer| {
        let next = cluster.account(0, payer).next;
        let batch = cluster.batch(&[cluster.founding.transfer(payer, next, SHOP, 1)]);
        let certificate = cluster.collect(&batch, &[], &[1, 2, 3]);
        (cluster.deliver(0, Cluster::receipt(&batch, 0, &certificate))).is_ok()
    };

    (0..8).position(|_| {
        cluster.run(turn + 100 - cluster.time(0).wall % turn);
        for nth in 0..2 * payers {
            is_taken(&mut cluster, 4 + nth % payers);
        }
        is_taken(&mut cluster, ALICE)
    })
}

/// Bug Z1240's twin: all of a gateway's customers are one source, so it took only one address.
#[test]
fn a_gateways_other_customers_keep_out_no_receipt_for_good() {
    let turns = wait_behind(64);
    assert!(matches!(turns, Some(1..=3)), "it waited {turns:?} turns");
}

/// Bug Z1600.
#[test]
#[should_panic(expected = "the receipt waited for over a turn")]
fn a_stock_of_many_payers_delays_no_receipt() {
    let turns = wait_behind(128).expect("it is taken in the end");
    assert!(turns <= 1, "the receipt waited for over a turn");
}

/// The test speaks in validator 0's name. Only the first two offers are of runs as votes certified them.
#[test]
fn the_watch_sees_an_honest_validator_sign_for_what_is_not_certified() {
    let (mut cluster, _) = gated(false);
    let [first, second, rival] = [(0, SHOP), (1, SHOP), (0, RIVAL)]
        .map(|(sequence, to)| cluster.founding.transfer(ALICE, sequence, to, 1));
    let entry = stock(&cluster, &[first, second]);
    let id = entry.id(&cluster.founding.network);
    cluster.deliver(0, entry).unwrap();

    let seen = [&[first, second][..], &[first], &[second], &[rival]].map(|run| {
        let offer = SealOffer {
            issued: cluster.time(0).wall,
            parts: vec![(id, run.iter().map(|signed| signed.transfer).collect())],
        };
        cluster.tell(0, [LIAR], Request::OfferSeal(offer));
        cluster.violations().len()
    });
    assert_eq!(seen, [0, 0, 1, 2]);
}

#[test]
fn a_seal_passes_the_gate_only_while_it_is_fresh() {
    let (mut cluster, _) = gated(false);
    let founding = cluster.founding.clone();
    let pay = |sequence| founding.transfer(ALICE, sequence, ALICE, 1).transfer;
    let transfers: Vec<_> = (0..500).map(pay).collect();
    let with_liars = |issued, shortfalls: &[Shortfall]| {
        let header = Batch::to_seal(issued, transfers.clone()).unwrap().header();
        let key = &founding.keys[usize::from(LIAR)];
        let liars = Vote::new(&founding.network, LIAR, key, &header, shortfalls.to_vec());
        let honest = (1..3).map(|id| founding.blind_vote(id, &header));
        seal(issued, &transfers, honest.chain([liars]).collect())
    };
    let seal = |issued| with_liars(issued, &[]);
    let now = cluster.time(0).wall;
    for issued in [now - 20_000, now + 20_000] {
        assert_eq!(cluster.deliver(0, seal(issued)), Err(RequestError::Busy));
    }
    let part = with_liars(
        now,
        &[Shortfall {
            run: 0,
            accepted: 1,
        }],
    );
    assert_eq!(cluster.deliver(0, part), Err(RequestError::Busy));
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
fn a_sealed_payment_is_read_and_has_its_receipt_in_the_feed() {
    for archives in [false, true] {
        let (mut cluster, _) = gated(archives);
        let entry = stock(&cluster, &[cluster.founding.transfer(ALICE, 0, SHOP, 7)]);
        cluster.deliver(0, entry).unwrap();
        assert_eq!(cluster.read(SHOP, HONEST).unwrap().amount, 7);
        assert_eq!(cluster.count(0, Event::Sealed), 1);
        cluster.run(1_000);
        assert_eq!(shops_feed(&mut cluster), (1, false));

        cluster.crash(1);
        cluster.start(1);
        assert_eq!(cluster.account(1, SHOP).balance, 7);
    }
}

/// Bug Z1242. If everyone else holds the transfer, no feed lists its seal, so only the maker can bring it.
#[test]
fn a_maker_that_has_filled_the_room_for_parking_can_still_send_what_frees_it() {
    let conditions = Conditions {
        gate: true,
        parked_bytes: Some(500),
        ..Conditions::default()
    };
    let mut cluster = Cluster::stopped(founding_of_four(), conditions, 0).started();
    overhear(&mut cluster);
    let send = |cluster: &mut Cluster, sequences: std::ops::Range<u64>| {
        let (founding, issued) = (cluster.founding.clone(), cluster.time(LIAR).wall);
        let pay = |sequence| founding.transfer(ALICE, sequence, SHOP, 1).transfer;
        let run: Vec<_> = sequences.map(pay).collect();
        let header = Batch::to_seal(issued, run.clone()).unwrap().header();
        let votes = (1..4).map(|id| founding.blind_vote(id, &header)).collect();
        cluster.tell(LIAR, [0], Request::Deliver(seal(issued, &run, votes)));
        cluster.run(20);
    };
    for sequences in [1..20, 20..21, 21..22] {
        send(&mut cluster, sequences);
    }
    assert_eq!(cluster.validator(0).status().parked, 20, "it is slowed");
    cluster.run(5_000);
    send(&mut cluster, 0..1);
    settles(&mut cluster, &[0], SHOP, 21);
}

/// Validator 1 logs nothing, but must see the entry in order to sign.
#[test]
fn a_seal_is_made_though_a_signers_disk_is_full() {
    let (mut cluster, _) = gated(false);
    let entry = stock(&cluster, &[cluster.founding.transfer(ALICE, 0, SHOP, 7)]);
    cluster.cramp(1, DiskPressure::Full);
    cluster.deliver(0, entry).unwrap();
    settles(&mut cluster, &[0, 2], SHOP, 7);
    assert_eq!(cluster.account(1, SHOP).balance, 0);
}

/// A restart ends the maker's offer.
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
            let batch = Batch::new(1, run.collect(), Default::default()).unwrap();
            let header = batch.header();
            let votes = (1..4)
                .map(|id| cluster.founding.blind_vote(id, &header))
                .collect();
            let entry = Entry::Batch(batch.into(), Certificate { header, votes });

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
    let mut signatures = Vec::new();
    for _ in 0..50 {
        cluster.run(10);
        signatures.extend(heard.take_signatures());
        assert!(gate || signatures.is_empty(), "a seal was signed");
        if signatures.len() == HONEST.len() {
            let seal = seal(issued, &transfers, signatures.clone());
            cluster.tell(LIAR, 0..3, Request::Deliver(seal));
            break;
        }
    }
    assert_eq!(signatures.len() == HONEST.len(), gate);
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

/// Bug Z471.
#[test]
fn a_liar_erases_no_receipt_where_seals_are_signed() {
    a_receipt_outlasts_a_liars_seal(true);
}

/// Bug Z471, where nobody can finish the payment, and only the liar ever has its first certificate.
#[test]
fn a_contested_payers_sealed_payment_has_a_receipt_everywhere_that_accuses_nobody() {
    let (mut cluster, heard) = gated(false);
    let network = cluster.founding.network.clone();
    let [paid, rival] = [SHOP, RIVAL].map(|to| cluster.founding.transfer(ALICE, 0, to, 7));
    let [batch, rivals] = [paid, rival].map(|signed| cluster.batch(&[signed]));
    let lost = Cluster::receipt(&rivals, 0, &cluster.collect(&rivals, &[0], &[]));
    let entry = Entry::Batch(
        batch.batch.clone(),
        cluster.collect(&batch, &[1, 2], &[LIAR]),
    );

    let issued = cluster.time(LIAR).wall;
    offer(&mut cluster, &entry, paid.transfer);
    cluster.run(500);
    assert_eq!(cluster.account(0, SHOP).balance, 0);
    let seal = seal(issued, &[paid.transfer], heard.take_signatures());
    cluster.tell(LIAR, 0..3, Request::Deliver(seal));
    settles(&mut cluster, HONEST, SHOP, 7);
    cluster.crash(LIAR);
    cluster.run(2_000);

    for &id in HONEST {
        cluster.crash(id);
        cluster.start(id);
        joins(&mut cluster, id);
        let reply = cluster.ask(id, Request::Receipt(paid.transfer.slot()));
        let Some(Reply::Receipt(receipt)) = reply else {
            panic!("validator {id} has no receipt: {reply:?}");
        };
        receipt.verify(&network).unwrap();
        assert_eq!(*receipt.transfer(), paid.transfer);

        // Validator 0 voted for the rival, and then signed the seal.
        assert_eq!(receipt.certificate.votes[0].voter, 0);
        assert_eq!(DoubleVote::between(&lost, &receipt).count(), 0);
    }
}
