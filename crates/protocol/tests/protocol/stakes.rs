//! Depth is bought in whole reserves, with money that nobody can spend again.

use crate::fixture::*;
use curve25519_dalek::edwards::CompressedEdwardsY;
use lantern_protocol::*;
use std::collections::BTreeSet;

#[test]
fn each_reserve_buys_sixteen_slots_up_to_the_longest_run() {
    let parameters = Parameters {
        reserve: 100,
        ..Parameters::default()
    };
    let depths =
        [0, 99, 100, 199, 200, 25_499, 25_500, u64::MAX].map(|stake| parameters.depth(stake));
    assert_eq!(depths, [16, 16, 32, 32, 48, 4_080, 4_096, 4_096]);

    for depth in 0..=MAX_DEPTH {
        let stake = parameters.stake_for(depth.into());
        assert!(parameters.depth(stake) >= depth);
        assert!(
            stake == 0 || parameters.depth(stake - 1) < depth,
            "less would buy {depth}"
        );
    }
    assert_eq!(parameters.stake_for(usize::MAX), 25_500);
}

#[test]
fn with_no_reserve_depth_is_free() {
    let parameters = Parameters {
        reserve: 0,
        ..Parameters::default()
    };
    assert_eq!(
        (parameters.depth(0), parameters.stake_for(MAX_RUN)),
        (MAX_DEPTH, 0)
    );

    // So only a test network may have none.
    let real = |reserve| Genesis {
        test: false,
        parameters: Parameters {
            reserve,
            ..parameters
        },
        ..genesis(4)
    };
    assert_eq!(Network::new(real(0)).err(), Some(Invalid::Parameter));
    assert!(Network::new(real(1)).is_ok());
}

#[test]
fn a_stake_address_is_no_point_so_nothing_verifies_under_it() {
    let stakes: BTreeSet<_> = (0..=u8::MAX)
        .map(|seed| address(seed).stake_address())
        .collect();
    assert_eq!(stakes.len(), 256);

    // With the identity for R and zero for s, ZIP-215 accepts any message under any key of small order.
    let mut signature = Signature([0; 64]);
    signature.0[0] = 1;
    for stake in stakes {
        assert!(CompressedEdwardsY(stake.0).decompress().is_none());
        assert!(!stake.is_point() && !stake.is_weak());

        let spend = SignedTransfer {
            transfer: Transfer {
                sender: stake,
                ..transfer(ALICE, 0, 1)
            },
            signature,
        };
        assert_refused(vec![("a spend from a stake", spend, Invalid::Signature)]);
    }
}
