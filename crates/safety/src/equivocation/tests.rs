use crate::fixture::*;

#[test]
fn an_account_is_frozen_only_while_its_next_slot_is_contested() {
    let mut node = Node::voting();
    assert!(node.safety.learn_equivocation(alice_equivocates(1)));
    assert!(!node.safety.is_frozen(&ALICE));

    assert_eq!(node.settle(&[alice(0, 1)]).resolved, []);
    assert!(node.safety.is_frozen(&ALICE));
    assert_eq!(node.safety.contested_accounts(), 1);

    assert_eq!(node.settle(&[alice(1, 2)]).resolved, [alice_equivocates(1)]);
    assert!(!node.safety.is_frozen(&ALICE));
    assert_eq!(node.safety.contested_accounts(), 0);
}

#[test]
fn only_a_proof_for_the_next_slot_replaces_another() {
    let mut node = Node::voting();
    node.settle(&[alice(0, 1)]);
    let kept = [0, 9, 8, 1, 1, 5]
        .map(|sequence| node.safety.learn_equivocation(alice_equivocates(sequence)));
    assert_eq!(kept, [false, true, false, true, false, false]);
}

#[test]
fn a_proof_against_no_account_costs_nothing() {
    let [first, second] = [1, 2].map(|amount| pay(CAROL, 0, BOB, amount));
    assert!(
        !Node::voting()
            .safety
            .learn_equivocation(Equivocation { first, second })
    );
}

#[test]
fn a_proof_outlives_a_restart_if_it_was_logged() {
    for is_logged in [false, true] {
        let mut node = Node::voting();
        node.safety.learn_equivocation(alice_equivocates(0));
        if !is_logged {
            node.safety.skip_logging_new_equivocations();
        }
        node.safety.log_new_equivocations();
        node.sync();
        assert_eq!(node.crash().safety.is_frozen(&ALICE), is_logged);
    }
}
