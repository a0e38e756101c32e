//! Validator 0 is enrolled in an anchor, and a process with a key file from before that runs without. Only peers know better.

use super::{
    anchors::{anchored, bob_pays, reboot},
    *,
};
use lantern_protocol::{
    Signed,
    wire::{Reply, Tenure},
};
use lantern_sim::Party;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};

/// Changes the tenures in each of its answers.
struct Editor {
    honest: Box<dyn Machine>,
    edit: fn(&mut Vec<Signed<Tenure>>),
}

impl Machine for Editor {
    fn handle(&mut self, now: Time, input: Input) {
        self.honest.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.honest.poll()?;
        if let Effect::Reply(_, frame) = &mut effect
            && let Reply::Tenures(tenures) = &mut frame.reply
        {
            (self.edit)(&mut tenures.held);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.honest.validator()
    }
}

fn edit_tenures(cluster: &mut Cluster, liar: ValidatorId, edit: fn(&mut Vec<Signed<Tenure>>)) {
    cluster.wrap(liar, |honest| Box::new(Editor { honest, edit }));
}

pub(super) fn hide_enrolment(cluster: &mut Cluster, liar: ValidatorId) {
    edit_tenures(cluster, liar, |held| {
        held.retain(|it| it.signer != 0 || !it.statement.is_anchored)
    });
}

fn old_key_on_an_empty_store(cluster: &mut Cluster) -> Party {
    let twin = cluster.add_twin(0);
    cluster.wipe(twin);
    cluster.forget_anchor(twin);
    twin
}

#[track_caller]
fn is_barred(cluster: &mut Cluster, twin: Party) {
    cluster.start(twin);
    let has_joined = cluster.run_until(30_000, |it| it.count(twin, Event::Joined) > 0);
    assert!(!has_joined, "two processes vote");
    assert!(cluster.count(twin, Event::Barred) > 0);
}

/// Bug Z402. Only validator 1 and the liar hear of the enrolment.
#[test]
fn one_honest_peer_bars_a_key_file_from_before_enrolment() {
    let mut cluster = honest_cluster();
    cluster.cut(0, 2);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    hide_enrolment(&mut cluster, LIAR);
    let twin = old_key_on_an_empty_store(&mut cluster);
    is_barred(&mut cluster, twin);

    // It has left no trace that could stop the enrolled process, beside a dark validator.
    cluster.heal();
    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
    bob_pays(&mut cluster, HONEST);
}

#[test]
fn a_store_from_before_enrolment_is_barred_too() {
    let mut cluster = honest_cluster();
    let backup = cluster.disk(0).clone();
    cluster.anchor(0);
    joins(&mut cluster, 0);
    let twin = old_key_on_an_empty_store(&mut cluster);
    cluster.roll_back(twin, backup, false);
    cluster.reboot(twin);
    is_barred(&mut cluster, twin);
}

#[test]
fn an_enrolment_is_remembered_through_pruning_and_reboots() {
    let mut cluster = anchored();
    cluster.crash(0);
    prune(&mut cluster, &[1, 2, LIAR], 2);
    (1..4).for_each(|peer| reboot(&mut cluster, peer));
    let twin = old_key_on_an_empty_store(&mut cluster);
    is_barred(&mut cluster, twin);
}

#[test]
fn an_enrolment_outlives_every_disk_that_heard_of_it() {
    let mut cluster = Cluster::anchored(Founding::new(7, &[100, 100, 0, 0], Parameters::default()));
    cluster.run(10_000);
    cluster.isolate(0);
    for peer in 1..7 {
        cluster.wipe(peer);
        cluster.start(peer);
        joins(&mut cluster, peer);
    }
    let twin = old_key_on_an_empty_store(&mut cluster);
    is_barred(&mut cluster, twin);
}

/// Validator 6 is dark while the key leaves, and so still holds the enrolment. The second recovery needs its answer.
#[test]
fn a_key_that_has_left_recovers_from_a_lost_disk_by_itself() {
    let mut cluster = Cluster::anchored(Founding::new(7, &[100, 100, 0, 0], Parameters::default()));
    cluster.run(10_000);
    cluster.crash(6);
    cluster.leave_anchor(0);
    cluster.start(0);
    joins(&mut cluster, 0);

    cluster.wipe(0);
    cluster.start(6);
    cluster.crash(1);
    cluster.start(0);
    joins(&mut cluster, 0);
}

#[test]
fn a_forged_enrolment_bars_nobody() {
    let mut cluster = honest_cluster();
    edit_tenures(&mut cluster, LIAR, |held| {
        held.iter_mut()
            .for_each(|it| it.statement.is_anchored = true)
    });
    cluster.wipe(0);
    cluster.start(0);
    cluster.run(30_000);
    assert_eq!(cluster.count(0, Event::Barred), 0);
    cluster.crash(LIAR);
    cluster.start(LIAR);
    joins(&mut cluster, 0);
}
