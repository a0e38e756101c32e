//! What becomes of a running process once a standby has claimed its seat, and of two standbys that claim at once.

use super::{
    anchors::bob_pays,
    lives::{life, of_four, standby},
    *,
};
use lantern_protocol::wire::{Claims, Request};
use lantern_sim::Party;

/// Validator 0 is paused, or only cut off, while its standby takes the seat. Peers follow that one's feed.
fn taken_over(is_paused: bool) -> (Cluster, Party) {
    let mut cluster = of_four();
    cluster.isolate(0);
    is_paused.then(|| cluster.pause(0, 50_000));
    let twin = standby(&mut cluster, 0);
    joins(&mut cluster, twin);
    bob_pays(&mut cluster, &[1, 2, 3]);
    cluster.run(10_000);
    (cluster, twin)
}

/// Bug Z5106. The address may lead back to the first process at once, or only much later.
#[test]
fn a_process_takes_its_seat_back_from_a_standby_that_is_dead() {
    for (is_paused, lag) in [(true, 0), (false, 0), (true, 300_000)] {
        let (mut cluster, twin) = taken_over(is_paused);
        let twins = life(&cluster, twin);
        cluster.crash(twin);
        cluster.run(30_000);
        cluster.heal();
        cluster.run(lag);
        ALL.iter().for_each(|&peer| cluster.divert(peer, 0));
        cluster.run(5_000);
        joins(&mut cluster, 0);
        assert!(life(&cluster, 0) > twins);
        assert_eq!(cluster.count(0, Event::OldDisk), 1);
        bob_pays(&mut cluster, HONEST);
    }
}

#[test]
fn but_not_from_one_that_is_only_idle() {
    let (mut cluster, twin) = taken_over(true);
    cluster.heal();
    assert!(!cluster.run_until(300_000, |it| !it.is_voting(twin)));
    bob_pays(&mut cluster, &[1, 2, 3]);
    assert!(cluster.run_until(5_000, |it| it.has_yielded(0)));
}

/// Bug Z7060. The standby has the address, and is slow to be admitted.
#[test]
fn nor_from_one_that_peers_call_and_that_is_slow_to_vote() {
    let mut cluster = of_four();
    let twin = standby(&mut cluster, 0);
    assert!(cluster.run_until(5_000, |it| !it.is_voting(0)));
    let claimed = life(&cluster, twin);
    cluster.isolate(twin);
    cluster.run(30_000);
    cluster.heal();
    assert!(cluster.run_until(2_000, |it| it.is_voting(twin)));
    assert_eq!(life(&cluster, twin), claimed);
}

/// Bug KN2. Another standby's claim reached validator 1 first, and lies so little below this one's that a step could pass it.
#[test]
fn a_jump_that_lands_just_above_a_rivals_is_made_again() {
    let strikes: [fn(&mut Cluster); 3] = [
        |_| {},
        |cluster| cluster.crash(1),
        |cluster| {
            prune(cluster, &[1, 2, LIAR], 2);
            cluster.crash(1);
        },
    ];
    for strike in strikes {
        let mut cluster = of_four();
        cluster.wipe(0);
        cluster.start(0);
        assert!(cluster.run_until(5_000, |it| it.validator(0).safety().life().is_some()));
        cluster.isolate(0);
        let first = life(&cluster, 0).number();
        for number in [first - 1_000, first] {
            let claims = Claims(vec![cluster.founding.claim(0, number)]);
            cluster.tell(LIAR, [1], Request::Lodge(claims));
            cluster.run(200);
        }
        cluster.run(10_000);
        strike(&mut cluster);
        cluster.start(1);
        joins(&mut cluster, 1);

        cluster.heal();
        joins(&mut cluster, 0);
        assert!(life(&cluster, 0).number() > first + (1 << 44), "they tie");
    }
}

/// What is left of bug KN2. Both peers that held the rival's claim lose their stores in turn, and inherit only the higher one.
#[test]
#[should_panic(expected = "they tie")]
fn even_if_those_who_held_the_rivals_lose_their_stores() {
    let mut cluster = Cluster::new(Founding::new(7, &[100, 100], Parameters::default()));
    cluster.run(2_000);
    cluster.wipe(0);
    cluster.start(0);
    assert!(cluster.run_until(5_000, |it| it.validator(0).safety().life().is_some()));
    cluster.isolate(0);
    let first = life(&cluster, 0).number();
    for number in [first - 1_000, first] {
        let claims = Claims(vec![cluster.founding.claim(0, number)]);
        cluster.tell(6, [1, 2], Request::Lodge(claims));
        cluster.run(200);
    }
    cluster.run(10_000);
    for peer in [1, 2] {
        super::lives::recovers(&mut cluster, peer);
    }
    cluster.heal();
    joins(&mut cluster, 0);
    assert!(life(&cluster, 0).number() > first + (1 << 44), "they tie");
}

/// What is left of bug Z1672.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn a_stray_process_that_never_voted_withdraws_its_claim() {
    let mut cluster = of_four();
    let stray = cluster.add_twin(0);
    cluster.wipe(stray);
    cluster.start(stray);
    assert!(cluster.run_until(5_000, |it| !it.is_voting(0)));
    cluster.crash(LIAR);
    let one_votes = |it: &Cluster| it.is_voting(0) || it.is_voting(stray);
    let has_ended = cluster.run_until(120_000, one_votes);
    assert!(has_ended, "it waits for an operator");
}
