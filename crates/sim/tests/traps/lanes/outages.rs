//! Z1016. An outage does not use up the first try of a lock that may never settle.

use super::*;
use lantern_protocol::wire::RequestError;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};

/// Every validator votes for `signed` just as an outage begins, and refuses its `rival`. Nobody is shown the certificate.
fn certify_into_outage(
    outage: u64,
    make: fn(&Founding) -> (SignedTransfer, Option<SignedTransfer>),
) -> Cluster {
    let mut cluster = silent();
    let (signed, rival) = make(&cluster.founding);
    scatter(&mut cluster);
    pocket(&mut cluster, &[signed], HONEST);
    for (&voter, rival) in HONEST.iter().zip(rival.into_iter().cycle()) {
        assert!(refusal(&mut cluster, voter, rival).is_some());
    }
    cluster.run(outage);
    cluster.heal();
    cluster
}

#[test]
fn the_first_read_after_an_outage_counts_a_certified_opening() {
    for outage in [3_000, 10_000, 70_000] {
        let mut cluster = certify_into_outage(outage, |it| (it.opening(ALICE, 1, 35), None));
        let counters = cluster.read(ALICE, HONEST).expect("the read ends").counters;
        assert_eq!((rows(&cluster, 0).len(), counters.undecided), (5, false));
    }
}

#[test]
fn and_a_certified_payment_whose_rival_all_refused() {
    let rivals = |it: &Founding| {
        (
            it.transfer(ALICE, 0, SHOP, 10),
            Some(it.transfer(ALICE, 0, RIVAL, 1)),
        )
    };
    assert_eq!(read(&mut certify_into_outage(70_000, rivals), SHOP).0, 15);

    let mut unread = certify_into_outage(70_000, rivals);
    assert!(unread.run_until(10_000, |cluster| cluster.account(0, SHOP).balance == 15));
}

/// Answers its peers, and until this time gets none of their answers.
struct CannotDial(Box<dyn Machine>, u64);

impl Machine for CannotDial {
    fn handle(&mut self, now: Time, input: Input) {
        if now.steady >= self.1 || !matches!(input, Input::Reply(..)) {
            self.0.handle(now, input);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// The shop's opening is certified and withheld. For 70 s validator 2 refuses it, since it lacks the payment that funds it.
fn certify_past_a_laggard(catches_up: bool) -> (Cluster, SignedTransfer) {
    certify_past_a_lag_of(70_000, catches_up)
}

fn certify_past_a_lag_of(lag: u64, catches_up: bool) -> (Cluster, SignedTransfer) {
    let mut cluster = silent();
    let until = cluster.time(2).steady + lag + 5_000;
    cluster.wrap(2, |inner| Box::new(CannotDial(inner, until)));
    let funding = cluster.founding.transfer(ALICE, 0, SHOP, 500);
    let funded = pocket(&mut cluster, &[funding], &[0, 1]);
    for id in [0, 1] {
        cluster.deliver(id, funded.clone()).unwrap();
    }
    let opening = cluster.founding.opening(SHOP, 1, 35);
    pocket(&mut cluster, &[opening], &[0, 1]);
    cluster.run(lag);
    assert_eq!(cluster.account(2, SHOP).balance, RESERVE);
    if catches_up {
        cluster.run(5_000);
        cluster.deliver(2, funded).unwrap();
    }
    (cluster, opening)
}

/// Bug Z1701.
#[test]
fn a_read_or_a_lookup_ends_the_backoff_of_an_opening() {
    for is_read in [true, false] {
        let (mut cluster, opening) = certify_past_a_laggard(true);
        if is_read {
            cluster.read(SHOP, HONEST);
        } else {
            cluster.look_up(0, opening.transfer.slot());
        }
        assert!(cluster.run_until(5_000, |cluster| rows(cluster, 0).len() == 5));
    }
}

#[test]
fn the_first_read_after_a_voter_has_caught_up_counts_a_certified_opening() {
    let (mut cluster, _) = certify_past_a_laggard(true);
    assert!(!read(&mut cluster, SHOP).1, "the read passed over it");
}

#[test]
fn the_first_lookup_waits_for_a_try_however_recent_the_last_was() {
    for lag in (1..=10).map(|step| 2_000 * step) {
        let (mut cluster, opening) = certify_past_a_lag_of(lag, true);
        assert!(!is_denied(&mut cluster, opening), "after {lag} ms");
    }
}

/// Why validator 0 shows no receipt, if it shows none.
fn look_up(cluster: &mut Cluster, signed: SignedTransfer) -> Option<RequestError> {
    match cluster.look_up(0, signed.transfer.slot()) {
        Some(Reply::Rejected(why)) => Some(why),
        _ => None,
    }
}

/// Whether it neither shows the receipt nor has the lookup wait.
fn is_denied(cluster: &mut Cluster, signed: SignedTransfer) -> bool {
    look_up(cluster, signed).is_some_and(|why| why != RequestError::Busy)
}

#[test]
fn nor_is_its_receipt_denied() {
    let (mut cluster, opening) = certify_past_a_laggard(true);
    for _ in 0..30 {
        assert!(!is_denied(&mut cluster, opening));
        cluster.run(100);
    }
    assert_eq!(rows(&cluster, 0).len(), 5);
}

/// Bug Z1701.
#[test]
fn a_certified_openings_receipt_is_not_denied_while_a_voter_lags() {
    let (mut cluster, opening) = certify_past_a_laggard(false);
    let mut answers = Vec::new();
    for _ in 0..45 {
        answers.push(look_up(&mut cluster, opening));
        cluster.run(100);
    }
    assert!(!answers.contains(&Some(RequestError::Unsettled)));
    assert!(answers.contains(&Some(RequestError::Undecided)));
}

/// Whenever the voter catches up, and however the waits for a try then fall.
#[test]
fn no_read_leaves_out_a_certified_opening_without_saying_so() {
    for (lag, catches_up) in [(2_000, true), (62_000, true), (70_000, false)] {
        let (mut cluster, _) = certify_past_a_lag_of(lag, catches_up);
        let counters = cluster.read(SHOP, HONEST).expect("the read ends").counters;
        assert!(counters.undecided || rows(&cluster, 0).len() == 5);
    }
}

/// Until this time, it gets no batch that pays this account. So only other accounts' locks are finished.
struct LosesBatches(Box<dyn Machine>, u64, lantern_protocol::Address);

impl Machine for LosesBatches {
    fn handle(&mut self, now: Time, input: Input) {
        if now.steady < self.1
            && let Input::Request(_, frame) = &input
            && let Request::Vote(signed) | Request::Finish(signed) = &frame.request
            && (signed.batch.transfers().iter()).any(|it| it.recipient == self.2)
        {
            return;
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Three validators vote for a payment to the shop by each of so many `payers`, and refuse its rival. For 25 s no quorum can vote
/// on those again, and for a second more. Towards the end, collectors finish Bob's payments.
fn certify_while_others_are_finished(payers: usize) -> (Cluster, SignedTransfer) {
    let mut balances = vec![1_000, 1_000, 5, 5];
    balances.resize(4 + payers, 1_000);
    let mut cluster = Cluster::new(Founding::new(4, &balances, Parameters::default()));
    let founding = cluster.founding.clone();
    let pay =
        |amount| Vec::from_iter((4..4 + payers).map(|it| founding.transfer(it, 0, SHOP, amount)));
    for amount in [10, 11] {
        let batch = cluster.batch(&pay(amount));
        for &voter in HONEST {
            let refusals = cluster.vote(voter, &batch).unwrap().1;
            assert_eq!(refusals.is_empty(), amount == 10);
        }
    }
    for id in 0..4 {
        let (until, shop) = (cluster.time(id).steady + 26_000, founding.address(SHOP));
        cluster.wrap(id, |inner| Box::new(LosesBatches(inner, until, shop)));
    }
    let end = cluster.time(0).steady + 25_000;
    cluster.run(17_000);
    for sequence in 0..4 {
        refusal(&mut cluster, 3, founding.transfer(BOB, sequence, ALICE, 1));
        assert!(cluster.run_until(2_000, |it| it.account(3, BOB).next > sequence));
    }
    cluster.run(end - cluster.time(0).steady);
    (cluster, pay(10)[0])
}

/// Bugs Z2102 and Z2103.
#[test]
fn other_accounts_certificates_do_not_use_up_a_first_try() {
    let (mut cluster, paid) = certify_while_others_are_finished(1);
    assert!(!is_denied(&mut cluster, paid), "its receipt is denied");
    assert_eq!(read(&mut cluster, SHOP).0, 15);
}

/// Bug Z2102. So many do not hold up a lookup or a read, but both say that they do not know.
#[test]
fn among_over_a_thousand_first_tries_no_receipt_is_denied() {
    let (mut cluster, paid) = certify_while_others_are_finished(1_025);
    assert_eq!(look_up(&mut cluster, paid), Some(RequestError::Undecided));
    let (balance, is_undecided) = read(&mut cluster, SHOP);
    assert!(is_undecided || balance == 5 + 10 * 1_025);
}

/// Bug Z2103.
#[test]
fn tries_that_were_made_in_an_outage_do_not_lengthen_a_frozen_accounts_backoff() {
    let (mut cluster, _) = certify_while_others_are_finished(1_025);
    let is_paid = |cluster: &Cluster| cluster.account(0, SHOP).balance == 5 + 10 * 1_025;
    assert!(cluster.run_until(20_000, is_paid));
}

/// Collectors batch only what they can lock. With `f` silent, a read needs the opening's one holder, which is seldom a collector.
#[test]
fn an_opening_that_every_collector_refuses_does_not_hold_up_reads() {
    let founding = Founding::new(100, &[1_000, 1_000, 5, 5], Parameters::default());
    let mut cluster = Cluster::new(founding);
    let founding = cluster.founding.clone();
    let up = Vec::from_iter(0..67);
    (67..100).for_each(|id| cluster.crash(id));

    assert_eq!(
        refusal(&mut cluster, 0, founding.opening(ALICE, 1, 5)),
        None
    );
    let payment = cluster.batch(&[founding.transfer(ALICE, 0, RIVAL, 30)]);
    cluster.tell(cluster.client(), up.clone(), Request::Vote(payment));
    let balance = cluster.read(ALICE, &up).expect("the read ends");
    assert!(balance.counters.undecided);
}
