//! Validator 0 is enrolled in an anchor, and a process with a key file from before that runs without. Only peers know better.

use super::{
    anchors::{anchored, bob_pays, reboot},
    *,
};
use lantern_protocol::{
    Network, Signed, Verify,
    wire::{ASK_TENURES, Reply, Request, RequestError, RequestFrame, Tenure},
};
use lantern_sim::Party;
use lantern_validator_rules::{Effect, Input, Machine, Time, Validator};
use std::sync::{Arc, OnceLock};

/// Changes each of its answers about tenures.
struct Editor {
    honest: Box<dyn Machine>,
    edit: Box<dyn FnMut(&mut Reply) + Send>,
}

impl Machine for Editor {
    fn handle(&mut self, now: Time, input: Input) {
        self.honest.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.honest.poll()?;
        if let Effect::Reply(_, frame) = &mut effect
            && let Reply::Tenures(_) = frame.reply
        {
            (self.edit)(&mut frame.reply);
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.honest.validator()
    }
}

fn edit_answers(
    cluster: &mut Cluster,
    peer: ValidatorId,
    edit: impl FnMut(&mut Reply) + Send + 'static,
) {
    let edit = Box::new(edit);
    cluster.wrap(peer, |honest| Box::new(Editor { honest, edit }));
}

pub(super) fn edit_tenures(
    cluster: &mut Cluster,
    liar: ValidatorId,
    edit: impl Fn(&mut Vec<Signed<Tenure>>) + Send + 'static,
) {
    edit_answers(cluster, liar, move |reply| {
        if let Reply::Tenures(tenures) = reply {
            edit(&mut tenures.held);
        }
    });
}

/// Reports to any process with validator 0's key: each question about tenures hands it one that outranks every enrolment.
struct Heedless {
    honest: Box<dyn Machine>,
    network: Arc<Network>,
    blank: Signed<Tenure>,
}

impl Machine for Heedless {
    fn handle(&mut self, now: Time, mut input: Input) {
        if let Input::Request(caller, ask) = &mut input
            && caller.source.validator() == Some(0)
            && ask.request == Request::Blob(ASK_TENURES)
        {
            let (id, request) = (ask.id, Request::Tenure(self.blank.clone()));
            *ask = RequestFrame { id, request }
                .verified(&self.network)
                .unwrap();
        }
        self.honest.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        self.honest.poll()
    }

    fn validator(&self) -> &Validator {
        self.honest.validator()
    }
}

/// Unlike a liar that only hides an enrolment, this one's answers count for a process with no anchor.
fn pass_for_older(cluster: &mut Cluster, peer: ValidatorId) {
    let network = cluster.founding.network.clone();
    let blank = Tenure {
        attested: u64::MAX,
        ..Tenure::default()
    };
    let blank = Signed::new(&network, 0, &cluster.founding.keys[0], blank);
    cluster.wrap(peer, |honest| {
        Box::new(Heedless {
            honest,
            network,
            blank,
        })
    });
    show_no_tenures(cluster, peer);
}

fn show_no_tenures(cluster: &mut Cluster, peer: ValidatorId) {
    edit_answers(cluster, peer, |reply| {
        *reply = Reply::Rejected(RequestError::NotKept)
    });
}

/// The next `count` answers of an honest `peer` about tenures say nothing, as if they had been lost.
pub(super) fn lose_answers(cluster: &mut Cluster, peer: ValidatorId, mut count: u32) {
    edit_answers(cluster, peer, move |reply| {
        if count > 0 {
            count -= 1;
            *reply = Reply::Rejected(RequestError::Busy);
        }
    });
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
#[apply(in_version_1)]
#[test]
fn one_honest_peer_bars_a_key_file_from_before_enrolment() {
    one_honest_peer_bars_it(hide_enrolment);
    one_honest_peer_bars_it(pass_for_older);
}

fn one_honest_peer_bars_it(lie: fn(&mut Cluster, ValidatorId)) {
    let mut cluster = honest_cluster();
    cluster.cut(0, 2);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    lie(&mut cluster, LIAR);
    let twin = old_key_on_an_empty_store(&mut cluster);
    is_barred(&mut cluster, twin);

    // It has left no trace that could stop the enrolled process, beside a dark validator.
    cluster.heal();
    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
    bob_pays(&mut cluster, HONEST);
}

#[apply(in_version_1)]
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

#[apply(in_version_1)]
#[test]
fn an_enrolment_is_remembered_through_pruning_and_reboots() {
    let mut cluster = anchored();
    cluster.crash(0);
    prune(&mut cluster, &[1, 2, LIAR], 2);
    (1..4).for_each(|peer| reboot(&mut cluster, peer));
    let twin = old_key_on_an_empty_store(&mut cluster);
    is_barred(&mut cluster, twin);
}

#[apply(in_version_1)]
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
#[apply(in_version_1)]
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

#[apply(in_version_1)]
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

/// Bug Z602. A machine whose clock is an hour fast reaches only the liar, and is replaced.
#[apply(in_version_1)]
#[test]
fn a_pocketed_tenure_from_a_fast_clock_makes_no_honest_peer_object() {
    let mut cluster = anchored();
    cluster.replace_machine(0, 3_600_000);
    start_beside_the_liar(&mut cluster, 0);
    let pocket = Arc::new(OnceLock::new());
    let kept = pocket.clone();
    edit_tenures(&mut cluster, LIAR, move |held| {
        let first = kept.get_or_init(|| held[0].clone());
        held.retain(|it| it != first);
    });
    cluster.replace_machine(0, 0);
    cluster.start(0);
    joins(&mut cluster, 0);

    let pocketed = pocket.get().expect("the liar was asked").clone();
    edit_tenures(&mut cluster, LIAR, move |held| held[0] = pocketed.clone());
    cluster.wipe(1);
    start_beside_the_liar(&mut cluster, 1);
    joins(&mut cluster, 1);

    cluster.crash(LIAR);
    reboot(&mut cluster, 0);
    assert!(
        cluster.run_until(60_000, |it| it.is_voting(0)),
        "it is shut out"
    );
    bob_pays(&mut cluster, HONEST);
}

fn start_beside_the_liar(cluster: &mut Cluster, validator: ValidatorId) {
    cluster.isolate(validator);
    cluster.mend(validator, LIAR);
    cluster.start(validator);
    cluster.run(30_000);
    cluster.heal();
}

/// Bug Z604.
#[apply(in_version_1)]
#[test]
fn a_trusted_disk_votes_with_an_anchor_only_once_peers_know_of_that() {
    let mut cluster = honest_cluster();
    cluster.crash(0);
    cluster.crash(LIAR);
    cluster.trust_disk(0);
    cluster.anchor(0);
    cluster.set_anchor_row(0, lantern_validator_rules::anchor::Row::Empty);
    (1..3).for_each(|peer| lose_answers(&mut cluster, peer, u32::MAX));
    reboot(&mut cluster, 0);
    assert!(
        !cluster.run_until(40_000, |it| it.is_voting(0)),
        "no peer would bar an old key file"
    );

    for peer in 1..3 {
        cluster.crash(peer);
        cluster.start(peer);
    }
    joins(&mut cluster, 0);
}

fn with_no_anchors(size: usize) -> Cluster {
    let mut cluster = Cluster::new(Founding::new(
        size,
        &[100, 100, 0, 0],
        Parameters::default(),
    ));
    cluster.run(10_000);
    cluster
}

#[track_caller]
fn at_most_one_votes(cluster: &mut Cluster, twin: Party) {
    cluster.start(twin);
    let both_vote = cluster.run_until(40_000, |it| it.is_voting(0) && it.is_voting(twin));
    assert!(!both_vote, "two processes vote");
}

/// Bug Z605. Of seven, 5 and 6 lie, and only 1 and 2 hear of the enrolment. Then 1's disk goes back.
#[apply(in_version_1)]
#[test]
fn a_doubter_that_counts_doubters_needs_the_tenures_of_nearly_all() {
    let mut cluster = with_no_anchors(7);
    cluster.isolate(1);
    cluster.mend(0, 1);
    let [ours, theirs] = [0, 1].map(|id| cluster.disk(id).clone());
    (3..5).for_each(|peer| cluster.cut(0, peer));
    cluster.anchor(0);
    joins(&mut cluster, 0);
    cluster.isolate(0);

    (5..7).for_each(|liar| pass_for_older(&mut cluster, liar));
    lose_answers(&mut cluster, 2, u32::MAX);
    cluster.roll_back_in_silence(1, theirs);
    reboot(&mut cluster, 1);
    let twin = old_key_on_an_empty_store(&mut cluster);
    cluster.roll_back(twin, ours, false);
    cluster.reboot(twin);
    at_most_one_votes(&mut cluster, twin);
}

/// Bug Z606. Of seven, 5 and 6 lie. Validator 1 answers and loses its disk, and 2 has forgotten that when it answers.
#[apply(in_version_1)]
#[test]
fn an_old_disk_hides_no_lost_one_from_an_enrolment() {
    let mut cluster = with_no_anchors(7);
    let backup = cluster.disk(2).clone();
    (2..5).for_each(|peer| cluster.cut(0, peer));
    cluster.anchor(0);
    cluster.run(3_000);
    cluster.isolate(0);

    (5..7).for_each(|liar| pass_for_older(&mut cluster, liar));
    cluster.wipe(1);
    cluster.start(1);
    joins(&mut cluster, 1);
    cluster.roll_back_in_silence(2, backup);
    cluster.isolate(2);
    cluster.mend(0, 2);
    reboot(&mut cluster, 2);
    cluster.run(20_000);

    let twin = old_key_on_an_empty_store(&mut cluster);
    cluster.cut(twin, 2);
    at_most_one_votes(&mut cluster, twin);
}

/// Bug Z607. Validator 1 answers as a build from before tenures does.
#[apply(in_version_1)]
#[test]
fn an_enrolment_during_an_upgrade_bars_an_old_key_file() {
    let mut cluster = honest_cluster();
    pass_for_older(&mut cluster, 1);
    cluster.cut(0, 2);
    cluster.anchor(0);
    cluster.run(10_000);
    pass_for_older(&mut cluster, LIAR);
    let twin = old_key_on_an_empty_store(&mut cluster);
    at_most_one_votes(&mut cluster, twin);
}

/// Bug Z608. Nobody lies, and every peer knows of the second enrolment.
#[apply(in_version_1)]
#[test]
fn a_word_of_leaving_does_not_undo_a_later_enrolment() {
    let mut cluster = anchored();
    cluster.leave_anchor(0);
    let backup = cluster.disk(0).clone();
    cluster.start(0);
    joins(&mut cluster, 0);
    cluster.run(1_000);
    cluster.anchor(0);
    joins(&mut cluster, 0);

    let twin = old_key_on_an_empty_store(&mut cluster);
    cluster.roll_back(twin, backup, false);
    cluster.reboot(twin);
    at_most_one_votes(&mut cluster, twin);
    assert!(
        cluster.is_voting(0),
        "the old word took the key from its anchor"
    );
}

/// Validator 1 is the last to be upgraded.
#[apply(in_version_1)]
#[test]
fn an_established_enrolment_reboots_beside_an_older_peer_and_a_dark_one() {
    for is_pruned in [false, true] {
        let mut cluster = honest_cluster();
        cluster.anchor(0);
        joins(&mut cluster, 0);
        cluster.run(1_000);
        if is_pruned {
            prune(&mut cluster, &[0, 1, 2, LIAR], 2);
        }
        pass_for_older(&mut cluster, 1);
        cluster.crash(LIAR);
        reboot(&mut cluster, 0);
        assert!(cluster.run_until(1_000, |it| it.is_voting(0)));
    }
}

#[apply(in_version_1)]
#[test]
fn an_enrolment_and_a_reboot_of_all_do_not_wait_for_each_other() {
    let mut cluster = honest_cluster();
    (1..4).for_each(|peer| reboot(&mut cluster, peer));
    cluster.anchor(0);
    (0..4).for_each(|validator| joins(&mut cluster, validator));
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z760. The twin learns nothing from any answer about tenures, as a build from before them would not.
#[apply(in_version_1)]
#[test]
fn an_old_key_file_on_an_older_build_gets_too_few_reports() {
    let mut cluster = honest_cluster();
    cluster.cut(0, 2);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    (1..3).for_each(|peer| show_no_tenures(&mut cluster, peer));
    pass_for_older(&mut cluster, LIAR);
    let twin = old_key_on_an_empty_store(&mut cluster);
    at_most_one_votes(&mut cluster, twin);
}

/// Enrols validator 0 while it is stopped. Returns a copy, which has yet to start.
fn enrol_beside_a_copy(cluster: &mut Cluster) -> Party {
    cluster.crash(0);
    cluster.anchor(0);
    old_key_on_an_empty_store(cluster)
}

fn votes_and_is_cut_off(cluster: &mut Cluster, twin: Party) {
    cluster.start(twin);
    assert!(cluster.run_until(40_000, |it| it.is_voting(twin)));
    cluster.isolate(twin);
}

#[track_caller]
fn waits_for_its_operator(cluster: &mut Cluster) {
    let warnings = cluster.count(0, Event::CopyMayRun);
    cluster.start(0);
    assert!(
        !cluster.run_until(60_000, |it| it.is_voting(0)),
        "two processes vote"
    );
    assert!(cluster.count(0, Event::CopyMayRun) > warnings);
}

fn hide_copies(cluster: &mut Cluster, liar: ValidatorId) {
    edit_answers(cluster, liar, |reply| {
        if let Reply::Tenures(tenures) = reply {
            tenures.reported = 0;
            (tenures.held).retain(|it| it.signer != 0 || it.statement.is_anchored);
        }
    });
}

fn restart(cluster: &mut Cluster, peers: std::ops::Range<ValidatorId>) {
    for peer in peers {
        cluster.crash(peer);
        cluster.start(peer);
        joins(cluster, peer);
    }
}

fn recovers(cluster: &mut Cluster, validator: ValidatorId) {
    cluster.wipe(validator);
    cluster.start(validator);
    joins(cluster, validator);
}

/// Bug Z761. Nobody lies.
#[apply(in_version_1)]
#[test]
fn an_enrolment_waits_beside_a_copy_that_joined_before_peers_heard_of_it() {
    let mut cluster = honest_cluster();
    let twin = enrol_beside_a_copy(&mut cluster);
    votes_and_is_cut_off(&mut cluster, twin);
    waits_for_its_operator(&mut cluster);

    // A new disk does not get round that.
    cluster.wipe(0);
    waits_for_its_operator(&mut cluster);

    cluster.crash(twin);
    cluster.vouch_alone(0, 0);
    cluster.start(0);
    joins(&mut cluster, 0);
    // One word is enough, even for a standby.
    recovers(&mut cluster, 0);
}

#[apply(in_version_1)]
#[test]
fn a_word_that_no_copy_runs_does_not_cover_a_later_one() {
    let mut cluster = honest_cluster();
    let twin = enrol_beside_a_copy(&mut cluster);
    // Its clock is an hour fast, and is mended. It then runs, but tells no peer of its enrolment.
    cluster.vouch_alone(0, 3_600_000);
    (1..4).for_each(|peer| lose_answers(&mut cluster, peer, u32::MAX));
    cluster.start(0);
    cluster.run(3_000);
    cluster.crash(0);
    restart(&mut cluster, 1..4);
    votes_and_is_cut_off(&mut cluster, twin);
    waits_for_its_operator(&mut cluster);
}

/// Bug Z763. The second copy restarts, and so signs twice. Only the liar is told.
#[apply(in_version_1)]
#[test]
fn a_second_copy_does_not_clear_the_first() {
    let mut cluster = honest_cluster();
    let twin = enrol_beside_a_copy(&mut cluster);
    votes_and_is_cut_off(&mut cluster, twin);
    let second = old_key_on_an_empty_store(&mut cluster);
    (1..3).for_each(|peer| lose_answers(&mut cluster, peer, u32::MAX));
    for _ in 0..2 {
        cluster.start(second);
        cluster.run(5_000);
        cluster.crash(second);
    }
    restart(&mut cluster, 1..3);
    cluster.wipe(0);
    waits_for_its_operator(&mut cluster);

    cluster.crash(0);
    hide_copies(&mut cluster, LIAR);
    waits_for_its_operator(&mut cluster);
}

/// Every answer about tenures is lost on its way to this validator. Otherwise it would learn of a copy, and recover.
struct Unwarned(Box<dyn Machine>);

impl Machine for Unwarned {
    fn handle(&mut self, now: Time, input: Input) {
        if !matches!(&input, Input::Reply(_, it, _) if matches!(it.reply, Reply::Tenures(_))) {
            self.0.handle(now, input);
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        self.0.poll()
    }

    fn validator(&self) -> &Validator {
        self.0.validator()
    }
}

/// Nobody lies. Validator 1's recovery raises the store's fence past the copy's.
fn enrols_after_a_copy_and_a_peers_fence(cluster: &mut Cluster) {
    cluster.crash(0);
    let twin = old_key_on_an_empty_store(cluster);
    votes_and_is_cut_off(cluster, twin);
    cluster.start(0);
    cluster.wrap(0, |honest| Box::new(Unwarned(honest)));
    joins(cluster, 0);
    recovers(cluster, 1);
    cluster.run(1_000);

    cluster.crash(0);
    cluster.anchor(0);
    waits_for_its_operator(cluster);
}

/// Bug Z764.
#[apply(in_version_1)]
#[test]
fn a_peers_fence_does_not_clear_a_copy() {
    enrols_after_a_copy_and_a_peers_fence(&mut with_no_anchors(7));
}

/// Bug Z764.
#[apply(in_version_1)]
#[test]
fn an_incarnation_from_a_fast_clock_does_not_clear_a_copy() {
    let mut cluster = with_no_anchors(7);
    cluster.replace_machine(0, 3_600_000);
    cluster.start(0);
    cluster.run(5_000);
    cluster.skew(0, 0);
    joins(&mut cluster, 0);
    cluster.run(1_000);
    enrols_after_a_copy_and_a_peers_fence(&mut cluster);
}

/// Of seven, 5 and 6 lie, and 4 never hears of the copy. Then 1's disk goes back.
#[apply(in_version_1)]
#[test]
fn an_old_disk_hides_no_copy_from_an_enrolment() {
    let mut cluster = with_no_anchors(7);
    let backup = cluster.disk(1).clone();
    let twin = enrol_beside_a_copy(&mut cluster);
    cluster.crash(4);
    votes_and_is_cut_off(&mut cluster, twin);
    cluster.start(4);
    joins(&mut cluster, 4);
    // The liars must not object to validator 0 either, so they forget the copy's fence.
    (5..7).for_each(|liar| recovers(&mut cluster, liar));

    cluster.roll_back_in_silence(1, backup);
    cluster.isolate(1);
    cluster.mend(0, 1);
    reboot(&mut cluster, 1);
    (2..4).for_each(|peer| lose_answers(&mut cluster, peer, u32::MAX));
    (5..7).for_each(|liar| hide_copies(&mut cluster, liar));
    cluster.start(0);
    let has_joined = cluster.run_until(60_000, |it| it.is_voting(0));
    assert!(!has_joined, "two processes vote");
}

#[apply(in_version_1)]
#[test]
fn a_copy_is_remembered_through_pruning_and_every_lost_disk() {
    let parameters = founding_of_four().network.parameters().clone();
    let mut cluster = Cluster::new(Founding::new(7, &[100, 100, 0, 0], parameters));
    let twin = enrol_beside_a_copy(&mut cluster);
    votes_and_is_cut_off(&mut cluster, twin);
    waits_for_its_operator(&mut cluster);
    cluster.crash(0);
    prune(&mut cluster, &[1, 2, 3, 4, 5, 6], 2);
    restart(&mut cluster, 1..7);
    (1..7).for_each(|peer| recovers(&mut cluster, peer));
    waits_for_its_operator(&mut cluster);
}

/// The twin tells nobody of a tenure, as a build from before them would not.
#[apply(in_version_1)]
#[test]
fn an_enrolment_waits_beside_a_copy_on_an_older_build() {
    for is_pruned in [false, true] {
        let mut cluster = honest_cluster();
        let twin = enrol_beside_a_copy(&mut cluster);
        (1..4).for_each(|peer| show_no_tenures(&mut cluster, peer));
        votes_and_is_cut_off(&mut cluster, twin);
        if is_pruned {
            prune(&mut cluster, &[1, 2, LIAR], 2);
        }
        restart(&mut cluster, 1..4);
        hide_copies(&mut cluster, LIAR);
        waits_for_its_operator(&mut cluster);
    }
}

/// The twin has taken its fence, but has no report until the enrolment is established.
#[apply(in_version_1)]
#[test]
fn an_enrolment_stops_a_copy_on_an_older_build_that_is_still_recovering() {
    let mut cluster = honest_cluster();
    let twin = enrol_beside_a_copy(&mut cluster);
    cluster.isolate(twin);
    cluster.start(twin);
    cluster.run(20_000);
    cluster.start(0);
    joins(&mut cluster, 0);
    (1..4).for_each(|peer| show_no_tenures(&mut cluster, peer));
    cluster.heal();
    let has_joined = cluster.run_until(40_000, |it| it.is_voting(twin));
    assert!(!has_joined, "two processes vote");
}

#[apply(in_version_1)]
#[test]
fn neither_its_own_recovery_nor_a_liar_makes_an_enrolment_wait() {
    let mut cluster = honest_cluster();
    recovers(&mut cluster, 0);
    edit_answers(&mut cluster, LIAR, |reply| {
        if let Reply::Tenures(tenures) = reply {
            tenures.reported = u64::MAX;
        }
    });
    cluster.run(1_000);
    cluster.anchor(0);
    joins(&mut cluster, 0);
    bob_pays(&mut cluster, HONEST);
}

/// Bug Z762. Of ten, 7 to 9 lie, and 4 to 6 have not upgraded. Validator 1 answers and loses its disk, and 2 forgets that.
#[apply(in_version_1)]
#[test]
fn no_two_forgotten_disks_beside_older_builds_hide_an_enrolment() {
    let mut cluster = with_no_anchors(10);
    let backup = cluster.disk(2).clone();
    (2..7).for_each(|peer| cluster.cut(0, peer));
    cluster.anchor(0);
    cluster.run(3_000);
    cluster.isolate(0);

    (4..10).for_each(|peer| pass_for_older(&mut cluster, peer));
    lose_answers(&mut cluster, 3, u32::MAX);
    recovers(&mut cluster, 1);
    restart(&mut cluster, 3..4);
    lose_answers(&mut cluster, 1, u32::MAX);
    cluster.roll_back_in_silence(2, backup);
    reboot(&mut cluster, 2);
    joins(&mut cluster, 2);
    restart(&mut cluster, 7..10);
    for peer in [2, 3, 7, 8, 9] {
        cluster.mend(0, peer);
    }
    cluster.run(20_000);

    cluster.isolate(0);
    restart(&mut cluster, 1..2);
    (7..10).for_each(|liar| pass_for_older(&mut cluster, liar));
    (2..4).for_each(|peer| lose_answers(&mut cluster, peer, u32::MAX));
    let twin = old_key_on_an_empty_store(&mut cluster);
    at_most_one_votes(&mut cluster, twin);
    assert!(cluster.is_voting(twin), "the enrolment was not hidden");
}
