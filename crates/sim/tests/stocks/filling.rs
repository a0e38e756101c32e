//! A liar's feed, which fills honest logs.

use super::*;

const BUDGET: u64 = 18 << 30;

fn cramped() -> Scene {
    let mut scene = Scene::new(4);
    scene.cluster.conditions.budget = Some(BUDGET);
    scene.cluster.conditions.file_system = Some(20 << 30);
    scene.cluster.conditions.scale = BUDGET / 14_000_000;
    // Until the next turn is well under way, and the liar has been polled.
    scene.cluster.run(TURN - scene.wall() % TURN + 5_000);
    scene
}

/// Three budgets' worth of entries. Each is news, and is a batch of the run so far. Its votes are signed here, in the voters' names.
fn runs_so_far(scene: &mut Scene, wallet: usize) -> Vec<Entry> {
    let pay = |sequence| (scene.cluster.founding).transfer(wallet, sequence, wallet, 1);
    let run = Vec::from_iter((0..900).map(pay));
    let certified = |length| {
        let batch = scene.cluster.batch(&run[..length]);
        let certificate = scene.cluster.collect(&batch, &[], &[1, 2, 3]);
        Entry::Batch(batch.batch, certificate)
    };
    (1..=run.len()).map(certified).collect()
}

fn has_stopped_voting(cluster: &Cluster) -> bool {
    (0..3).any(|id| cluster.validator(id).rejects_batches().is_some())
}

/// Bug KN11.
#[test]
#[should_panic(expected = "votes have stopped")]
fn a_liars_feed_cannot_fill_the_logs_between_two_checkpoints() {
    let mut scene = cramped();
    let entries = runs_so_far(&mut scene, 3);
    scene.list(0, entries);
    let has_stopped = scene.cluster.run_until(2 * TURN, has_stopped_voting);
    assert!(!has_stopped, "votes have stopped");
}

/// Bug Z10. The honest validators cannot reach each other, and the liar has a feed for each of two.
#[test]
#[should_panic(expected = "payments have stopped for good")]
fn a_liars_feed_cannot_fill_two_validators_that_are_cut_off() {
    let mut scene = cramped();
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        scene.cluster.cut(one, other);
    }
    scene.cluster.run(5_000);
    for victim in [0, 1] {
        let entries = runs_so_far(&mut scene, 3 + usize::from(victim));
        scene.list(victim, entries);
    }
    scene.cluster.run(20_000);
    assert!(scene.cluster.account(0, 3).next > 0);

    scene.cluster.crash(3);
    scene.cluster.heal();
    let have_resumed = |it: &Cluster| {
        let has_pruned = |id| it.count(id, Event::Checkpointed) > 0;
        (0..3).all(has_pruned) && !has_stopped_voting(it)
    };
    assert!(
        scene.cluster.run_until(6 * TURN, have_resumed),
        "payments have stopped for good"
    );
}
