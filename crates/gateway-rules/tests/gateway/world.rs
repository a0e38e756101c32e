//! Two gateways and a committee, joined by links that keep their order.

use crate::scripted::{Role, Scripted, validator_key};
use lantern_gateway_rules::{Time, *};
use lantern_protocol::{api::*, wire::*, *};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

enum Packet {
    Request(usize, ValidatorId, RequestFrame),
    Reply(usize, ValidatorId, ReplyFrame),
    /// For this gateway, from the other.
    Sibling(usize, SiblingMessage),
}

pub const EPOCH: Millis = 1_800_000_000_000;
const BETWEEN_GATEWAYS: Millis = 38;

pub struct World {
    pub network: Arc<Network>,
    pub now: Millis,
    pub gateways: [Gateway; 2],
    pub validators: Vec<Scripted>,
    /// Each validator's round trip.
    pub round_trips: Vec<Millis>,
    /// How many microseconds a validator spends on each transfer of a batch.
    pub cost_us: u64,
    /// And on each batch, whatever its size.
    pub batch_cost_us: u64,
    /// A validator that spends this many more.
    pub laggard: (usize, u64),
    /// A validator that says that its queue is this much longer than it is.
    pub boaster: (usize, Millis),
    /// Whether a batch that would wait over a second is refused as busy, at no cost.
    pub sheds: bool,
    /// An honest one that keeps up, with a queue of this length. Its round trip includes that.
    pub standing: (usize, Millis),
    /// For each receipt here, validators say that they have settled so many transfers.
    pub gateways_like_ours: u64,
    /// Whether all that the gateways tell each other is lost.
    pub are_siblings_cut: bool,
    /// How long the second gateway takes to get to a validator's reply, or to its sibling's messages other than a status.
    pub sibling_lag: Millis,
    /// The gateways check pages of receipts one at a time: how long each certificate takes, until when they are busy with
    /// that, and how many they have been sent.
    pub check_ms: Millis,
    pub checking_until: Millis,
    pub checked: usize,
    /// How long a validator takes to make a receipt, apart from all else that it does, and how many each has been asked for.
    pub lookup_ms: Millis,
    pub looked_up: Vec<usize>,
    looking_until: Vec<Millis>,
    busy_until_us: Vec<u64>,
    packets: BTreeMap<(Millis, usize), Packet>,
    sent: usize,
    submitted: BTreeMap<Slot, Millis>,
    /// What each gateway's tickets have submitted, and have had no outcome for.
    pub unanswered: BTreeSet<(usize, Ticket, Slot)>,
    /// Each verified receipt, and how long it took.
    pub confirmed: Vec<(Transfer, Millis)>,
    /// For each of those, how long its batch took.
    pub voting_times: Vec<Millis>,
    /// How long the gateways say that each transfer waited for the batch that confirmed it.
    pub queued: Vec<Millis>,
    pub causes: Vec<QueueCause>,
    pub unconfirmed: Vec<(Slot, Failure)>,
    /// Every effect but those two.
    pub effects: Vec<Effect>,
    /// The latest receipts.
    pub last: Option<Bundle>,
}

pub fn wallet(number: u64) -> SecretKey {
    SecretKey::from_public_seed(&Digest::of(&[b"wallet", &number.to_le_bytes()]).0)
}

impl World {
    /// Its subscribers get every payment from the validators, whichever gateway confirmed it.
    pub fn new(size: ValidatorId, round_trip: Millis) -> Self {
        let settings = Settings {
            shows_own: false,
            ..Settings::default()
        };
        Self::with_settings(size, round_trip, settings)
    }

    /// Loses all that is on its way.
    pub fn break_links(&mut self) {
        self.packets.clear();
    }

    pub fn with_settings(size: ValidatorId, round_trip: Millis, settings: Settings) -> Self {
        let member = |id| Member {
            name: format!("v{id}"),
            key: validator_key(id).address(),
        };
        let genesis = Genesis {
            version: Genesis::VERSION,
            name: "test".into(),
            test: true,
            decimals: 0,
            asset: String::new(),
            epoch: Genesis::EPOCH,
            validators: (0..size).map(member).collect(),
            parameters: Parameters::default(),
            supply: 1,
            state: State {
                transfers: 0,
                accounts: 1,
                manifest: Digest::default(),
            },
        };
        let network = Arc::new(Network::new(genesis).unwrap());
        let mut world = Self {
            gateways: [1, 2].map(|seed| Gateway::new(network.clone(), settings.clone(), seed)),
            validators: (0..size)
                .map(|id| Scripted::new(network.clone(), id))
                .collect(),
            round_trips: vec![round_trip; size.into()],
            cost_us: 0,
            batch_cost_us: 0,
            sheds: false,
            standing: (0, 0),
            laggard: (0, 0),
            boaster: (0, 0),
            check_ms: 0,
            checking_until: 0,
            checked: 0,
            lookup_ms: 0,
            looked_up: vec![0; size.into()],
            looking_until: vec![0; size.into()],
            busy_until_us: vec![0; size.into()],
            network,
            now: 0,
            packets: BTreeMap::new(),
            sent: 0,
            submitted: BTreeMap::new(),
            unanswered: BTreeSet::new(),
            confirmed: Vec::new(),
            voting_times: Vec::new(),
            queued: Vec::new(),
            causes: Vec::new(),
            gateways_like_ours: 1,
            are_siblings_cut: false,
            sibling_lag: 0,
            unconfirmed: Vec::new(),
            effects: Vec::new(),
            last: None,
        };
        if settings.siblings > 0 {
            (0..2).for_each(|gateway| {
                world.input(
                    gateway,
                    Input::SiblingLink {
                        sibling: 0,
                        up: true,
                    },
                )
            });
        }
        world.run(1_500);
        world.effects.clear();
        world
    }

    pub fn cast(&mut self, validators: Range<usize>, role: Role) {
        self.validators[validators]
            .iter_mut()
            .for_each(|validator| validator.role = role);
    }

    /// Makes a validator do nothing for a while. What it is sent meanwhile waits.
    pub fn stall(&mut self, validator: usize, span: Millis) {
        self.busy_until_us[validator] = 1_000 * (self.now + span);
    }

    /// Loses what waits for a validator, as a dropped link does.
    pub fn forget_queue(&mut self, validator: ValidatorId) {
        self.packets
            .retain(|_, packet| !matches!(packet, Packet::Request(_, to, _) if *to == validator));
        self.busy_until_us[usize::from(validator)] = 0;
    }

    pub fn transfer(&self, from: u64, sequence: u64, to: u64, amount: u64) -> SignedTransfer {
        let (key, recipient, reference) =
            (wallet(from), wallet(to).address(), Reference::default());
        Transfer {
            sender: key.address(),
            sequence,
            recipient,
            amount,
            reference,
        }
        .sign(&self.network, &key)
    }

    /// What a driver does before it checks signatures. Returns the slots that were refused.
    pub fn admit(
        &mut self,
        gateway: usize,
        client: Client,
        transfers: &mut Vec<SignedTransfer>,
    ) -> Vec<Slot> {
        let time = self.time();
        self.gateways[gateway].admit(time, client, client, Checking::default(), transfers)
    }

    /// Submits as `client`, whose number is also its ticket.
    pub fn submit(&mut self, gateway: usize, client: Client, transfers: Vec<SignedTransfer>) {
        self.submitted.extend(
            transfers
                .iter()
                .map(|signed| (signed.transfer.slot(), self.now)),
        );
        self.unanswered.extend(
            transfers
                .iter()
                .map(|signed| (gateway, client, signed.transfer.slot())),
        );
        let transfers = transfers.verified(&self.network).unwrap();
        self.input(
            gateway,
            Input::Submit {
                client,
                ticket: client,
                transfers,
            },
        );
    }

    /// Wallets bring `transfers` to the second gateway, and hang up at once. In a backlog, that soon makes it their home.
    pub fn try_at_sibling(&mut self, transfers: &[SignedTransfer]) {
        const PASSER_BY: Ticket = 1 << 40;
        let (now, ticket) = (self.time(), PASSER_BY);
        let slots = transfers.iter().map(|it| it.transfer.slot()).collect();
        let transfers = transfers.to_vec().verified(&self.network).unwrap();
        self.gateways[1].submit(now, PASSER_BY, ticket, now.steady, &transfers);
        self.input(1, Input::Withdraw { ticket, slots });
    }

    /// The first gateway's `clients` stop waiting for all that they have submitted.
    pub fn give_up(&mut self, clients: Range<Client>) {
        let slots: Vec<_> = self.submitted.keys().copied().collect();
        for ticket in clients {
            self.gateways[0].handle(
                self.time(),
                Input::Withdraw {
                    ticket,
                    slots: slots.clone(),
                },
            );
        }
    }

    pub fn call(&mut self, call: Call) -> Result<Response, Failure> {
        self.input(
            0,
            Input::Call {
                client: 0,
                ticket: 0,
                call,
            },
        );
        for _ in 0..100 {
            self.run(100);
            if let Some(Effect::Answered { result, .. }) = self
                .effects
                .extract_if(.., |effect| matches!(effect, Effect::Answered { .. }))
                .next()
            {
                return result;
            }
        }
        panic!("the call never ended");
    }

    pub fn input(&mut self, gateway: usize, input: Input) {
        self.gateways[gateway].handle(self.time(), input);
        self.tick(gateway);
    }

    /// Gateways are woken only by their input and their deadlines, so a forgotten timer fails a test.
    pub fn run(&mut self, span: Millis) {
        for _ in 0..span {
            self.now += 1;
            while let Some(entry) = self
                .packets
                .first_entry()
                .filter(|entry| entry.key().0 <= self.now)
            {
                match entry.remove() {
                    Packet::Request(gateway, to, ask) => self.serve(gateway, to, ask),
                    Packet::Sibling(gateway, message) => {
                        self.input(gateway, Input::Sibling(0, message))
                    }
                    Packet::Reply(gateway, from, answer) => {
                        self.input(
                            gateway,
                            Input::Reply(from, answer.verified(&self.network).unwrap()),
                        );
                    }
                }
            }
            for gateway in 0..2 {
                if self.gateways[gateway].deadline() <= self.now {
                    self.tick(gateway);
                }
            }
        }
    }

    pub fn requests(&self) -> impl Iterator<Item = (&[ValidatorId], &Request)> {
        self.effects.iter().filter_map(|effect| match effect {
            Effect::Send { to, ask } => Some((&to[..], &ask.request)),
            _ => None,
        })
    }

    pub fn codes(&self) -> Vec<Code> {
        self.unconfirmed
            .iter()
            .map(|(_, failure)| failure.code)
            .collect()
    }

    pub fn slowest(&self) -> Millis {
        self.confirmed.iter().map(|(_, wait)| *wait).max().unwrap()
    }

    pub fn time(&self) -> Time {
        Time {
            wall: EPOCH + self.now,
            steady: self.now,
        }
    }

    fn serve(&mut self, gateway: usize, validator: ValidatorId, ask: RequestFrame) {
        let (at, id) = (usize::from(validator), ask.id);
        self.validators[at].queue_ms =
            (self.busy_until_us[at] / 1_000).saturating_sub(self.now + self.round_trips[at] / 2);
        self.validators[at].queue_ms += if at == self.boaster.0 {
            self.boaster.1
        } else {
            0
        };
        self.validators[at].queue_ms += if at == self.standing.0 {
            self.standing.1
        } else {
            0
        };
        self.validators[at].now = self.now;
        if let Some(mut reply) = self.validators[at].answer(ask) {
            if let Reply::Status(status) = &mut reply {
                status.settled = self.gateways_like_ours * self.confirmed.len() as u64;
            }
            let mut due = self.now + self.round_trips[at] / 2;
            if let Reply::Receipt(_) = reply {
                self.looked_up[at] += 1;
                due = due.max(self.looking_until[at]) + self.lookup_ms;
                self.looking_until[at] = due;
            }
            if let Reply::Payments(page) = &reply {
                self.checked += page.bundles.len();
                if self.check_ms > 0 {
                    due = due.max(self.checking_until) + self.check_ms * page.bundles.len() as u64;
                    self.checking_until = due;
                }
            }
            self.post(
                due + if gateway == 1 { self.sibling_lag } else { 0 },
                Packet::Reply(gateway, validator, ReplyFrame { id, reply }),
            );
        }
    }

    fn post(&mut self, at: Millis, packet: Packet) {
        self.sent += 1;
        self.packets.insert((at, self.sent), packet);
    }

    fn tick(&mut self, gateway: usize) {
        self.gateways[gateway].tick(self.time());
        for quorum in self.gateways[gateway].quorums() {
            self.causes
                .extend(quorum.queued.iter().map(|(cause, _)| cause));
            self.queued.extend(quorum.queued.iter().map(|(_, ms)| ms));
        }
        while let Some(effect) = self.gateways[gateway].poll() {
            match effect {
                Effect::Confirmed {
                    ticket,
                    inclusions,
                    certificate,
                } => {
                    let bundle = Bundle {
                        inclusions,
                        certificate: (*certificate).clone(),
                    };
                    for inclusion in &bundle.inclusions {
                        self.unanswered
                            .remove(&(gateway, ticket, inclusion.transfer.slot()));
                    }
                    bundle.verify(&self.network).unwrap();
                    let timed = |inclusion: &Inclusion| {
                        (
                            inclusion.transfer,
                            self.now - self.submitted[&inclusion.transfer.slot()],
                        )
                    };
                    self.confirmed.extend(bundle.inclusions.iter().map(timed));
                    let voting_time = EPOCH + self.now - bundle.certificate.header.issued;
                    self.voting_times
                        .extend(bundle.inclusions.iter().map(|_| voting_time));
                    self.last = Some(bundle);
                }
                Effect::Tell { .. } if self.are_siblings_cut => {}
                Effect::Tell { to: 0, mut message } => {
                    // Parts of a failure have no bytes.
                    if matches!(message, SiblingMessage::Unconfirmed(..)) {
                        message = decode(&encode(&message)).unwrap();
                    }
                    let lags = gateway == 0 && !matches!(message, SiblingMessage::Status(_));
                    self.post(
                        self.now + BETWEEN_GATEWAYS + if lags { self.sibling_lag } else { 0 },
                        Packet::Sibling(1 - gateway, message),
                    );
                }
                Effect::Unconfirmed {
                    ticket,
                    slots,
                    failure,
                } => {
                    for slot in &slots {
                        self.unanswered.remove(&(gateway, ticket, *slot));
                    }
                    self.unconfirmed
                        .extend(slots.into_iter().map(|slot| (slot, failure.clone())));
                }
                effect => {
                    if let Effect::Send { to, ask } = &effect {
                        to.iter()
                            .for_each(|&validator| self.send(gateway, validator, ask.clone()));
                    }
                    self.effects.push(effect);
                }
            }
        }
    }

    fn send(&mut self, gateway: usize, validator: ValidatorId, ask: RequestFrame) {
        let at = usize::from(validator);
        let transfers = if let Request::Vote(batch) = &ask.request {
            batch.signatures.len() as u64
        } else {
            0
        };
        let arrival_us = 1_000 * (self.now + self.round_trips[at] / 2);
        if self.sheds && transfers > 0 && self.busy_until_us[at] > arrival_us + 1_000_000 {
            let answer = ReplyFrame {
                id: ask.id,
                reply: Reply::Rejected(RequestError::Busy),
            };
            let due = self.busy_until_us[at] / 1_000 + self.round_trips[at] / 2;
            return self.post(due, Packet::Reply(gateway, validator, answer));
        }
        let cost_us = self.cost_us
            + if at == self.laggard.0 {
                self.laggard.1
            } else {
                0
            };
        self.busy_until_us[at] = self.busy_until_us[at].max(arrival_us) + transfers * cost_us;
        self.busy_until_us[at] += transfers.min(1) * self.batch_cost_us;
        self.post(
            self.busy_until_us[at] / 1_000,
            Packet::Request(gateway, validator, ask),
        );
    }
}
