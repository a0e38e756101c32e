//! Positions in a feed, and the sets of leaves by which a follower decides that it need not fetch an entry.

use crate::fixture::*;
use lantern_protocol::*;

#[test]
fn a_position_is_reached_only_in_its_own_incarnation() {
    let at = |incarnation, index| Position { incarnation, index };
    let cursors = [at(5, 6), at(5, 7), at(5, 8), at(4, 8), at(6, 8)];
    assert_eq!(
        cursors.map(|cursor| cursor.has_reached(at(5, 7))),
        [false, true, true, false, false]
    );
}

#[test]
fn a_set_of_leaves_holds_what_a_list_would() {
    for count in [1, 63, 64, 65, 128, 200] {
        let header = Header {
            leaves: count as u16,
            ..batch().batch.header()
        };
        let without = |step: usize| {
            let mut leaves = Leaves::all(&header);
            (0..count)
                .step_by(step)
                .for_each(|leaf| leaves.remove(leaf));
            leaves
        };
        assert_eq!(Leaves::all(&header).count(), u32::from(header.leaves));

        let among = without(3);
        assert!((0..count).all(|leaf| among.contains(leaf) == (leaf % 3 != 0)));

        // All is left out but the multiples of five.
        let set = CertifiedSet {
            header,
            left_out: without(5),
        };
        let expected = (0..count).filter(|leaf| leaf % 3 != 0 && leaf % 5 == 0);
        assert!(set.covered(among).eq(expected));
    }
}
