//! Senders that open lanes: one whose devices have frozen its account by mistake, and one that tries to spend twice.

use super::{
    Scene,
    plots::Step,
    schemes::{cash_in, halves, pause, rivals},
};
use lantern_checker::Act;
use lantern_protocol::{Lane, SignedTransfer, Transfer, ValidatorId};

/// The highest lane that a hostile owner uses.
const HOSTILE_LANES: u16 = 3;

/// Two devices split the votes, and a receipt may be withheld. The owner then thaws, and must be able to pay again.
pub fn thaw(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let (one, other) = halves(scene, None);
    let runs = rivals(scene, wallet);
    let known = runs.iter().flat_map(|step| match step {
        Step::Issue(run) => &run[..],
        _ => &[],
    });
    let known: Vec<_> = known.map(|signed| signed.transfer).collect();

    let mut steps = runs.to_vec();
    steps.extend([
        Step::Show(0, one),
        Step::Show(1, other),
        Step::Wait(pause(scene)),
    ]);
    steps.push(Step::Cash { spendable: false });
    steps.extend(open_and_pay(scene, wallet, 1, &known));
    [steps, cash_in(scene)].concat()
}

/// Signs payments and openings that leave each other no room, and shows each to just enough validators for a certificate,
/// or to the others. Those lose their power or their disks in between.
pub fn cut_short(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let mut steps = Vec::new();
    for flight in 0..scene.dice.within(3..=7) as usize {
        let (enough, rest) = halves(scene, None);
        let voters = if scene.dice.percent(65) { enough } else { rest };
        steps.extend([
            Step::Issue(hostile_run(scene, wallet)),
            Step::Show(flight, voters.clone()),
        ]);
        steps.extend(blow(scene, &voters));
    }
    [steps, cash_in(scene)].concat()
}

fn hostile_run(scene: &mut Scene, wallet: usize) -> Vec<SignedTransfer> {
    let reserve = scene.plan.parameters.reserve;
    let number = scene.dice.within(0..=HOSTILE_LANES.into()) as u16;
    if number > 0 && scene.dice.percent(75) {
        let base = scene.dice.pick(&[1, 10, 20, 21, 40, 200]) + reserve * u64::from(number);
        let opening = scene.cluster.founding.opening(wallet, number, base.into());
        scene
            .cluster
            .narrate(format_args!("wallet {wallet} opens {number} at {base}"));
        return vec![scene.send(opening, Act::Equivocate)];
    }

    let number = if scene.dice.percent(60) { 0 } else { number };
    let first = Lane {
        number,
        ..Lane::default()
    }
    .first()
        + u64::from(number > 0);
    let (length, amount) = (scene.dice.within(1..=2), scene.dice.pick(&[10, 20, 30]));
    let sign = |sequence| {
        let to = scene.dice.below(scene.plan.wallets);
        scene.sign(wallet, sequence, to, amount, Act::Equivocate)
    };
    (first..first + length).map(sign).collect()
}

/// What happens between two of a hostile owner's batches.
fn blow(scene: &mut Scene, voters: &[ValidatorId]) -> Vec<Step> {
    let forgetful = voters.iter().find(|id| scene.plan.forgetful.contains(id));
    let mut steps = vec![Step::AwaitVotes(voters.to_vec())];
    match (scene.dice.below(6), forgetful, voters.first()) {
        (0 | 1, Some(&victim), _) => steps.extend([Step::Wipe(victim), Step::AwaitJoin(victim)]),
        (0, _, Some(&victim)) => steps.extend([Step::Crash(victim), Step::AwaitJoin(victim)]),
        (2, ..) => steps.extend([Step::Cash { spendable: false }, Step::Read, Step::Deliver]),
        _ => {}
    }
    steps
}

/// Opens `lane` above all that is `known`, and pays from it. Both must settle.
fn open_and_pay(scene: &mut Scene, wallet: usize, lane: u16, known: &[Transfer]) -> [Step; 2] {
    let founding = scene.cluster.founding.clone();
    let address = founding.address(wallet);
    let row = founding.accounts.iter().find(|row| row.address == address);
    let base =
        (row.expect("it opens with money")).least_base(scene.plan.parameters.reserve, lane, known);
    let opening = scene.send(founding.opening(wallet, lane, base), Act::Abandon);

    let to = scene.dice.below(scene.plan.wallets);
    let payment = scene.sign(wallet, opening.transfer.sequence + 1, to, 10, Act::Abandon);
    scene.cluster.reach("thawed");
    [opening, payment].map(Step::Pay)
}
