//! Recoveries that once waited for ever, and some that must.

use super::{
    anchors::bob_pays,
    lives::{of_four, recovers},
    reboots::reboot,
    *,
};

/// Bug U38, which is a limit. Of five, validator 4 lies. Every other has a standby, and the eight processes are split in two sides.
/// Each side sees just two lost stores, and an answer from every seat. If one went on, so would the other.
#[test]
fn among_five_two_lost_stores_wait_though_every_seat_answers() {
    let mut cluster = Cluster::new(Founding::new(5, &[100], Parameters::default()));
    cluster.run(2_000);
    let twins = [0, 1, 2, 3].map(|seat| cluster.add_twin(seat));
    twins.iter().for_each(|&twin| cluster.wipe(twin));
    let sides = [[twins[0], twins[1], 2, 3], [0, 1, twins[2], twins[3]]];
    for (side, other) in [(sides[0], sides[1]), (sides[1], sides[0])] {
        for one in side {
            side.iter().for_each(|&host| cluster.divert(one, host));
            other.iter().for_each(|&far| cluster.cut(one, far));
        }
    }
    twins.iter().for_each(|&twin| cluster.start(twin));
    assert!(!cluster.run_until(60_000, |it| twins.iter().any(|&id| it.is_voting(id))));
    let has_claimed = |&id: &_| cluster.validator(id).safety().claim().is_some();
    assert!(twins.iter().all(has_claimed), "every seat has answered");
}

/// Bug KN7, which is a limit. Validator 1's disk may be an old one, and the two and a liar are a quorum.
#[test]
fn a_reboot_beside_a_lost_disk_of_four_takes_the_word_of_its_operator() {
    let mut cluster = of_four();
    cluster.wipe(0);
    reboot(&mut cluster, 1);
    cluster.start(0);
    assert!(!cluster.run_until(120_000, |it| it.is_voting(0) || it.is_voting(1)));
    cluster.vouch_for_disk(1);
    [1, 0].into_iter().for_each(|id| joins(&mut cluster, id));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z7001. It is killed a second after each start, 200 times.
#[test]
fn a_crash_loop_stops_using_up_lives() {
    let mut cluster = of_four();
    cluster.wipe(0);
    for _ in 0..200 {
        cluster.crash(0);
        cluster.start(0);
        cluster.run(1_000);
    }
    let claims = cluster.validator(0).safety().claims_in_vain();
    assert!((50..=110).contains(&claims), "it made {claims} claims");
    joins(&mut cluster, 0);
    recovers(&mut cluster, 0);
}

/// The grace is 8 s, and must be: see `a_liars_claim_stops_no_batch_that_took_seven_seconds_to_arrive`.
#[test]
fn a_recovery_takes_little_more_than_its_grace() {
    let mut cluster = of_four();
    let began = cluster.now();
    recovers(&mut cluster, 0);
    let took = cluster.now() - began;
    assert!(took < 8_500, "it took {took} ms");
}

/// Bug KN8. Only validator 0 has the certificate, and cannot read it. A recovery needs its feed.
fn recovers_beside_a_damaged_record(has_rival: bool) -> bool {
    let mut cluster = Cluster::new(Founding::new(4, &[100, 100, 0, 0], Parameters::default()));
    cluster.run(2_000);
    scatter(&mut cluster);
    let rival = cluster.batch(&[cluster.founding.transfer(ALICE, 0, RIVAL, 100)]);
    for voter in [2, LIAR].into_iter().filter(|_| has_rival) {
        cluster.vote(voter, &rival).unwrap();
    }
    let payment = cluster.founding.transfer(ALICE, 0, SHOP, 100);
    let paid = pocket(&mut cluster, &[payment], &[0, 1]);
    let index = cluster.disk(0).end();
    cluster.deliver(0, paid).unwrap();
    cluster.run(60_000);
    cluster.spoil_record(0, index);

    cluster.wipe(2);
    cluster.heal();
    cluster.start(2);
    cluster.run_until(300_000, |it| it.is_voting(2))
}

#[test]
fn a_record_that_is_listed_and_cannot_be_read_holds_up_no_recovery() {
    assert!(recovers_beside_a_damaged_record(false));
}

/// What is left. Nobody can certify that payment again, so validator 0 has lost data, as validator 2 has.
#[test]
#[should_panic(expected = "it never recovers")]
fn even_if_its_sender_has_split_the_votes() {
    assert!(recovers_beside_a_damaged_record(true), "it never recovers");
}

/// Bug Z200. A reboot of all needs the liar's report, so the liar chooses when it ends. But no lie has a lasting effect.
#[test]
fn a_reboot_of_all_ends_soon_after_its_liar_stops_lying() {
    use lantern_sim::liars::Kind;
    for &kind in Kind::ALL {
        let mut cluster = of_four();
        cluster.corrupt(LIAR, Some(kind));
        cluster.run(2_000);
        HONEST.iter().for_each(|&id| reboot(&mut cluster, id));
        cluster.cut(0, 1);
        cluster.run(4_000);
        cluster.heal();
        let all_vote = |it: &Cluster| HONEST.iter().all(|&id| it.is_voting(id));
        assert!(kind != Kind::Stalls || !cluster.run_until(30_000, all_vote));
        cluster.corrupt(LIAR, None);
        assert!(cluster.run_until(3_000, all_vote), "after {kind}");
    }
}
