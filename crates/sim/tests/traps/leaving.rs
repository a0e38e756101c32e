//! Seats leave life 0 once version 2 is open. Validator 3 lies only by what the test signs for it.

use super::{
    anchors::bob_pays,
    lives::{certify, life},
    switching::{all_vote_in_version_2, approve, has_lineups, upgraded},
    *,
};
use lantern_protocol::Life;
use lantern_sim::Party;

fn has_left(cluster: &Cluster, id: Party) -> bool {
    has_lineups(cluster, id) && !cluster.validator(id).safety().is_leaving_life_0()
}

/// The older rules let a second process take over from one that reaches no peer, and both then vote.
fn with_a_twin() -> (Cluster, Party) {
    let mut cluster = upgraded(false);
    cluster.isolate(0);
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    ALL.iter().for_each(|&peer| cluster.divert(peer, twin));
    cluster.start(twin);
    joins(&mut cluster, twin);
    (cluster, twin)
}

fn twin_leaves(cluster: &mut Cluster, twin: Party) {
    approve(cluster);
    assert!(cluster.run_until(60_000, |it| has_left(it, twin)));
    assert!(cluster.is_voting(0) && cluster.is_voting(twin));
}

/// Payments name the lineup that a gateway would: the highest claims that any validator shows.
#[test]
fn no_payment_waits_even_if_the_liar_never_reports() {
    for is_anchored in [false, true] {
        let mut cluster = upgraded(is_anchored);
        approve(&mut cluster);
        assert!(cluster.run_until(60_000, |it| has_lineups(it, 0)));
        cluster.crash(LIAR);
        for _ in 0..300 {
            cluster.run(100);
            bob_pays(&mut cluster, HONEST);
        }
        assert!(HONEST.iter().all(|&id| life(&cluster, id) > Life::ZERO));
        assert!(!HONEST.iter().any(|&id| has_left(&cluster, id)));

        let name = life(&cluster, 0);
        cluster.crash(0);
        cluster.start(0);
        joins(&mut cluster, 0);
        cluster.start(LIAR);
        assert!(cluster.run_until(60_000, |it| ALL.iter().all(|&id| has_left(it, id))));
        assert_eq!(life(&cluster, 0), name);
        all_vote_in_version_2(&mut cluster);
    }
}

#[test]
fn a_twin_from_before_the_switch_gives_only_void_votes() {
    let (mut cluster, twin) = with_a_twin();
    twin_leaves(&mut cluster, twin);
    scatter(&mut cluster);
    cluster.isolate(twin);
    assert!(certify(&mut cluster, [(0, twin), (2, 2)], SHOP));
    let is_paid = certify(&mut cluster, [(0, 0), (1, 1)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// The first process and validator 1 certify a payment with the liar, in the grace.
#[test]
fn what_such_a_twin_has_signed_is_passed_on() {
    let (mut cluster, twin) = with_a_twin();
    approve(&mut cluster);
    assert!(cluster.run_until(60_000, |it| has_lineups(it, 1)));
    cluster.loses_finishing = true;
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let batch = cluster.batch_under(Lineup::ZERO, &[payment]);
    let certificate = cluster.collect(&batch, &[0, 1], &[LIAR]);
    assert!(certificate.covers(&cluster.founding.network, 0, 0));
    twin_leaves(&mut cluster, twin);
    scatter(&mut cluster);
    cluster.isolate(twin);
    let is_paid = certify(&mut cluster, [(0, twin), (2, 2)], RIVAL);
    assert!(!is_paid, "money was spent twice");
}

/// It learns of version 2 while it still votes, and reaches no peer.
#[test]
fn a_twin_that_wakes_later_takes_no_name() {
    let (mut cluster, twin) = with_a_twin();
    twin_leaves(&mut cluster, twin);
    let name = life(&cluster, twin);
    cluster.mend(0, LIAR);
    cluster.show_proof(LIAR, 0, cluster.rosters(1).open()[0].clone());
    cluster.cut(0, LIAR);
    cluster.run(5_000);
    assert!(has_lineups(&cluster, 0) && cluster.is_voting(0));
    assert_eq!(life(&cluster, 0), Life::ZERO, "it took a name unasked");

    cluster.heal();
    cluster.run(60_000);
    assert!(cluster.has_yielded(0) && life(&cluster, twin) == name);
}
