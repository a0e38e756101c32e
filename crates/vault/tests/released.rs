//! A parcel that a release wrote is read whole.

use lantern_net::NetworkFolder;
use lantern_protocol::Verify as _;
use lantern_vault::Parcel;
use std::{fs, path::Path};

/// A validator of `619b9194` wrote it, as one sender paid 1, 2 and so on up to 13.
#[test]
fn every_entry_in_a_parcel_of_version_1_verifies() {
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/parcel-1");
    let network = NetworkFolder::load_genesis(&released).unwrap();
    let parcel = Parcel::from_bytes(fs::read(released.join("parcel")).unwrap());

    let mut amounts = Vec::new();
    for entry in parcel.entries(&mut Vec::new()) {
        let entry = entry.unwrap().verified(&network).unwrap();
        let certified = entry.certified(&network).into_iter().flatten();
        amounts.extend(certified.map(|index| entry.transfers()[index].amount));
    }
    assert_eq!(amounts, Vec::from_iter(1..=13));
}
