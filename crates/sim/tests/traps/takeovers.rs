//! Validator 0 sleeps while another process takes over. Its row is then restored, and only its peers know better.

use super::{
    anchors::{
        anchored, bob_pays, pocket_alices, read_of_the_shop, reboot, refuses_the_rival, votes_for,
    },
    *,
};
use lantern_protocol::wire::{Reply, Request};
use lantern_sim::Party;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator, anchor::Row};

/// A process that sleeps, and the row as it left that.
pub(super) struct Sleeper {
    row: Row,
    wakes_at: u64,
}

impl Sleeper {
    pub fn new(cluster: &mut Cluster) -> Self {
        cluster.isolate(0);
        cluster.run(100);
        cluster.pause(0, 120_000);
        let wakes_at = cluster.now() + 120_000;
        cluster.run(100);
        let row = cluster.anchor_row(0);
        Self { row, wakes_at }
    }

    /// Ends the `successor`, and restores the row. The sleeper wakes, and reaches only these `peers`.
    pub fn wakes(self, cluster: &mut Cluster, successor: Party, peers: &[ValidatorId]) {
        cluster.crash(successor);
        cluster.set_anchor_row(0, self.row);
        cluster.divert(cluster.client(), 0);
        peers.iter().for_each(|&peer| cluster.mend(0, peer));
        cluster.run(self.wakes_at - cluster.now() - 1);
    }
}

/// It needs a quorum's answers for that. The claim is not yet durable, so no peer has it.
fn until_it_claims(cluster: &mut Cluster, standby: Party) {
    let has_claimed =
        |it: &Cluster| it.is_running(standby) && it.validator(standby).safety().life().is_some();
    assert!(cluster.run_until(60_000, has_claimed));
}

/// A standby that has recovered. No peer follows it, so none holds a position that it signed.
pub(super) fn unseen_standby(cluster: &mut Cluster) -> Party {
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.start(standby);
    joins(cluster, standby);
    cluster.run(100);
    cluster.divert(cluster.client(), standby);
    standby
}

/// A standby helps to certify Alice's payment. Something happens `meanwhile`, and then the sleeper wakes beside `peers`.
pub(super) fn after_a_takeover(
    peers: &[ValidatorId],
    meanwhile: impl FnOnce(&mut Cluster, Party),
) -> Cluster {
    let mut cluster = anchored();
    let sleeper = Sleeper::new(&mut cluster);
    let standby = unseen_standby(&mut cluster);
    meanwhile(&mut cluster, standby);
    cluster.isolate(standby);
    pocket_alices(&mut cluster);
    hide_successors(&mut cluster, LIAR);
    sleeper.wakes(&mut cluster, standby, peers);
    cluster
}

/// After a reboot, `peer` must still know of a successor's claim.
fn reboots_and_objects(cluster: &mut Cluster, peer: ValidatorId) {
    reboot(cluster, peer);
    joins(cluster, peer);
    let safety = cluster.validator(peer).safety();
    let objects = safety.floor_claim(0).is_some();
    assert!(objects, "it has forgotten the successor's claim");
}

/// Has `liar` deny that validator 0 has a successor.
pub(super) fn hide_successors(cluster: &mut Cluster, liar: ValidatorId) {
    cluster.wrap(liar, |honest| Box::new(Hider(honest)));
}

struct Hider(Box<dyn Machine>);

impl Machine for Hider {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.0.poll()?;
        if let Effect::Reply(_, frame) = &mut effect {
            match &mut frame.reply {
                Reply::Survey(survey) => (survey.your_claim, survey.your_end) = (None, None),
                Reply::Claims(shown) => shown.claims.0.retain(|claim| claim.signer != 0),
                _ => {}
            }
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

#[test]
fn one_honest_reporter_stops_a_replaced_process_even_after_its_reboot() {
    let mut cluster = after_a_takeover(&[2, LIAR], |_, _| {});
    let read = read_of_the_shop(&cluster, 0);
    assert!(cluster.ask(0, read).is_none());
    refuses_the_rival(&mut cluster, 10_000);
    reboot(&mut cluster, 0);
    refuses_the_rival(&mut cluster, 10_000);

    cluster.heal();
    assert!(cluster.run_until(5_000, |it| it.is_doubting(0)));
    joins(&mut cluster, 0);
    settles(&mut cluster, HONEST, SHOP, 100);
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_replaced_process_that_hears_from_all_recovers_by_itself() {
    let mut cluster = after_a_takeover(&[1, 2, LIAR], |_, _| {});
    refuses_the_rival(&mut cluster, 30_000);
    let has_new_life = cluster.validator(0).safety().claim().is_some();
    assert!(cluster.count(0, Event::Recovering) > 0 || has_new_life);
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_reporter_remembers_a_successor_through_pruning_and_a_reboot() {
    let mut cluster = after_a_takeover(&[2, LIAR], |cluster, _| {
        prune(cluster, &[1, 2, LIAR], 2);
        reboots_and_objects(cluster, 2);
    });
    refuses_the_rival(&mut cluster, 10_000);
}

#[test]
fn a_reporter_that_loses_its_disk_learns_of_the_successor_again() {
    let mut cluster = after_a_takeover(&[2, LIAR], |cluster, standby| {
        cluster.divert(2, standby);
        cluster.wipe(2);
        cluster.start(2);
        joins(cluster, 2);
        cluster.isolate(standby);
        cluster.run(1_000);
        reboots_and_objects(cluster, 2);
    });
    refuses_the_rival(&mut cluster, 10_000);
}

/// Its clock shows no long silence, so only the row's version gives the restore away.
#[test]
fn a_row_that_is_written_again_is_a_break() {
    let mut cluster = anchored();
    cluster.isolate(0);
    cluster.set_anchor_row(0, cluster.anchor_row(0));
    assert!(!votes_for(&mut cluster, 0, SHOP));
    cluster.heal();
    cluster.run(600);
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_break_at_every_anchor_beside_a_dark_validator_holds_up_no_payment() {
    let mut cluster = anchored();
    cluster.crash(LIAR);
    for &id in HONEST {
        cluster.set_anchor_row(id, cluster.anchor_row(id));
    }
    let broke_at = cluster.now();
    bob_pays(&mut cluster, HONEST);
    assert!(cluster.now() < broke_at + 2_000);
    assert_eq!(cluster.count(0, Event::Joined), 1);
}

/// Bug Z400.
#[test]
fn a_restored_row_does_not_vouch_for_a_store_whose_copied_files_have_voted() {
    wake_after_a_copy(Cluster::copy_files, |row| row);
}

#[test]
fn a_row_that_has_failed_over_does_not_vouch_for_a_store_whose_clone_has_voted() {
    wake_after_a_copy(|_, _| {}, |row| Row::Restored(row.head().unwrap()));
}

/// The limit that is left of Z400: the database's own disk goes back. To the others,
/// an exact clone's start was a reboot, and so is the sleeper's return.
#[test]
#[should_panic(expected = "a second vote")]
fn a_restored_row_does_not_vouch_for_a_store_whose_copy_has_voted() {
    wake_after_a_copy(|_, _| {}, |row| row);
}

fn wake_after_a_copy(prepare: fn(&mut Cluster, Party), restore: fn(Row) -> Row) {
    let mut cluster = anchored();
    let mut sleeper = Sleeper::new(&mut cluster);
    sleeper.row = restore(sleeper.row);
    let copy = cluster.add_twin(0);
    cluster.roll_back(copy, cluster.disk(0).clone(), false);
    prepare(&mut cluster, copy);
    cluster.cut(copy, 2);
    cluster.start(copy);
    if !cluster.run_until(30_000, |it| it.count(copy, Event::Joined) > 0) {
        cluster.mend(copy, 2);
    }
    joins(&mut cluster, copy);
    cluster.divert(cluster.client(), copy);
    cluster.isolate(copy);
    pocket_alices(&mut cluster);
    hide_successors(&mut cluster, LIAR);
    sleeper.wakes(&mut cluster, copy, &[2, LIAR]);
    refuses_the_rival(&mut cluster, 10_000);
}

/// Bug Z401. Of seven, 5 and 6 lie, 4 gave the standby no report, and 3 has forgotten that it did.
#[test]
fn a_reporter_that_recovers_without_the_successor_still_knows_of_it() {
    let founding = Founding::new(7, &[100, 100, 0, 0], Parameters::default());
    let mut cluster = Cluster::anchored(founding);
    cluster.run(10_000);
    let sleeper = Sleeper::new(&mut cluster);
    cluster.crash(4);
    let standby = unseen_standby(&mut cluster);
    cluster.isolate(standby);
    cluster.start(4);
    cluster.wipe(3);
    cluster.start(3);
    joins(&mut cluster, 3);
    assert!(votes_for(&mut cluster, 0, SHOP));

    [5, 6]
        .into_iter()
        .for_each(|liar| hide_successors(&mut cluster, liar));
    sleeper.wakes(&mut cluster, standby, &[3, 4, 5, 6]);
    refuses_the_rival(&mut cluster, 10_000);
}

/// The same, but 3 reports first, and has recovered before another honest peer hears of the standby.
#[test]
fn a_reporter_that_loses_its_disk_during_a_takeover_is_told_again() {
    let founding = Founding::new(7, &[100, 100, 0, 0], Parameters::default());
    let mut cluster = Cluster::anchored(founding);
    cluster.run(10_000);
    let sleeper = Sleeper::new(&mut cluster);
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.start(standby);
    until_it_claims(&mut cluster, standby);
    cluster.isolate(standby);
    for peer in [3, 5, 6] {
        cluster.mend(standby, peer);
    }
    assert!(cluster.run_until(60_000, |it| {
        it.validator(3).safety().floor_claim(0).is_some()
    }));
    cluster.run(3_000);
    cluster.isolate(standby);
    (5..7).for_each(|liar| hide_successors(&mut cluster, liar));
    cluster.wipe(3);
    cluster.start(3);
    joins(&mut cluster, 3);
    // The liars answer the standby truly again.
    (5..7).for_each(|liar| reboot(&mut cluster, liar));

    for peer in [1, 2, 3, 5, 6] {
        cluster.mend(standby, peer);
    }
    joins(&mut cluster, standby);
    cluster.run(100);
    cluster.isolate(standby);
    cluster.divert(cluster.client(), standby);
    assert!(votes_for(&mut cluster, 0, SHOP));
    (5..7).for_each(|liar| hide_successors(&mut cluster, liar));
    sleeper.wakes(&mut cluster, standby, &[3, 4, 5, 6]);
    refuses_the_rival(&mut cluster, 10_000);
}

/// Of seven, only 1 and 2 hold the standby's claim, and 6 is dark. So two peers object, and three consent.
fn after_half_a_takeover() -> Cluster {
    let founding = Founding::new(7, &[100, 100, 0, 0], Parameters::default());
    let mut cluster = Cluster::anchored(founding);
    cluster.run(10_000);
    let sleeper = Sleeper::new(&mut cluster);
    let standby = cluster.add_twin(0);
    cluster.wipe(standby);
    cluster.start(standby);
    until_it_claims(&mut cluster, standby);
    (3..7).for_each(|peer| cluster.cut(standby, peer));
    let hold_its_claim = |it: &Cluster| {
        [1, 2]
            .iter()
            .all(|&id| it.validator(id).safety().floor_claim(0).is_some())
    };
    assert!(cluster.run_until(60_000, hold_its_claim));
    cluster.crash(6);
    sleeper.wakes(&mut cluster, standby, &[1, 2, 3, 4, 5]);
    cluster.run(60_000);
    cluster
}

/// Bug Z463.
#[test]
fn a_process_whose_successor_reached_few_peers_votes_again_beside_a_dark_one() {
    let mut cluster = after_half_a_takeover();
    let votes = votes_for(&mut cluster, 0, SHOP);
    assert!(votes, "it neither votes nor recovers");
}

#[test]
fn a_declared_recovery_ends_half_a_takeover() {
    let mut cluster = after_half_a_takeover();
    cluster.roll_back(0, cluster.disk(0).clone(), true);
    cluster.start(0);
    joins(&mut cluster, 0);
    assert!(votes_for(&mut cluster, 0, SHOP));
}

/// Bug Z603. The sleeper once began a recovery on a clock that was an hour fast, while too few peers could tell it so.
#[test]
fn a_claim_on_a_fast_clock_hides_no_later_successor() {
    let mut cluster = anchored();
    cluster.replace_machine(0, 3_600_000);
    cluster.cut(0, LIAR);
    cluster.start(0);
    cluster.run(30_000);
    cluster.skew(0, 0);
    cluster.heal();
    joins(&mut cluster, 0);
    cluster.run(1_000);

    let sleeper = Sleeper::new(&mut cluster);
    let standby = cluster.add_twin(0);
    cluster.replace_machine(standby, 0);
    cluster.start(standby);
    joins(&mut cluster, standby);
    cluster.run(100);
    cluster.divert(cluster.client(), standby);
    cluster.isolate(standby);
    pocket_alices(&mut cluster);
    sleeper.wakes(&mut cluster, standby, &[2, LIAR]);
    refuses_the_rival(&mut cluster, 10_000);
}

/// Bug Z640. So much waits for the anchors that every request is dropped, and then their server restarts.
#[test]
fn roll_calls_end_though_each_validator_holds_all_the_votes_that_it_can() {
    let mut cluster = anchored();
    ALL.iter().for_each(|&id| cluster.set_anchor_down(id, true));
    cluster.list(cluster.client());
    let batch = cluster.batch(&[cluster.founding.transfer(ALICE, 0, SHOP, 1)]);
    for _ in 0..20_000 {
        cluster.tell(cluster.client(), 0..4, Request::Vote(batch.clone()));
    }
    cluster.run(1_000);
    for &id in ALL {
        cluster.set_anchor_row(id, cluster.anchor_row(id));
        cluster.set_anchor_down(id, false);
    }
    cluster.run(30_000);
    bob_pays(&mut cluster, HONEST);
}
