use crate::fixture::*;

/// Begins an attempt that would like to undo everything.
fn begin(node: &Node) -> Attempt {
    node.safety
        .begin_attempt(node.now, node.now.wall, &Default::default(), Instant::ZERO)
        .unwrap()
}

fn endorse(node: &mut Node, signer: ValidatorId, claim: StateClaim) {
    let endorsement = Signed::new(&network(), signer, &key(signer), claim);
    node.safety.add_endorsement(endorsement);
}

#[test]
fn nothing_is_undone_from_before_joining_or_signing_or_adopting() {
    let mut node = Node::start(vec![Record::Founded]);
    let joined_at = node.now.steady;
    assert!(
        node.safety
            .begin_attempt(node.now, node.now.wall, &Default::default(), joined_at)
            .is_err()
    );

    node = node.joined();
    let attempt = begin(&node);
    let began = node.now.steady;
    assert_eq!((attempt.undo_after(), attempt.began()), (joined_at, began));
    assert_eq!(attempt.cut_time(), node.now.wall);

    node.wait(Duration(100));
    drop(node.safety.sign_state(attempt, state(1)));
    assert_eq!(begin(&node).undo_after(), began);

    node.safety.adopt_checkpoint(node.now.steady);
    node.safety.adopt_checkpoint(began);
    assert_eq!(node.safety.undo_horizon(), node.now.steady);
}

#[test]
#[should_panic(expected = "since the attempt began")]
fn an_attempt_that_was_overtaken_cannot_be_signed() {
    let mut node = Node::voting();
    let [first, second] = [begin(&node), begin(&node)];
    drop(node.safety.sign_state(second, state(2)));
    drop(node.safety.sign_state(first, state(1)));
}

#[test]
fn a_cut_that_names_a_former_life_is_refused() {
    let node = Node::wiped().joined();
    let attempt =
        node.safety
            .begin_attempt(node.now, node.now.wall, &Default::default(), Instant::ZERO);
    assert_eq!(attempt.unwrap_err(), RequestError::Fenced);
}

#[test]
fn a_checkpoint_takes_a_quorum_on_one_claim_and_waits_for_the_log() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 1)]);
    let (claim, ours) = node.safety.sign_state(begin(&node), state(1));
    assert!(!node.safety.wal().is_durable(&ours));

    // Neither an older claim nor a second one for the same time replaces a signer's latest.
    endorse(&mut node, 1, claim);
    endorse(&mut node, 1, StateClaim { time: 1, ..claim });
    endorse(
        &mut node,
        2,
        StateClaim {
            state: state(2),
            ..claim
        },
    );
    endorse(&mut node, 2, claim);
    endorse(&mut node, 3, StateClaim { time: 1, ..claim });
    assert!(node.safety.checkpoint_for(claim).is_none());

    endorse(&mut node, 3, claim);
    let checkpoint = node.safety.checkpoint_for(claim).unwrap();
    assert!(!node.safety.wal().is_durable(&checkpoint));
    node.open(checkpoint).verify(&network()).unwrap();
}
