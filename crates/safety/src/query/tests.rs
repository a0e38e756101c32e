use crate::fixture::*;

#[test]
fn locks_are_live_until_a_gap_or_the_end_of_the_balance() {
    let mut node = Node::wiped();
    let held = [alice(0, FUNDS), alice(1, 1), alice(3, 1)];
    node.adopt(1, &report(held)).unwrap();
    assert!(node.safety.live_locks(&ALICE).eq([held[0]]));

    node.settle(&[bob(0, 5)]);
    assert!(node.safety.live_locks(&ALICE).eq([held[0], held[1]]));
}

#[test]
fn an_entry_has_settled_once_the_last_of_each_run_has() {
    let mut node = Node::voting();
    let whole = entry(
        &batch(node.now.wall, &[alice(0, 1), alice(1, 1), bob(0, 1)]),
        &[],
    );
    node.settle(&[alice(0, 1), bob(0, 1)]);
    assert!(!node.safety.has_settled(&whole));

    let record = node.settle(&[alice(1, 1)]).entry.index;
    assert!(node.safety.has_settled(&whole));
    assert_eq!(
        node.safety.record_that_settled(alice(1, 1).transfer.slot()),
        Some(record)
    );
    assert_eq!(
        node.safety.record_that_settled(alice(2, 1).transfer.slot()),
        None
    );
}
