//! Networks that were founded under older rules.

use lantern_net::NetworkFolder;
use lantern_protocol::*;
use std::path::Path;

/// Saves in `folder` a roster that has opened version 2, signed with each validator's `key`.
pub fn save_roster(folder: &Path, key: impl Fn(ValidatorId) -> SecretKey) {
    let network = NetworkFolder::load_genesis(folder).unwrap();
    let roster = Roster {
        number: 1,
        previous: network.id(),
        protocol: Protocol::LINEUPS,
        descriptors: Vec::new(),
    };
    let (turn, step, lineup) = (1, Step::Open, LineupId::ZERO);
    let sign = |signer| BallotSignature {
        signer,
        signature: Signed::new(&network, signer, &key(signer), roster.ballot(turn, step)).signature,
    };
    let signatures = network.validators().map(sign).collect();
    let mut rosters = Rosters::new(&network);
    let proved = ProvedRoster {
        roster,
        turn,
        step,
        signatures,
        lineup,
    };
    rosters.extend(&network, vec![proved]).unwrap();
    NetworkFolder::save_rosters(folder, &rosters).unwrap();
}
