//! Two Byzantine validators of seven say anything that verifies, with extreme values in every field, while clients pay,
//! ask and subscribe, links break, and the gateways are paused. Nothing may panic, and no answer may be false or missing.

use crate::{
    scripted::{OPENING_BALANCE, Role, Scripted, validator_key},
    world::{World, wallet},
};
use lantern_gateway_rules::{Call, Effect, Input, Response, Settings, Ticket};
use lantern_protocol::{api::*, wire::*, *};
use std::collections::{BTreeMap, BTreeSet};

const LIARS: [ValidatorId; 2] = [0, 4];
const SHOPS: u64 = 3;

struct Dice(Digest);

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = Digest::of(&[&self.0.0]);
        u64::from_le_bytes(self.0.0[..8].try_into().unwrap()) % bound
    }

    fn flip(&mut self) -> bool {
        self.below(2) == 0
    }

    fn extreme(&mut self) -> u64 {
        let all = [
            0,
            1,
            2,
            self.below(60),
            (1 << 53) - 1,
            1 << 53,
            1 << 63,
            u64::MAX - 1,
            u64::MAX,
        ];
        all[self.below(9) as usize]
    }

    fn position(&mut self) -> Position {
        Position {
            incarnation: if self.flip() { 0 } else { self.extreme() },
            index: self.extreme(),
        }
    }
}

/// One subscriber, through all of its subscriptions.
struct Shop {
    at: (usize, Ticket),
    cursor: String,
    seen: BTreeSet<Slot>,
    has_had_a_gap: bool,
}

struct Play {
    world: World,
    dice: Dice,
    liars: [Scripted; 2],
    /// What the liars may say again, at any time and under any id.
    said: Vec<Reply>,
    signed: Vec<SignedTransfer>,
    calls: BTreeMap<Ticket, (Option<Query>, Option<Slot>)>,
    shops: Vec<Shop>,
    tickets: Ticket,
}

impl Play {
    fn refusal(&mut self) -> VoteRefusal {
        let number = self.dice.extreme();
        match self.dice.below(6) {
            0 => VoteRefusal::Gap { next: number },
            1 => VoteRefusal::Unfunded { available: number },
            2 => VoteRefusal::Unopened,
            3 => VoteRefusal::Settled,
            4 => VoteRefusal::TooDeep {
                depth: number as u16,
            },
            _ => VoteRefusal::Conflict(Box::new(self.any_transfer())),
        }
    }

    fn any_transfer(&mut self) -> SignedTransfer {
        let back = self.dice.below(self.signed.len().min(12) as u64) as usize;
        self.signed[self.signed.len() - 1 - back]
    }

    fn twist(&mut self, liar: usize, request: &Request, reply: Reply) -> Reply {
        let (id, dice) = (LIARS[liar], &mut self.dice);
        match reply {
            Reply::Vote { mut header, .. } => {
                if dice.below(10) == 0 {
                    header.issued = dice.extreme();
                }
                let mut shortfalls = Vec::new();
                for run in 0..header.leaves.min(6) {
                    let accepted = if dice.below(9) == 0 {
                        dice.extreme()
                    } else {
                        dice.below(2)
                    } as u16;
                    shortfalls.extend((dice.below(3) == 0).then_some(Shortfall { run, accepted }));
                }
                let refusals = shortfalls.iter().map(|_| self.refusal()).collect();
                let vote = Vote::new(
                    &self.world.network,
                    id,
                    &validator_key(id),
                    &header,
                    shortfalls,
                );
                Reply::Vote {
                    header,
                    vote,
                    refusals,
                }
            }
            Reply::Status(status) => Reply::Status(Status {
                clock: dice.extreme(),
                position: dice.position(),
                settled: dice.extreme(),
                queue_ms: dice.extreme(),
                ..status
            }),
            Reply::AccountInfo(mut info) => {
                info.depth = dice.extreme() as u16;
                info.account = info.account.filter(|_| dice.flip()).map(|account| Account {
                    next: dice.extreme(),
                    balance: dice.extreme(),
                    debited: u128::MAX - u128::from(dice.extreme()),
                    ..account
                });
                Reply::AccountInfo(info)
            }
            Reply::ReadBarrier(barrier) if dice.flip() => {
                Reply::ReadBarrier(self.liars[liar].sign(ReadBarrier {
                    position: dice.position(),
                    skipped: (0..dice.below(4)).map(|_| dice.extreme() as u16).collect(),
                    ..barrier.statement
                }))
            }
            Reply::ReadBarrier(whole) => match request {
                Request::Read(read) if dice.flip() => {
                    let lie = |_| Counters {
                        next: dice.extreme() % (1 << 53),
                        credited: u128::MAX - u128::from(dice.extreme()),
                        debited: u128::from(dice.extreme()) << 64,
                        undecided: dice.flip(),
                    };
                    let counters: Vec<_> = read.queries.iter().map(lie).collect();
                    let result = read.result(read.tree(&counters).root());
                    Reply::ReadResult(counters, self.liars[liar].sign(result))
                }
                _ => {
                    let (barrier, waiting) = (whole.statement, vec![dice.extreme() as u16]);
                    Reply::PartBarrier(self.liars[liar].sign(PartBarrier { barrier, waiting }))
                }
            },
            Reply::Notices(mut page) => {
                let recipient = Notices::prefix(&wallet(100 + dice.below(SHOPS)).address());
                page.notices.truncate(dice.below(3) as usize);
                page.notices
                    .extend(dice.flip().then_some(Notice { recipient, name: 7 }));
                let (until, end, gap) = (dice.position(), dice.position(), dice.flip());
                Reply::Notices(Notices {
                    until,
                    end,
                    gap,
                    ..page
                })
            }
            Reply::Payments(mut page) => {
                page.bundles.truncate(dice.below(3) as usize);
                page.bundles.extend(self.world.last.clone());
                let (until, end, gap) = (dice.position(), dice.position(), dice.flip());
                Reply::Payments(Payments {
                    until,
                    end,
                    gap,
                    ..page
                })
            }
            _ => {
                use RequestError::*;
                let all = [Forbidden, NotReady, Busy, Early, Fenced, Unsettled, NotKept];
                Reply::Rejected(all[dice.below(7) as usize])
            }
        }
    }

    /// The world does not say which gateway asked, so the liars answer both.
    fn lie(&mut self, liar: usize, ask: &RequestFrame) {
        let truth = self.liars[liar].answer(ask.clone());
        for _ in 0..self.dice.below(3) {
            let reply = match (self.dice.below(8), truth.clone()) {
                (0..2, Some(truth)) => truth,
                (2, _) if !self.said.is_empty() => {
                    self.said[self.dice.below(self.said.len() as u64) as usize].clone()
                }
                (_, truth) => self.twist(liar, &ask.request, truth.unwrap_or(Reply::Blob(vec![]))),
            };
            self.said.push(reply.clone());
            let id = if self.dice.below(10) == 0 {
                ask.id - self.dice.below(ask.id)
            } else {
                ask.id
            };
            let Ok(frame) = (ReplyFrame { id, reply }).verified(&self.world.network) else {
                continue;
            };
            for gateway in 0..2 {
                self.world
                    .input(gateway, Input::Reply(LIARS[liar], frame.clone()));
            }
        }
    }

    fn run(&mut self, span: Millis) {
        for _ in 0..span.div_ceil(10) {
            self.world.run(10);
            for effect in std::mem::take(&mut self.world.effects) {
                self.take(effect);
            }
        }
        for gateway in &self.world.gateways {
            gateway.validators();
        }
    }

    fn take(&mut self, effect: Effect) {
        match effect {
            Effect::Send { to, ask } => {
                for liar in (0..2).filter(|liar| to.contains(&LIARS[*liar])) {
                    self.lie(liar, &ask);
                }
            }
            Effect::Answered { ticket, result } => {
                match (self.calls.remove(&ticket).expect("one answer each"), result) {
                    ((Some(query), _), Ok(Response::Read(proof))) => {
                        let read = proof.verify(&self.world.network, &query).unwrap();
                        assert!(read.counters.next < 1_000 && read.amount < 1 << 32);
                    }
                    ((_, Some(slot)), Ok(Response::Receipt(receipt))) => {
                        assert_eq!(receipt.transfer().slot(), slot);
                    }
                    _ => {}
                }
            }
            Effect::Payments { ticket, event } => {
                for shop in self.shops.iter_mut().filter(|shop| shop.at.1 == ticket) {
                    for bundle in &event.bundles {
                        let sent: Bundle = decode(&encode(bundle)).unwrap();
                        sent.verify(&self.world.network).unwrap();
                        shop.seen
                            .extend(sent.inclusions.iter().map(|it| it.transfer.slot()));
                    }
                    shop.has_had_a_gap |= event.gap;
                    shop.cursor = event.cursor.clone();
                }
            }
            Effect::Caught(proof) => assert!(LIARS.contains(&proof.voter), "a false accusation"),
            _ => {}
        }
    }

    fn subscribe(&mut self, shop: usize) {
        let (gateway, ticket) = self.shops[shop].at;
        self.world.input(gateway, Input::Unsubscribe(ticket));

        self.tickets += 1;
        let (gateway, ticket) = (self.dice.below(2) as usize, self.tickets);
        self.shops[shop].at = (gateway, ticket);
        let subscribe = Input::Subscribe {
            client: ticket,
            ticket,
            account: wallet(100 + shop as u64).address(),
            cursor: Some(self.shops[shop].cursor.parse().unwrap()),
        };
        self.world.input(gateway, subscribe);
    }

    fn pay(&mut self, gateway: usize) {
        let (sender, client) = (self.dice.below(6), self.dice.below(4));
        let address = wallet(sender).address();
        let next = self.world.validators[1].account(address).next;
        let first = match self.dice.below(30) {
            0 => (1 << 53) - 3,
            1 => 0,
            _ => (next + self.dice.below(3)).saturating_sub(1),
        };
        let amount = if sender == 0 {
            [1, 2, 2 * OPENING_BALANCE][self.dice.below(3) as usize]
        } else {
            1
        };
        let transfers: Vec<_> = (first..=first + self.dice.below(3))
            .map(|sequence| {
                self.world
                    .transfer(sender, sequence, 100 + sequence % SHOPS, amount)
            })
            .collect();
        self.signed.extend(&transfers);
        self.world.submit(gateway, client, transfers);
    }

    fn ask(&mut self, gateway: usize) {
        self.tickets += 1;
        let slot = self.any_transfer().transfer.slot();
        let query = Query {
            nonce: Nonce([self.dice.below(4) as u8; 16]),
            account: slot.sender,
        };
        let call = match self.dice.below(5) {
            0 => Call::Receipt(slot),
            1 => Call::AccountInfo(slot.sender),
            2 => Call::Undecided(UndecidedQuery {
                query,
                after: None,
                blocked: false,
            }),
            _ => Call::Read(query),
        };
        let (client, ticket) = (self.dice.below(3), self.tickets);
        self.calls.insert(ticket, (Some(query), Some(slot)));
        self.world.input(
            gateway,
            Input::Call {
                client,
                ticket,
                call,
            },
        );
    }

    fn step(&mut self) {
        let gateway = self.dice.below(2) as usize;
        let validator = self.dice.below(7) as ValidatorId;
        match self.dice.below(40) {
            0..14 => self.pay(gateway),
            14..24 => self.ask(gateway),
            24..27 => {
                let shop = self.dice.below(SHOPS);
                self.subscribe(shop as usize);
            }
            27..30 => {
                let validator = LIARS[self.dice.below(2) as usize];
                let up = self.dice.below(3) > 0;
                self.world.input(gateway, Input::Link { validator, up });
            }
            30 => {
                // Nobody else can certify while an honest one is away, since the liars' votes may be useless.
                for up in [false, true] {
                    self.world.input(gateway, Input::Link { validator, up });
                }
            }
            31 if self.dice.below(3) == 0 => self.world.validators[usize::from(validator)].wipe(),
            32 => self.world.validators[usize::from(validator)].remembers = self.dice.flip(),
            33 => self.world.now += [900, 7_000, 40_000, 1_000_000][self.dice.below(4) as usize],
            34 => self.world.stall(validator.into(), self.dice.below(8_000)),
            _ => {
                let span = self.dice.below(1_500);
                self.run(span);
            }
        }
        let span = self.dice.below(40);
        self.run(span);
    }
}

fn play(seed: u64) -> (usize, usize) {
    let mut dice = Dice(Digest::of(&[&seed.to_le_bytes()]));
    let settings = Settings {
        siblings: 1,
        feed_sources: 1 + dice.below(3) as usize,
        ..Settings::default()
    };
    let mut world = World::with_settings(7, 20 + dice.below(300), settings);
    for liar in LIARS {
        world.validators[usize::from(liar)].role = Role::Dark;
    }
    let shop = |_| Shop {
        at: (0, 0),
        cursor: "oldest".into(),
        seen: BTreeSet::new(),
        has_had_a_gap: false,
    };
    let mut play = Play {
        liars: LIARS.map(|id| Scripted::new(world.network.clone(), id)),
        signed: vec![world.transfer(0, 0, 100, 1)],
        said: Vec::new(),
        calls: BTreeMap::new(),
        shops: (0..SHOPS).map(shop).collect(),
        tickets: 100,
        world,
        dice,
    };
    play.liars[0].role = Role::SignsAnything;
    (0..SHOPS as usize).for_each(|shop| play.subscribe(shop));
    (0..300).for_each(|_| play.step());
    play.run(45_000);

    assert_eq!(play.world.unanswered, BTreeSet::new());
    assert!(play.calls.is_empty(), "calls that never ended");
    let mut checked = 0;
    for (shop, number) in play
        .shops
        .iter()
        .zip(100..)
        .filter(|(shop, _)| !shop.has_had_a_gap)
    {
        let paid = play.world.confirmed.iter().map(|(transfer, _)| transfer);
        for transfer in paid.filter(|transfer| transfer.recipient == wallet(number).address()) {
            assert!(
                shop.seen.contains(&transfer.slot()),
                "no gap, yet it missed {transfer:?}"
            );
            checked += 1;
        }
    }
    (play.world.confirmed.len(), checked)
}

/// For a longer search, name the seeds: `SEEDS=0..500`.
#[test]
fn nothing_that_liars_say_makes_a_gateway_panic_or_err() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut failed, mut totals) = (Vec::new(), (0, 0));
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        match std::panic::catch_unwind(|| play(seed)) {
            Ok((confirmed, shown)) => totals = (totals.0 + confirmed, totals.1 + shown),
            Err(_) => failed.push(seed),
        }
    }
    assert_eq!(failed, [0_u64; 0], "these seeds failed");
    assert!(
        totals.0 > 0 && totals.1 > 0,
        "receipts, and payments found in feeds: {totals:?}"
    );
}
