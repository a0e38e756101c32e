use super::*;
use crate::{load::retry::due, measure::SECOND};

const FIRST_BACKOFF: Micros = SECOND / 10;
const GATEWAYS: usize = 3;

/// A sender whose first transfer has gone to its first gateway, and that sender's order of the gateways.
fn waiting() -> (Shipped, [usize; GATEWAYS]) {
    let urls = ["http://a/", "http://b", "http://c"].map(String::from);
    let mut senders = Shipped::new(&urls, &[0, 1, 2]);
    (0..GATEWAYS).for_each(|gateway| senders.set_answering(gateway, true, 0));
    let order: [usize; GATEWAYS] = senders
        .gateways
        .order(due(0).signed.transfer.sender)
        .try_into()
        .unwrap();
    senders.pay(due(0), 0);
    assert_eq!(asked(&mut senders, 0), [order[0]]);
    (senders, order)
}

/// The same, while its other gateways are busy, so that none is a spare.
fn waiting_with_no_spare() -> (Shipped, [usize; GATEWAYS]) {
    let (mut senders, order) = waiting();
    let mut conditions = vec![Condition::Busy; GATEWAYS];
    conditions[order[0]] = Condition::Ready;
    senders.set_conditions(conditions, 0);
    (senders, order)
}

/// The gateways that are sent anything at `now`.
fn asked(senders: &mut Shipped, now: Micros) -> Vec<usize> {
    senders.wake(now);
    (0..GATEWAYS)
        .filter(|&gateway| !senders.outgoing(gateway).transfers.is_empty())
        .collect()
}

fn refuse(senders: &mut Shipped, gateway: usize, code: Code, now: Micros) {
    let why = Setback {
        code,
        retry_after_ms: Some(1_000),
    };
    senders
        .release(gateway, due(0).signed.transfer.slot(), why, now)
        .unwrap();
}

#[test]
fn gateways_are_ordered_by_hash_with_the_near_ones_first() {
    let sender = Address([0; 32]);
    let urls = ["http://a/", "http://b", "http://c"].map(String::from);
    let order = |near: &[usize]| Shipped::new(&urls, near).gateways.order(sender);
    let rank = Shipped::new(&urls, &[0]).gateways.rank(sender, 0);
    assert_eq!(rank, lantern_client::gateway_rank(sender, &urls[0]));
    assert_eq!(order(&[0, 1, 2]), [2, 0, 1]);
    assert_eq!(order(&[1]), [1, 2, 0]);
}

#[test]
fn a_slow_gateway_is_kept_and_the_extra_copies_are_withdrawn_on_a_receipt() {
    let (mut senders, [first, second, third]) = waiting_with_no_spare();
    assert!(asked(&mut senders, 5 * SECOND - 1).is_empty());
    assert_eq!(asked(&mut senders, 5 * SECOND), [second]);
    assert!(asked(&mut senders, 15 * SECOND - 1).is_empty());
    assert_eq!(asked(&mut senders, 15 * SECOND), [third]);
    assert_eq!(senders.take_resent(), 2);

    let transfer = due(0).signed.transfer;
    senders.confirm(second, &transfer, 16 * SECOND).unwrap();
    let withdrawn = [first, second, third].map(|gateway| senders.outgoing(gateway).withdrawn);
    assert_eq!(
        withdrawn,
        [vec![transfer.slot()], vec![], vec![transfer.slot()]]
    );
    assert!(senders.is_empty());
}

/// Z4760.
#[test]
fn a_late_transfer_goes_to_a_spare_after_the_next_pulse_unless_that_is_busy_too() {
    use Condition::{Busy, Ready};
    for (own, others, late) in [(Busy, Ready, 417), (Ready, Ready, 834), (Busy, Busy, 417)] {
        let (mut senders, [first, second, _]) = waiting();
        let mut conditions = vec![others; GATEWAYS];
        conditions[first] = own;
        senders.set_conditions(conditions, 0);
        let copies = (1..2_000).flat_map(|ms| {
            (asked(&mut senders, ms * 1_000).into_iter()).map(move |gateway| (ms, gateway))
        });
        let expected = (others == Ready).then_some((late + 100, second));
        assert_eq!(Vec::from_iter(copies), Vec::from_iter(expected));
    }
}

#[test]
fn a_failed_gateway_is_left_at_once_and_the_sender_backs_off_when_all_have_failed() {
    let (mut senders, [first, second, third]) = waiting();
    senders.set_answering(first, false, 1);
    assert_eq!(asked(&mut senders, 1), [second]);
    refuse(&mut senders, second, Code::Unavailable, 2);
    assert_eq!(asked(&mut senders, 2), [third]);
    refuse(&mut senders, third, Code::Unavailable, 3);
    assert!(asked(&mut senders, 3).is_empty());
    assert!(asked(&mut senders, FIRST_BACKOFF).is_empty());
    senders.set_answering(first, true, FIRST_BACKOFF);
    assert_eq!(asked(&mut senders, 2 * FIRST_BACKOFF), [first]);
}

#[test]
fn overloaded_and_pending_are_retried_at_the_same_gateway() {
    let (mut senders, [first, ..]) = waiting_with_no_spare();
    refuse(&mut senders, first, Code::Overloaded, 0);
    assert!(asked(&mut senders, SECOND - 1).is_empty());
    assert_eq!(asked(&mut senders, 3 * SECOND / 2), [first]);
    refuse(&mut senders, first, Code::Pending, 2 * SECOND);
    assert_eq!(asked(&mut senders, 2 * SECOND), [first]);
}

#[test]
fn any_other_refusal_may_be_a_lie() {
    let (mut senders, [first, second, _]) = waiting();
    refuse(&mut senders, first, Code::InsufficientFunds, 1);
    assert_eq!(asked(&mut senders, 1), [second]);
}

#[test]
fn a_busy_sender_follows_the_gateway_that_confirmed() {
    let (mut senders, [first, second, _]) = waiting();
    senders.pay(due(1), 0);
    asked(&mut senders, 5 * SECOND);
    senders
        .confirm(second, &due(0).signed.transfer, 6 * SECOND)
        .unwrap();
    assert_eq!(senders.outgoing(first).withdrawn.len(), 2);
    senders.pay(due(2), 6 * SECOND);
    assert_eq!(asked(&mut senders, 6 * SECOND), [second]);
}
