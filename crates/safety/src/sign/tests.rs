use crate::fixture::*;

fn mark(node: &Node) -> Pending<Signed<Mark>> {
    node.safety.sign_claim(Mark {
        read: Digest::default(),
        position: node.safety.position(),
        skipped: Vec::new(),
    })
}

#[test]
fn a_claim_about_the_log_waits_for_the_log() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 1)]);
    let mark = mark(&node);
    assert!(!node.safety.wal().is_durable(&mark));
    node.open(mark).verify(&network()).unwrap();
}

#[test]
#[should_panic(expected = "caught up")]
fn no_claim_is_signed_before_joining() {
    drop(mark(&Node::wiped()));
}
