//! The bounds on the length of a receipt and of a bundle hold, and are not much too high.

use crate::fixture::*;
use borsh::BorshSerialize;
use lantern_protocol::*;
use serde::Serialize;

const VALIDATORS: ValidatorId = 31;

/// The receipt for the last of `length` transfers, whose numbers have all the digits that they can.
fn padded(network: &Network, length: usize) -> Receipt {
    let first = Slot::MAX_SEQUENCE + 1 - length as u64;
    let run = (first..=Slot::MAX_SEQUENCE).map(|sequence| transfer(ALICE, sequence, u64::MAX));
    let keys = Vec::from_iter(network.validators().map(validator));
    Receipt::padded(network, &keys, Millis::MAX, &Vec::from_iter(run))
}

/// Votes with as many shortfalls as verify, and as many digits. They still cover everything.
fn wordy(network: &Network, header: Header) -> Certificate {
    let shortfalls = Vec::from_iter((0..MAX_BATCH as u16).map(|run| (run, u16::MAX)));
    let vote = |voter| vote(network, voter, &header, &shortfalls);
    let votes = network.validators().map(vote).collect();
    Certificate { header, votes }
}

/// Checks that `value` is valid, and takes between `percent` of `longest` and all of it.
fn assert_nearly<T: Verify + BorshSerialize + Serialize>(
    network: &Network,
    value: &T,
    percent: usize,
    longest: Longest,
) {
    assert_eq!(value.verify(network), Ok(()));
    let json = serde_json::to_vec(value).unwrap();
    for (length, most) in [
        (encode(value).len(), longest.bytes),
        (json.len(), longest.json),
    ] {
        assert!(
            (most * percent / 100..=most).contains(&length),
            "{length} of {most}"
        );
    }
}

#[test]
fn no_receipt_is_longer_than_the_longest() {
    let network = Network::new(genesis(VALIDATORS)).unwrap();
    let longest = Receipt::longest(network.size());
    assert_nearly(&network, &padded(&network, 1), 75, longest);

    let mut receipt = padded(&network, MAX_RUN);
    receipt.certificate = wordy(&network, receipt.certificate.header);
    assert_nearly(&network, &receipt, 99, longest);
}

#[test]
fn no_bundle_is_longer_than_the_longest() {
    let network = Network::new(genesis(VALIDATORS)).unwrap();
    let model = transfer(ALICE, Slot::MAX_SEQUENCE, u64::MAX);
    let mut transfers = Vec::from_iter((0..MAX_BATCH).map(|index| Transfer {
        sender: Address(Digest::of(&[&index.to_le_bytes()]).0),
        ..model
    }));
    transfers.sort_by_key(Transfer::slot);
    let batch = Batch::new(Millis::MAX, transfers, Digest::default()).unwrap();
    let builder = InclusionBuilder::new(&batch);
    let bundle = Bundle {
        inclusions: (0..MAX_BATCH).map(|leaf| builder.inclusion(leaf)).collect(),
        certificate: wordy(&network, batch.header()),
    };
    assert_nearly(&network, &bundle, 97, Bundle::longest(network.size()));
}
