//! An attacker that tries to leave more locks than it has paid for, and to hide a certified run
//! among them.
//!
//! It may stake first. It then shows validators several conflicting runs, each longer than its
//! depth. It gets one certified, withholds that certificate, and makes that run's voters lose their
//! disks. The liars report whatever they overhear.

use super::{
    Scene,
    plots::Step,
    schemes::{cash_in, halves, pause},
};
use lantern_checker::Act;
use lantern_protocol::SignedTransfer;

/// The network's reserve, and enough for a hoarder to fund the dearest of its runs.
pub const RESERVE: u64 = 2;
pub const BALANCE: u64 = 1_000;

/// With three or more for a slot, recovery must drop some.
const RIVAL_RUNS: usize = 4;

pub fn hoard(scene: &mut Scene, wallet: usize) -> Vec<Step> {
    let stake = RESERVE * scene.dice.pick(&[0, 1, 2]);
    let everyone: Vec<_> = scene.cluster.validators().collect();
    let mut steps = Vec::new();

    // Its stake comes from its own slot 0, so some validators may not have settled it when the runs come.
    let first = u64::from(stake > 0);
    if stake > 0 {
        let founding = &scene.cluster.founding;
        let signed =
            founding.transfer_to(wallet, 0, founding.address(wallet).stake_address(), stake);
        let signed = scene.send(signed, Act::Stray);
        steps.extend([
            Step::Submit(vec![signed]),
            Step::Wait(scene.dice.pick(&[100, 1_000])),
        ]);
    }

    let length = u64::from(scene.plan.parameters.depth(stake)) + 3;
    for variant in 0..RIVAL_RUNS as u64 {
        let sign = |sequence| {
            let to = scene.dice.below(scene.plan.wallets);
            scene.sign(wallet, sequence, to, RESERVE + variant, Act::Equivocate)
        };
        let run: Vec<SignedTransfer> = (first..first + length).map(sign).collect();
        steps.push(Step::Issue(run));
    }

    // The first run gets just enough honest votes for a certificate. The rest are spread over everyone else.
    let (voters, others) = halves(scene, None);
    steps.push(Step::Show(0, voters.clone()));
    for validator in others {
        steps.push(Step::Show(
            1 + scene.dice.below(RIVAL_RUNS - 1),
            vec![validator],
        ));
    }
    steps.push(Step::Wait(pause(scene)));
    for run in scene.dice.shuffled(1..RIVAL_RUNS) {
        steps.push(Step::Show(run, everyone.clone()));
    }

    for victim in voters
        .into_iter()
        .filter(|voter| scene.plan.forgetful.contains(voter))
    {
        steps.extend([Step::Wait(100), Step::Wipe(victim), Step::AwaitJoin(victim)]);
    }
    [steps, cash_in(scene)].concat()
}
