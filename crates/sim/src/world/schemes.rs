//! What attackers try. Each has a wallet of its own, which nobody pays.

use super::{
    Scene,
    hoarder::hoard,
    plan::STAKE,
    plots::{Plot, Step},
    thaws::{cut_short, thaw},
};
use lantern_checker::Act;
use lantern_protocol::{Millis, SignedTransfer, ValidatorId};

pub fn choose_attacks(scene: &mut Scene) -> Vec<Plot> {
    let schemes = [
        abandon,
        withhold,
        withhold,
        overdraw,
        split,
        split,
        race,
        across_crash,
        across_recovery,
    ];

    let wallets = scene.plan.wallets..scene.plan.balances.len();
    let plot = |wallet| {
        let start = Step::Wait(scene.dice.within(300..=scene.plan.storm * 2 / 3));
        let is_hoarder = wallet + scene.plan.hoarders >= scene.plan.balances.len();
        let steps = if is_hoarder {
            hoard(scene, wallet)
        } else if scene.has_lanes && scene.dice.percent(80) {
            scene.dice.pick(&[thaw, cut_short, cut_short])(scene, wallet)
        } else {
            scene.dice.pick(&schemes)(scene, wallet)
        };
        Plot::new(scene.cluster.add_client(), [vec![start], steps].concat())
    };
    wallets.map(plot).collect()
}

/// Reaches one honest validator, and vanishes.
fn abandon(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    vec![
        Step::Issue(run(scene, wallet, 10, Act::Abandon)),
        Step::Insist(keeper(scene)),
    ]
}

/// Gets the fewest honest votes that make a certificate, and shows it to no validator while the
/// recipient reads its balance and spends.
fn withhold(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let (voters, _) = halves(scene, None);
    let transfers = run(scene, wallet, 10, Act::Abandon);
    let mut steps = vec![Step::Issue(transfers), Step::Show(0, voters.clone())];
    steps.push(Step::AwaitVotes(voters));
    steps.extend([
        Step::Cash { spendable: true },
        Step::Read,
        Step::Insist(keeper(scene)),
    ]);
    [steps, deliveries(scene)].concat()
}

/// Follows a good transfer with one that is just too large, or with one beyond a gap.
fn overdraw(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let left = STAKE - 10 - scene.plan.parameters.reserve;
    let to = scene.dice.below(scene.plan.wallets);
    let good = scene.sign(wallet, 0, to, 10, Act::Abandon);
    let large = scene.sign(wallet, 1, to, left + 1, Act::Overdraw);
    let far = scene.sign(wallet, 3, to, 10, Act::Stray);
    let everyone: Vec<_> = scene.cluster.validators().collect();
    vec![
        Step::Issue(vec![good, large]),
        Step::Issue(vec![far]),
        Step::Show(0, everyone.clone()),
        Step::Show(1, everyone),
        Step::Wait(pause(scene)),
        Step::Cash { spendable: false },
        Step::Deliver,
        Step::Issue(vec![good]),
        Step::Insist(keeper(scene)),
    ]
}

/// The plain double spend: one run for half the honest validators, and another for the rest. Then each half
/// may be shown the other's.
fn split(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let (one, other) = halves(scene, None);
    let [first, second] = rivals(scene, wallet);
    let mut steps = vec![
        first,
        second,
        Step::Show(0, one.clone()),
        Step::Show(1, other.clone()),
    ];
    if scene.dice.percent(50) {
        steps.extend([
            Step::Wait(pause(scene)),
            Step::Show(1, one),
            Step::Show(0, other),
        ]);
    }
    [steps, cash_in(scene)].concat()
}

/// Sends two rival runs through the ordinary gateways, again and again. Half the honest validators may hold
/// one of them already.
fn race(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let runs = [10, 20].map(|amount| run(scene, wallet, amount, Act::Equivocate));
    let holders = if scene.dice.percent(50) {
        halves(scene, None).1
    } else {
        Vec::new()
    };
    let mut steps = vec![Step::Issue(runs[0].clone()), Step::Show(0, holders)];
    for run in [1, 0, 0, 1] {
        steps.extend([
            Step::Submit(runs[run].clone()),
            Step::Wait(scene.dice.pick(&[0, 0, 100, 1_000])),
        ]);
    }
    steps
}

/// Cuts a validator's power the moment that its vote is out, in the hope that it votes again.
fn across_crash(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let victim = scene.dice.pick(&scene.plan.honest);
    twice(scene, wallet, victim, Step::Crash(victim))
}

/// Holds a validator's vote while it loses its disk and recovers, seeing nothing. Then collects the rest of
/// the old batch's votes, and a new vote for the rival. Only the floor stops this.
/// If the others have voted already, they would finish that lock long before they report it. So they may be kept apart.
fn across_recovery(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    if scene.plan.forgetful.is_empty() {
        return across_crash(scene, wallet);
    }
    let victim = scene.dice.pick(&scene.plan.forgetful);
    scene.cluster.reach("vote_held_across_recovery");
    let mut steps = twice(scene, wallet, victim, Step::Wipe(victim));
    if scene.dice.percent(50) {
        let cashes = steps.iter().position(|it| matches!(it, Step::Cash { .. }));
        steps.insert(cashes.expect("it cashes in"), Step::KeepApart(false));
        steps.insert(0, Step::KeepApart(true));
    }
    steps
}

/// Asks `victim` for one vote before `blow` and one after. Its fellow voters for the first are asked either
/// with it, so that they hold the lock, or only at the end.
fn twice(scene: &mut Scene, wallet: usize, victim: ValidatorId, blow: Step) -> Vec<Step> {
    let (mut late, mut other) = halves(scene, Some(victim));
    let mut early = if scene.dice.percent(50) {
        std::mem::take(&mut late)
    } else {
        Vec::new()
    };
    early.push(victim);
    other.push(victim);

    let [first, second] = rivals(scene, wallet);
    let before = [
        first,
        Step::Show(0, early),
        Step::AwaitVotes(vec![victim]),
        blow,
        Step::AwaitJoin(victim),
    ];
    [
        &before[..],
        &[second, Step::Show(0, late), Step::Show(1, other)],
        &cash_in(scene),
    ]
    .concat()
}

pub fn rivals(scene: &mut Scene, wallet: usize) -> [Step; 2] {
    [10, 20].map(|amount| Step::Issue(run(scene, wallet, amount, Act::Equivocate)))
}

pub fn cash_in(scene: &mut Scene) -> Vec<Step> {
    let steps = vec![
        Step::Wait(pause(scene)),
        Step::Cash { spendable: false },
        Step::Read,
    ];
    if scene.dice.percent(30) {
        steps
    } else {
        [steps, deliveries(scene)].concat()
    }
}

/// Delivers late, and again later still.
fn deliveries(scene: &mut Scene) -> Vec<Step> {
    let mut wait = || Step::Wait(scene.dice.pick(&[0, 500, 3_000, 10_000]));
    vec![wait(), Step::Deliver, Step::Read, wait(), Step::Deliver]
}

fn run(scene: &mut Scene, wallet: usize, amount: u64, act: Act) -> Vec<SignedTransfer> {
    let length = scene.dice.within(1..=3);
    let sign = |sequence| {
        let to = scene.dice.below(scene.plan.wallets);
        scene.sign(wallet, sequence, to, amount, act)
    };
    (0..length).map(sign).collect()
}

/// As many honest validators as make a quorum with the liars and `victim`, and then the rest of them.
pub fn halves(
    scene: &mut Scene,
    victim: Option<ValidatorId>,
) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
    let mut one = scene.dice.shuffled(
        scene
            .plan
            .honest
            .iter()
            .copied()
            .filter(|id| Some(*id) != victim),
    );
    let needed = scene.cluster.founding.network.quorum()
        - scene.plan.faulty.len()
        - usize::from(victim.is_some());
    // One fewer, now and then, leaves both sides short, and the account frozen.
    let other = one.split_off(needed.saturating_sub(scene.dice.percent(15).into()));
    (one, other)
}

fn keeper(scene: &mut Scene) -> ValidatorId {
    scene.dice.pick(scene.plan.keepers())
}

/// Long enough for votes to come back, as a rule.
pub fn pause(scene: &Scene) -> Millis {
    2 * scene.plan.conditions.latency + scene.plan.conditions.sync + 20
}
