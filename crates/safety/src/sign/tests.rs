use crate::fixture::*;

fn barrier(node: &Node) -> Pending<Signed<ReadBarrier>> {
    node.safety.sign_claim(ReadBarrier {
        read: Digest::default(),
        position: node.safety.position(),
        skipped: Vec::new(),
    })
}

#[test]
fn a_claim_about_the_log_waits_for_the_log() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 1)]);
    let barrier = barrier(&node);
    assert!(!node.safety.wal().is_durable(&barrier));
    node.open(barrier).verify(&network()).unwrap();
}

#[test]
#[should_panic(expected = "caught up")]
fn no_claim_is_signed_before_joining() {
    drop(barrier(&Node::wiped()));
}
