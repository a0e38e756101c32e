//! Liars that serve a checkpoint a drop at a time keep no validator from an honest one.

use lantern_protocol::{
    Checkpoint, Millis, Parameters, ValidatorId,
    wire::{Reply, ReplyFrame, Request, RequestError},
};
use lantern_sim::{Cluster, Founding};
use lantern_validator_rules::{Effect, Event, Input, Machine, Time, Validator};
use std::ops::Range;

const LAGGARD: ValidatorId = 0;
const LIAR: ValidatorId = 3;

/// As many as 40 million accounts have.
const CHUNKS: usize = 1_200;

fn peers(cluster: &Cluster) -> Range<ValidatorId> {
    1..cluster.validators().end
}

fn liars(cluster: &Cluster) -> Range<ValidatorId> {
    cluster.founding.network.quorum() as ValidatorId..cluster.validators().end
}

/// So many validators, of which the laggard is down.
fn without_the_laggard(validators: usize) -> Cluster {
    let parameters = Parameters {
        checkpoint_bytes: 180_000,
        chunk_accounts: 1,
        ..Default::default()
    };
    let mut cluster = Cluster::new(Founding::new(validators, &[100; CHUNKS], parameters));
    liars(&cluster).for_each(|liar| cluster.corrupt(liar, None));
    cluster.crash(LAGGARD);
    cluster.run(5_000);
    cluster
}

fn change_every_chunk(cluster: &mut Cluster, sequence: u64) {
    let pay = |wallet| cluster.founding.transfer(wallet, sequence, wallet, 1);
    let batch = cluster.batch(&(0..CHUNKS).map(pay).collect::<Vec<_>>());
    let peers: Vec<_> = peers(cluster).collect();
    let certificate = cluster.collect(&batch, &peers, &[]);
    cluster.tell(cluster.client(), peers, Request::Certify(certificate));
}

/// Changes every chunk. Returns once the honest peers have signed that state, and before any liar has.
fn sign_before_the_liars(cluster: &mut Cluster, sequence: u64) {
    let signed = |cluster: &Cluster, id| cluster.count(id, Event::Endorsed);
    let honest = 1..liars(cluster).start;
    let before: Vec<_> = honest.map(|id| (id, signed(cluster, id))).collect();
    change_every_chunk(cluster, sequence);
    while (before.iter()).any(|&(id, count)| signed(cluster, id) == count) {
        liars(cluster).for_each(|liar| cluster.stall_jobs(liar, 1_000));
        cluster.run(10);
    }
    cluster.run(100);
}

/// How many times every chunk had changed, in each peer's checkpoint.
fn held(cluster: &Cluster) -> Vec<usize> {
    let held = |id| cluster.validator(id).status().checkpoint as usize / CHUNKS;
    peers(cluster).map(held).collect()
}

/// The laggard can rejoin only with the checkpoint of validator 2. The liar holds a newer one, which nobody else does.
fn divided() -> Cluster {
    let mut cluster = without_the_laggard(4);

    // Validator 1 signs the first checkpoint, and restarts before the liar's signature comes.
    sign_before_the_liars(&mut cluster, 0);
    cluster.crash(1);
    cluster.run(20_000);
    cluster.start(1);
    cluster.run(2_000);

    // The liar keeps its signature on the second to itself, and from now on ignores those two.
    sign_before_the_liars(&mut cluster, 1);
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

/// Shows an honest peer's checkpoint for one second in five, and its own otherwise. It serves only its own manifest.
struct Fickle {
    inner: Box<dyn Machine>,
    honest: Checkpoint,
    own: Checkpoint,
    now: Millis,
    refusal: Option<Effect>,
}

impl Machine for Fickle {
    fn handle(&mut self, now: Time, input: Input) {
        self.now = now.steady;
        match &input {
            Input::Request(caller, ask) if matches!(ask.request, Request::Blob(name) if name != self.own.claim.state.manifest) =>
            {
                let (id, reply) = (ask.id, Reply::Rejected(RequestError::NotKept));
                self.refusal = Some(Effect::Reply(caller.connection, ReplyFrame { id, reply }));
            }
            _ => self.inner.handle(now, input),
        }
    }

    fn poll(&mut self) -> Option<Effect> {
        let mut effect = self.refusal.take().or_else(|| self.inner.poll())?;
        if let Effect::Reply(_, answer) = &mut effect
            && let Reply::Page(page) = &mut answer.reply
            && self.now % 5_000 < 1_000
        {
            page.checkpoint = Some(self.honest.clone());
        }
        Some(effect)
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}

/// With the liar, the honest checkpoint has more than `f` holders, but never for long enough.
#[test]
fn a_liar_that_backs_the_honest_checkpoint_now_and_then_cuts_no_try_short() {
    let mut cluster = divided();
    let [honest, own] = [2, LIAR].map(|id| match cluster.ask(id, Request::Checkpoint) {
        Some(Reply::Checkpoint(Some(checkpoint))) => checkpoint,
        other => panic!("{other:?}"),
    });
    cluster.wrap(LIAR, |inner| {
        Box::new(Fickle {
            inner,
            honest,
            own,
            now: 0,
            refusal: None,
        })
    });
    cluster.conditions.latency = 100;
    cluster.start(LAGGARD);
    cluster.run_until(8 * 120_000, |cluster| cluster.is_voting(LAGGARD));
    let starts = cluster.count(LAGGARD, Event::Installing);
    assert!(cluster.is_voting(LAGGARD), "it began {starts} downloads");
    assert_eq!(cluster.violations(), [""; 0]);
}

/// All three show a checkpoint, and the laggard begins on it. The honest two then move on, and delete it.
#[test]
fn a_checkpoint_that_only_a_liar_has_kept_gives_way_too() {
    let mut cluster = without_the_laggard(4);
    sign_before_the_liars(&mut cluster, 0);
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

/// Among ten, validators 4 to 6 hold the checkpoint that the laggard needs, and the three liars a newer one.
fn divided_among_ten() -> Cluster {
    let mut cluster = without_the_laggard(10);
    sign_before_the_liars(&mut cluster, 0);
    (1..4).for_each(|id| cluster.crash(id));
    cluster.run(20_000);
    (1..4).for_each(|id| cluster.start(id));
    cluster.run(2_000);

    sign_before_the_liars(&mut cluster, 1);
    for liar in liars(&cluster) {
        (1..7).for_each(|id| cluster.cut_one_way(liar, id));
    }
    cluster.run(20_000);
    assert_eq!(held(&cluster), [0, 0, 0, 1, 1, 1, 2, 2, 2]);
    cluster
}

/// The laggard is cut off as it downloads from honest peers. The liars hide until then, and show themselves one by one.
#[test]
fn an_outage_does_not_buy_each_liar_as_long_again() {
    const OUTAGE: Millis = 120_000;
    let mut cluster = divided_among_ten();
    liars(&cluster).for_each(|liar| cluster.cut(LAGGARD, liar));
    cluster.start(LAGGARD);
    let has_begun = |cluster: &Cluster| cluster.count(LAGGARD, Event::Installing) > 0;
    assert!(cluster.run_until(30_000, has_begun));
    (1..7).for_each(|id| cluster.cut(LAGGARD, id));
    cluster.run(OUTAGE);

    let began = cluster.now();
    for liar in liars(&cluster) {
        cluster.mend(LAGGARD, liar);
        let appeared = cluster.now();
        while cluster.now() < appeared + OUTAGE && !cluster.is_voting(LAGGARD) {
            cluster.pause(liar, 1_900);
            cluster.run(1_901);
            if cluster.now() > began + 10_000 {
                (1..7).for_each(|id| cluster.mend(LAGGARD, id));
            }
        }
        cluster.cut(LAGGARD, liar);
    }
    let took = cluster.now() - began;
    assert!(took < OUTAGE, "it was still fetching after {took} ms");
    assert_eq!(cluster.violations(), [""; 0]);
}
