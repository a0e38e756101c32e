//! Liars that serve a checkpoint a drop at a time keep no validator from an honest one.

use lantern_core::validator::Event;
use lantern_protocol::{Millis, Parameters, ValidatorId, wire::Request};
use lantern_sim::{Cluster, Founding};

const LAGGARD: ValidatorId = 0;
const LIAR: ValidatorId = 3;
const PEERS: [ValidatorId; 3] = [1, 2, LIAR];

/// As many as 40 million accounts have.
const CHUNKS: usize = 1_200;

/// Three validators, and the laggard, which is down.
fn cluster() -> Cluster {
    let parameters = Parameters {
        checkpoint_bytes: 180_000,
        chunk_accounts: 1,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(4, &[100; CHUNKS], parameters));
    cluster.corrupt(LIAR, None);
    cluster.crash(LAGGARD);
    cluster.run(5_000);
    cluster
}

fn change_every_chunk(cluster: &mut Cluster, sequence: u64) {
    let pay = |wallet| cluster.founding.transfer(wallet, sequence, wallet, 1);
    let batch = cluster.batch(&(0..CHUNKS).map(pay).collect::<Vec<_>>());
    let certificate = cluster.collect(&batch, &PEERS, &[]);
    cluster.tell(cluster.client(), PEERS, Request::Certify(certificate));
}

/// Changes every chunk. Returns once validators 1 and 2 have signed that state, and before the liar has.
fn sign_before_the_liar(cluster: &mut Cluster, sequence: u64) {
    let signed = |cluster: &Cluster| [1, 2].map(|id| cluster.count(id, Event::Endorsed));
    let before = signed(cluster);
    change_every_chunk(cluster, sequence);
    while signed(cluster)[0] == before[0] || signed(cluster)[1] == before[1] {
        cluster.stall_jobs(LIAR, 1_000);
        cluster.run(10);
    }
    cluster.run(100);
}

/// How many times every chunk had changed, in each peer's checkpoint.
fn held(cluster: &Cluster) -> [usize; 3] {
    PEERS.map(|id| cluster.validator(id).status().checkpoint as usize / CHUNKS)
}

/// The laggard can rejoin only with the checkpoint of validator 2. The liar holds a newer one, which nobody else does.
fn divided() -> Cluster {
    let mut cluster = cluster();

    // Validator 1 signs the first checkpoint, and restarts before the liar's signature comes.
    sign_before_the_liar(&mut cluster, 0);
    cluster.crash(1);
    cluster.run(20_000);
    cluster.start(1);
    cluster.run(2_000);

    // The liar keeps its signature on the second to itself, and from now on ignores those two.
    sign_before_the_liar(&mut cluster, 1);
    cluster.cut_one_way(LIAR, 1);
    cluster.cut_one_way(LIAR, 2);
    cluster.run(20_000);
    assert_eq!(held(&cluster), [0, 1, 2]);
    cluster
}

/// The liar answers just before each fetch would time out. The laggard must vote within `limit`.
#[track_caller]
fn joins_beside_drips(cluster: &mut Cluster, limit: Millis) {
    let end = cluster.now() + limit;
    while !cluster.is_voting(LAGGARD) {
        let fetching = cluster.validator(LAGGARD).status().fetching;
        assert!(cluster.now() < end, "it is still fetching: {fetching:?}");
        cluster.pause(LIAR, 1_900);
        cluster.run(1_901);
    }
    assert_eq!(cluster.violations(), [""; 0]);
}

#[test]
fn a_checkpoint_that_only_a_liar_holds_gives_way_whenever_the_laggard_starts() {
    for wait in [0, 6_000] {
        let mut cluster = divided();
        cluster.run(wait);
        cluster.start(LAGGARD);
        cluster.run(20);
        joins_beside_drips(&mut cluster, 60_000);
    }
}

/// The honest download takes about two minutes, which is ten times what it is allowed at first.
#[test]
fn a_slow_honest_download_still_ends_beside_one() {
    let mut cluster = divided();
    cluster.conditions.latency = 100;
    cluster.start(LAGGARD);
    joins_beside_drips(&mut cluster, 8 * 120_000);
}

/// All three show a checkpoint, and the laggard begins on it. The honest two then move on, and delete it.
#[test]
fn a_checkpoint_that_only_a_liar_has_kept_gives_way_too() {
    let mut cluster = cluster();
    sign_before_the_liar(&mut cluster, 0);
    cluster.run(20_000);
    assert_eq!(held(&cluster), [1; 3]);
    let kept = cluster.disk(LIAR).clone();

    cluster.start(LAGGARD);
    let has_begun = |cluster: &Cluster| cluster.count(LAGGARD, Event::Installing) > 0;
    assert!(cluster.run_until(5_000, has_begun));
    cluster.run(20);

    // From now on the laggard reaches a twin of the liar, which stays as it was.
    let twin = cluster.add_twin(LIAR);
    cluster.roll_back(twin, kept, false);
    cluster.start(twin);
    cluster.isolate(twin);
    cluster.mend(twin, LAGGARD);
    cluster.divert(LAGGARD, twin);
    [1, 2].into_iter().for_each(|id| cluster.cut(LAGGARD, id));

    let drip = |cluster: &mut Cluster, span| {
        for _ in 0..span / 1_900 {
            cluster.pause(twin, 1_900);
            cluster.run(1_901);
        }
    };
    for sequence in 1..=2 {
        change_every_chunk(&mut cluster, sequence);
        while held(&cluster)[..2] != [sequence as usize + 1; 2] {
            drip(&mut cluster, 1_900);
        }
    }
    assert_eq!(cluster.count(LAGGARD, Event::Installing), 1);

    [1, 2].into_iter().for_each(|id| cluster.mend(LAGGARD, id));
    drip(&mut cluster, 60_000);
    let status = cluster.validator(LAGGARD).status();
    assert!(cluster.is_voting(LAGGARD), "{:?}", status.fetching);
}
