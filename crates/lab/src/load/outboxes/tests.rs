use super::*;
use crate::traffic::{Act, Row};
use lantern_protocol::{Reference, Signature};

const OVERLOADED: Setback = Setback { code: Code::Overloaded, retry_after_ms: Some(1) };

fn due(sequence: u64) -> Due {
    let (sender, recipient, reference) = (Address([0; 32]), Address([9; 32]), Reference([0; 16]));
    let transfer = Transfer { sender, sequence, recipient, amount: 1, reference };
    let row = Row { at_us: 0, from: 0, to: 1, amount: 1, act: Act::Pay };
    Due { row, signed: SignedTransfer { transfer, signature: Signature([0; 64]) }, tainted: false }
}

/// Two transfers that have gone to the near one of two gateways.
fn waiting() -> Outboxes {
    let mut outboxes = Outboxes::new(2, &[1]);
    (0..2).for_each(|gateway| outboxes.set_answering(gateway, true, 0));
    (0..2).for_each(|sequence| outboxes.pay(due(sequence), 0));
    assert_eq!(outboxes.outgoing(1), [due(0).signed, due(1).signed]);
    outboxes
}

#[test]
fn the_same_bytes_go_elsewhere_when_a_gateway_dies_stalls_or_is_overloaded() {
    let setbacks: [fn(&mut Outboxes); 3] = [
        |outboxes| outboxes.set_answering(1, false, 0),
        |_| {},
        |outboxes| _ = outboxes.release(1, due(0).signed.transfer.slot(), OVERLOADED, 0),
    ];
    for (setback, when) in setbacks.into_iter().zip([0, PATIENCE, PAUSE]) {
        let mut outboxes = waiting();
        setback(&mut outboxes);
        outboxes.wake(when);
        assert_eq!(outboxes.outgoing(0), [due(0).signed, due(1).signed]);
    }
}

#[test]
fn only_the_first_receipt_for_the_very_transfer_counts() {
    let (mut outboxes, transfer) = (waiting(), due(1).signed.transfer);
    assert!(outboxes.confirm(&Transfer { amount: 2, ..transfer }, 1).is_none());
    assert!(outboxes.confirm(&transfer, 1).is_some());
    assert!(outboxes.confirm(&transfer, 1).is_none());
    outboxes.wake(PATIENCE);
    assert_eq!(outboxes.outgoing(0), [due(0).signed]);
}

#[test]
fn a_copy_that_is_refused_goes_again_and_after_five_seconds_the_sender_insists() {
    let mut outboxes = Outboxes::new(2, &[1]).with_copies(true);
    (0..2).for_each(|gateway| outboxes.set_answering(gateway, true, 0));
    outboxes.pay(due(0), 0);
    outboxes.wake(PATIENCE);
    outboxes.release_copy(due(0).signed.transfer.slot(), OVERLOADED, PATIENCE);
    outboxes.wake(PATIENCE + PAUSE);
    assert_eq!((outboxes.copies(0), outboxes.outgoing(0)), (vec![due(0).signed; 2], vec![]));
    outboxes.wake(INSIST_AFTER);
    assert_eq!(outboxes.outgoing(0), [due(0).signed]);
}
