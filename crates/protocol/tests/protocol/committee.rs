//! What every validator must work out alike from the genesis: the size of a quorum, and whose turn it is.

use crate::fixture::*;
use lantern_protocol::*;
use std::collections::BTreeSet;

fn committee(size: ValidatorId) -> Network {
    Network::new(genesis(size)).unwrap()
}

#[test]
fn it_tolerates_as_many_faults_as_it_can() {
    let sizes = [4, 6, 7, 100].map(committee);
    assert_eq!(
        sizes.map(|network| (network.faults(), network.quorum())),
        [(1, 3), (1, 5), (2, 5), (33, 67)]
    );
}

#[test]
fn a_key_names_its_own_validator_or_none() {
    let network = network();
    assert_eq!(
        network.committee().validator(&validator(2).address()),
        Some(2)
    );
    assert_eq!(network.committee().validator(&address(ALICE)), None);
}

#[test]
fn the_genesis_comes_back_from_bytes_with_its_asset_and_parameters() {
    let genesis = Genesis {
        asset: "USD".into(),
        ..genesis(4)
    };
    let network = Network::new(decode(&encode(&genesis)).unwrap()).unwrap();
    assert_eq!(network.genesis().asset, "USD");

    let parameters = network.parameters();
    assert_eq!(
        (parameters.cut_margin(), parameters.cut_lag()),
        (3_000, 3_333)
    );
}

#[test]
fn each_round_of_turns_is_a_new_shuffle_of_the_whole_committee() {
    let network = committee(10);
    let round = |number: u64| -> Vec<_> {
        let starts = (10 * number..10 * number + 10).map(|turn| turn * 10_000);
        starts
            .map(|start| network.proposer(start).unwrap().0)
            .collect()
    };

    let rounds: BTreeSet<_> = (0..20).map(round).collect();
    assert_eq!(rounds.len(), 20);
    for mut round in rounds {
        round.sort_unstable();
        assert!(round.into_iter().eq(network.validators()));
    }
}

#[test]
fn two_drawn_backups_follow_the_first_proposer_and_then_nobody() {
    let network = committee(10);
    let mut backups = BTreeSet::new();
    for turn in 0..100 {
        let start = turn * 10_000;
        let first = network.proposer(start).unwrap().0;
        let [second, third] = [1, 2].map(|rank| network.draw("checkpoint", turn, rank));
        backups.extend([second, third]);

        for (proposer, from) in [
            (first, start),
            (second, start + 1_000),
            (third, start + 2_000),
        ] {
            assert_eq!(network.proposer(from), Some((proposer, from)));
            assert_eq!(network.proposer(from + 999), Some((proposer, from)));
        }
        assert_eq!(
            [3_000, 9_999].map(|late| network.proposer(start + late)),
            [None; 2]
        );
    }
    assert!(backups.into_iter().eq(network.validators()));
}
