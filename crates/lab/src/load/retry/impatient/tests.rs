use super::*;
use crate::load::retry::due;

const OVERLOADED: Setback = Setback {
    code: Code::Overloaded,
    retry_after_ms: Some(1),
};

/// Two transfers that have gone to the near one of two gateways.
fn waiting() -> Outboxes {
    let mut outboxes = Outboxes::new(2, &[1]);
    (0..2).for_each(|gateway| outboxes.set_answering(gateway, true, 0));
    (0..2).for_each(|sequence| outboxes.pay(due(sequence), 0));
    assert_eq!(
        outboxes.outgoing(1).transfers,
        [due(0).signed, due(1).signed]
    );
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
        assert_eq!(
            outboxes.outgoing(0).transfers,
            [due(0).signed, due(1).signed]
        );
    }
}

#[test]
fn only_the_first_receipt_for_the_very_transfer_counts() {
    let (mut outboxes, transfer) = (waiting(), due(1).signed.transfer);
    assert!(
        outboxes
            .confirm(
                1,
                &Transfer {
                    amount: 2,
                    ..transfer
                },
                1
            )
            .is_none()
    );
    assert!(outboxes.confirm(1, &transfer, 1).is_some());
    assert!(outboxes.confirm(1, &transfer, 1).is_none());
    outboxes.wake(PATIENCE);
    assert_eq!(outboxes.outgoing(0).transfers, [due(0).signed]);
}
