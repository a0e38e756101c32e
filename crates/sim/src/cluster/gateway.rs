//! The gateway that ships, for a test to ask one thing at a time.

use super::{Cluster, Party};
use lantern_gateway_rules::{
    Call, Effect, Failure, Gateway, Input, Response, RosterFollower, Settings,
};
use lantern_protocol::{Bundle, Millis, Network, SignedTransfer, Verify as _};
use std::sync::Arc;

/// Longer than a gateway holds anything.
const PATIENCE: Millis = 40_000;

/// A gateway that knows only the genesis at its start. It runs only while one of its own methods lets time pass.
pub struct ScriptedGateway {
    /// Its party.
    pub party: Party,
    /// Its rules.
    pub rules: Gateway,
    /// What it has learned of the network.
    pub network: Arc<Network>,
    follower: RosterFollower,
    ticket: u64,
}

impl ScriptedGateway {
    /// Starts one.
    pub fn start(cluster: &mut Cluster) -> Self {
        let party = cluster.add_client();
        cluster.list(party);
        let network = cluster.forget_rosters(party);
        Self {
            party,
            rules: Gateway::new(network.clone(), Settings::default(), party.into()),
            follower: RosterFollower::new(&network, party.into()),
            network,
            ticket: 0,
        }
    }

    /// Lets `span` pass.
    pub fn run(&mut self, cluster: &mut Cluster, span: Millis) {
        (0..span).for_each(|_| drop(self.step(cluster)));
    }

    /// Submits a transfer, and waits for what becomes of it.
    pub fn pay(
        &mut self,
        cluster: &mut Cluster,
        signed: SignedTransfer,
    ) -> Result<Bundle, Failure> {
        let transfers = vec![signed].verified(&self.network);
        let transfers = transfers.expect("its sender signed it");
        let input = |ticket| Input::Submit {
            client: ticket,
            ticket,
            transfers,
        };
        self.ask(cluster, input, |effect| match effect {
            Effect::Confirmed {
                inclusions,
                certificate,
                ..
            } => Some(Ok(Bundle {
                inclusions,
                certificate: (*certificate).clone(),
            })),
            Effect::Unconfirmed { failure, .. } => Some(Err(failure)),
            _ => None,
        })
    }

    /// Asks a question, and waits for the answer.
    pub fn call(&mut self, cluster: &mut Cluster, call: Call) -> Result<Response, Failure> {
        let input = |ticket| Input::Call {
            client: ticket,
            ticket,
            call,
        };
        self.ask(cluster, input, |effect| match effect {
            Effect::Answered { result, .. } => Some(result),
            _ => None,
        })
    }

    fn ask<T>(
        &mut self,
        cluster: &mut Cluster,
        input: impl FnOnce(u64) -> Input,
        answer: impl Fn(Effect) -> Option<T>,
    ) -> T {
        self.ticket += 1;
        (self.rules).handle(cluster.time(self.party), input(self.ticket));
        let mut effects = (0..PATIENCE).flat_map(|_| self.step(cluster));
        effects.find_map(answer).expect("every request has an end")
    }

    /// Lets a millisecond pass. Returns what it tells its clients.
    pub fn step(&mut self, cluster: &mut Cluster) -> Vec<Effect> {
        cluster.run(1);
        let now = cluster.time(self.party);
        let (ours, others): (Vec<_>, Vec<_>) =
            (cluster.inbox.drain(..)).partition(|(party, ..)| *party == self.party);
        cluster.inbox.extend(others);
        for (_, from, answer) in ours {
            match self.follower.hear(from, &answer.reply) {
                true => self.rules.follow(self.follower.rosters()),
                false => self.rules.handle(now, Input::Reply(from, answer)),
            }
        }

        if let Some((to, ask)) = self.follower.ask(now.steady, |_| true) {
            cluster.send(self.party, to, &ask);
        }
        self.rules.tick(now);
        let mut told = Vec::new();
        while let Some(effect) = self.rules.poll() {
            match effect {
                Effect::Send { to, ask } => cluster.send(self.party, to, &ask),
                effect => told.push(effect),
            }
        }
        told
    }
}
