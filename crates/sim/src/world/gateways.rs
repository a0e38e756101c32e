//! The gateway that ships, and the ways in which one may cheat. The first is always honest.

use super::Scene;
use crate::{Party, dice::Dice};
use lantern_compact::Packer;
use lantern_gateway_rules::{
    Call, Effect, Gateway, Input, Response, RosterFollower, Settings, Ticket,
};
use lantern_protocol::{
    Batch, Certificate, Millis, SignedTransfer, ValidatorId, Verified,
    api::Code,
    wire::{ReplyFrame, Request, RequestFrame},
};
use std::sync::Arc;

/// The gateway that is always honest.
pub const HONEST: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cheat {
    /// Ignores half the wallets, and carries no relayed messages.
    Censors,
    /// Alters receipts, proofs, batches and certificates.
    Forges,
    /// Keeps certificates from some validators or all, and receipts from their senders.
    Withholds,
}

struct Process {
    party: Party,
    gateway: Gateway,
    /// Only where keys change.
    follower: Option<RosterFollower>,
    packer: Packer,
    cheat: Option<Cheat>,
    due: Millis,
    /// Which links it takes to be up.
    links: Vec<bool>,
}

pub struct Gateways(Vec<Process>);

impl Gateways {
    pub fn new(scene: &mut Scene) -> Self {
        let cheats = [
            None,
            Some(Cheat::Censors),
            Some(Cheat::Forges),
            Some(Cheat::Withholds),
            Some(Cheat::Withholds),
        ];
        let cheats = [None, scene.dice.pick(&cheats)];
        let start = |cheat| {
            let party = scene.cluster.add_client();
            if scene.lists_gateways {
                scene.cluster.list(party);
            }
            Process::start(party, cheat, scene)
        };
        Self(cheats.map(start).into())
    }

    pub fn any(&self, dice: &mut Dice) -> usize {
        dice.below(self.0.len())
    }

    pub fn restart_one(&mut self, scene: &mut Scene) {
        let at = self.any(&mut scene.dice);
        scene.cluster.narrate(format_args!("gateway {at} restarts"));
        scene.cluster.hang_up(self.0[at].party);
        self.0[at] = Process::start(self.0[at].party, self.0[at].cheat, scene);
    }

    pub fn deadline(&self) -> Millis {
        self.0
            .iter()
            .map(|process| process.due)
            .min()
            .unwrap_or(Millis::MAX)
    }

    /// A link breaks when its validator stops. A cut goes unnoticed.
    pub fn notice_links(&mut self, scene: &Scene) {
        for process in &mut self.0 {
            for validator in scene.cluster.validators() {
                let up = scene.cluster.is_running(validator);
                if std::mem::replace(&mut process.links[usize::from(validator)], up) != up {
                    process.handle(scene, Input::Link { validator, up });
                    (process.packer).set_link(validator, up);
                }
            }
        }
    }

    pub fn handle(&mut self, scene: &Scene, gateway: usize, input: Input) {
        let process = &mut self.0[gateway];
        if process.cheat != Some(Cheat::Censors)
            || !matches!(input, Input::Submit { client, .. } if client % 2 == 0)
        {
            process.handle(scene, input);
        }
    }

    pub fn submit(
        &mut self,
        scene: &mut Scene,
        gateway: usize,
        wallet: usize,
        signed: &Vec<SignedTransfer>,
    ) {
        let transfers = scene
            .cluster
            .frame(scene.cluster.client(), signed)
            .expect("senders sign well");
        self.handle(
            scene,
            gateway,
            Input::Submit {
                client: wallet as u64,
                ticket: wallet as u64,
                transfers,
            },
        );
    }

    pub fn call(&mut self, scene: &Scene, gateway: usize, ticket: Ticket, call: Call) {
        self.handle(
            scene,
            gateway,
            Input::Call {
                client: ticket,
                ticket,
                call,
            },
        );
    }

    pub fn hear(
        &mut self,
        scene: &Scene,
        party: Party,
        from: ValidatorId,
        answer: Verified<ReplyFrame>,
    ) {
        if let Some(process) = self.0.iter_mut().find(|process| process.party == party) {
            process.due = scene.now();
            if let Some(follower) = &mut process.follower
                && follower.hear(from, &answer.reply)
            {
                process.gateway.follow(follower.rosters());
            } else if process.packer.hear(scene.now(), from, &answer) {
                process.handle(scene, Input::Reply(from, answer));
            }
        }
    }

    /// Runs the gateways that are due, and returns what they tell their clients.
    pub fn tick(&mut self, scene: &mut Scene) -> Vec<Effect> {
        let now = scene.now();
        let mut told = Vec::new();
        for process in self.0.iter_mut().filter(|process| process.due <= now) {
            process.gateway.tick(scene.cluster.time(process.party));
            process.due = process
                .gateway
                .deadline()
                .max(now + scene.plan.conditions.tick);
            while let Some(mut effect) = process.gateway.poll() {
                if process
                    .cheat
                    .is_some_and(|cheat| !cheat.lets_through(&mut effect, &mut scene.dice))
                {
                    continue;
                }
                match effect {
                    Effect::Send { to, ask } => {
                        scene.cluster.watch_ask(process.party, &ask);
                        process.packer.send(now, to, ask)
                    }
                    effect => told.push(effect),
                }
            }
            let is_up = |seat| process.links[usize::from(seat)];
            if let Some((to, ask)) = process.follower.as_mut().and_then(|it| it.ask(now, is_up)) {
                scene.cluster.send(process.party, to, &ask);
            }
            process.packer.tick(now);
            while let Some((to, ask)) = process.packer.poll() {
                scene.cluster.send(process.party, to, &ask);
            }
        }
        told
    }
}

impl Process {
    fn start(party: Party, cheat: Option<Cheat>, scene: &mut Scene) -> Self {
        let network = scene.cluster.forget_rosters(party);
        let follower = (scene.changes_keys).then(|| RosterFollower::new(&network, scene.now()));
        let seed: u64 = scene.dice.any();
        let gateway = Gateway::new(
            network,
            Settings {
                feed_sources: 1,
                // So small a committee would otherwise never be sent a proposal.
                proof_bytes: if seed.is_multiple_of(4) {
                    usize::MAX
                } else {
                    0
                },
                ..Settings::default()
            },
            seed,
        );
        scene
            .cluster
            .narrate(format_args!("party {party} is a gateway: {cheat:?}"));
        let mut packer = Packer::new(&scene.cluster.founding.network, scene.now());
        for validator in scene.cluster.validators() {
            packer.set_link(validator, true);
        }
        Self {
            party,
            gateway,
            follower,
            packer,
            cheat,
            due: scene.now(),
            links: vec![true; scene.plan.validators],
        }
    }

    fn handle(&mut self, scene: &Scene, input: Input) {
        self.gateway.handle(scene.cluster.time(self.party), input);
        self.due = scene.now();
    }
}

impl Cheat {
    /// May alter `effect`, and says whether it happens at all.
    fn lets_through(self, effect: &mut Effect, dice: &mut Dice) -> bool {
        match (self, effect) {
            (Self::Censors, Effect::Send { ask, .. }) => {
                return !matches!(ask.request, Request::Relayed(_));
            }
            (
                Self::Withholds,
                Effect::Send {
                    to,
                    ask:
                        RequestFrame {
                            request: Request::Certify(_),
                            ..
                        },
                },
            ) => {
                let share = dice.pick(&[0, 30, 70]);
                to.retain(|_| dice.percent(share));
            }
            (Self::Withholds, Effect::Confirmed { .. }) => return dice.percent(70),
            (Self::Forges, effect) if dice.percent(40) => forge(effect, dice),
            _ => {}
        }
        true
    }
}

fn forge(effect: &mut Effect, dice: &mut Dice) {
    match effect {
        Effect::Confirmed { inclusions, .. } if dice.percent(30) => {
            inclusions[0].transfer.amount += 1
        }
        Effect::Confirmed { certificate, .. } => {
            cheapen(std::sync::Arc::make_mut(certificate), dice)
        }
        Effect::Unconfirmed { failure, .. } => failure.code = Code::Conflict,
        Effect::Send {
            ask:
                RequestFrame {
                    request: Request::Certify(certificate),
                    ..
                },
            ..
        } => cheapen(certificate, dice),
        Effect::Send {
            ask:
                RequestFrame {
                    request: Request::Vote(signed),
                    ..
                },
            ..
        } => {
            let mut transfers = signed.batch.transfers().to_vec();
            transfers[0].recipient = transfers[0].sender;
            let header = signed.batch.header();
            signed.batch = Arc::new(
                Batch::new(header.issued, transfers, header.signatures_hash)
                    .expect("the runs are the same"),
            );
        }
        Effect::Answered {
            result: Ok(Response::Read(proof)),
            ..
        } => match dice.below(3) {
            0 => proof
                .witnesses
                .iter_mut()
                .for_each(|witness| witness.counters.credited += 1),
            1 => proof.witnesses[1] = proof.witnesses[0].clone(),
            _ => drop(proof.witnesses.pop()),
        },
        Effect::Answered {
            result: Ok(Response::Compact(proof)),
            ..
        } => {
            let at = dice.below(proof.0.len());
            proof.0[at] ^= 1;
        }
        // Whatever validators sign of this goes into a proof.
        Effect::Send {
            ask:
                RequestFrame {
                    request: Request::Attest(proposal),
                    ..
                },
            ..
        } => {
            for (_, counters) in &mut proposal.counters {
                match dice.below(4) {
                    0 => counters.credited += 1,
                    1 => counters.credited = counters.credited.saturating_sub(1),
                    2 => (counters.next, counters.debited) = (0, 0),
                    _ => counters.undecided = false,
                }
            }
        }
        _ => {}
    }
}

/// Takes one voter out of a certificate, and may fill the place with another's vote.
fn cheapen(certificate: &mut Certificate, dice: &mut Dice) {
    certificate.votes.remove(0);
    if dice.percent(50) {
        certificate.votes.insert(0, certificate.votes[0].clone());
    }
}
