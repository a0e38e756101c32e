//! What every part of the gateway shares: the time, the peers, the clients and the queue of effects.

use super::{
    Effect, Failure, Meter, Quorum, Response, Settings, Ticket, clients::Clients, ids::RequestId,
    lineups::Lineups, overload::Overload, owed::Owed, peers::Peers, rests::Rests,
    siblings::Siblings,
};
use crate::Time;
use lantern_protocol::{
    Certificate, Digest, Inclusion, Network, Position, Slot, ValidatorId,
    wire::{Request, RequestFrame},
};
use lantern_safety::{Duration, Instant, WallTime};
use std::{collections::VecDeque, sync::Arc};

pub struct Context {
    pub network: Arc<Network>,
    pub settings: Settings,
    /// The steady time. Every timer runs on it.
    pub now: Instant,
    /// The time of day. Only headers carry it.
    pub wall: WallTime,
    pub peers: Peers,
    pub owed: Owed,
    pub lineups: Lineups,
    pub clients: Clients,
    pub rests: Rests,
    pub overload: Overload,
    /// When the transfer came that the driver checks next.
    pub next_to_check: Option<Instant>,
    pub siblings: Siblings,
    pub effects: VecDeque<Effect>,
    pub meter: Meter,
    /// The quorums that gave receipts in this tick.
    pub quorums: Vec<Quorum>,
    seed: u64,
    last_id: RequestId,
}

impl Context {
    pub fn new(network: Arc<Network>, settings: Settings, seed: u64) -> Self {
        let salt = ahash::RandomState::with_seeds(seed, 4, 5, 6).hash_one("homes");
        Self {
            siblings: Siblings::new(
                settings.siblings,
                salt,
                ahash::RandomState::with_seeds(seed, 10, 11, 12),
            ),
            // A flood that fills the queue must not also fill this.
            rests: Rests::new(
                ahash::RandomState::with_seeds(seed, 7, 8, 9),
                2 * settings.max_queue,
            ),
            overload: Overload::new(
                ahash::RandomState::with_seeds(seed, 13, 14, 15),
                settings.max_queue,
            ),
            next_to_check: None,
            peers: Peers::new(&network),
            lineups: Lineups::new(&network),
            network,
            settings,
            now: Instant::ZERO,
            wall: WallTime::ZERO,
            owed: Owed::default(),
            clients: Clients::new(ahash::RandomState::with_seeds(seed, 16, 17, 18)),
            effects: VecDeque::new(),
            meter: Meter::default(),
            quorums: Vec::new(),
            seed,
            last_id: 0,
        }
    }

    pub fn advance(&mut self, time: Time) {
        let time = time.typed();
        self.now = self.now.max(time.steady);
        self.wall = time.wall;
    }

    /// A hasher that clients cannot predict, and that a seed replays.
    pub fn hasher(&self) -> ahash::RandomState {
        ahash::RandomState::with_seeds(self.seed, 1, 2, 3)
    }

    /// Bytes that nobody without the seed can predict, and that never repeat.
    pub fn draw(&mut self) -> Digest {
        self.last_id += 1;
        Digest::of(&[
            b"lantern/gateway",
            &self.seed.to_le_bytes(),
            &self.last_id.to_le_bytes(),
        ])
    }

    /// Takes one at random from `among` these.
    pub fn pick<T>(&mut self, among: &mut Vec<T>) -> Option<T> {
        let Digest([low, high, ..]) = self.draw();
        let at = usize::from(u16::from_le_bytes([low, high])).checked_rem(among.len())?;
        Some(among.swap_remove(at))
    }

    /// Whether `position` is in a feed of the key that holds `seat`. Any other is a retired key's, or a lie.
    pub fn is_own_feed(&self, seat: ValidatorId, position: Position) -> bool {
        position.generation() == self.lineups.current().life(seat).generation()
    }

    pub fn batch_interval(&self) -> Duration {
        Duration(self.settings.batch_interval(self.network.size()))
    }

    pub fn next_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    /// Sends a new request to `to`.
    pub fn ask(&mut self, to: Vec<ValidatorId>, request: Request) -> RequestId {
        let id = self.next_id();
        self.ask_again(id, to, request);
        id
    }

    /// Sends a new request to every validator whose link is up.
    pub fn ask_all(&mut self, request: Request) -> RequestId {
        self.ask(self.peers.up().collect(), request)
    }

    /// Sends a request whose answers belong with those of an earlier one.
    pub fn ask_again(&mut self, id: RequestId, mut to: Vec<ValidatorId>, request: Request) {
        if let Request::Receipt(..) = request {
            self.owed.ask(self.now, id, &mut to);
        }
        if !to.is_empty() {
            self.effects.push_back(Effect::Send {
                to,
                ask: RequestFrame { id, request },
            });
        }
    }

    pub fn answer(&mut self, ticket: Ticket, result: Result<Response, Failure>) {
        self.effects.push_back(Effect::Answered { ticket, result });
    }

    pub fn confirm(
        &mut self,
        ticket: Ticket,
        inclusions: Vec<Inclusion>,
        certificate: Arc<Certificate>,
    ) {
        self.effects.push_back(Effect::Confirmed {
            ticket,
            inclusions,
            certificate,
        });
    }

    /// Tells `ticket` that its transfer was dropped without a receipt. Consecutive failures that are alike share one effect.
    pub fn unconfirm(&mut self, ticket: Ticket, slot: Slot, failure: &Failure) {
        match self.effects.back_mut() {
            Some(Effect::Unconfirmed {
                ticket: same,
                slots,
                failure: alike,
            }) if *same == ticket && alike == failure => {
                slots.push(slot);
            }
            _ => self.effects.push_back(Effect::Unconfirmed {
                ticket,
                slots: vec![slot],
                failure: failure.clone(),
            }),
        }
    }
}
