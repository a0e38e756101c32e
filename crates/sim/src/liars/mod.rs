//! Byzantine validators, called *liars* for short, for the simulator and for real processes.
//!
//! A liar wraps an honest [`Validator`], which keeps its ledger and its log, and changes only what is said.
//! A lie costs at most a signature or two, so a liar takes about the CPU of an honest validator.

mod bad_signatures;
mod checkpoints;
mod feeds;
mod fickle;
mod forges;
mod lives;
mod reads;
mod recovery;
mod refuses;
mod signs_everything;
mod slow;
mod source;
mod spoils_checkpoints;
mod stalls;
mod worst;
mod wrong_batch;

use crate::dice::Dice;
use lantern_protocol::{
    Header, Position, Shortfall, Signed, Statement, Vote, decode,
    wire::{Reply, ReplyFrame, Request, RequestFrame, VoteRefusal},
};
use lantern_validator_rules::{
    Audience, Caller, Connection, Effect, Identity, Input, Machine, Time, Validator,
};
use std::collections::VecDeque;
use strum::VariantArray;

/// A way to lie. Its name, in kebab case, parses and prints.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::IntoStaticStr,
    VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Kind {
    /// Votes for all of every batch, and signs every state.
    SignsEverything,
    /// Refuses at random, for false reasons.
    Refuses,
    /// Spoils its signatures.
    BadSignatures,
    /// Answers a batch with a vote for another.
    WrongBatch,
    /// Gives false barriers, balances and receipts.
    LiesInReads,
    /// Lists phantom entries and false positions, and sends garbage or drips.
    LiesInFeeds,
    /// Gives false reports.
    LiesInRecovery,
    /// Proposes false cuts, signs false states and serves false blobs.
    LiesInCheckpoints,
    /// Seems alive, and does nothing useful.
    Stalls,
    /// Takes two seconds over everything, and is otherwise honest.
    Slow,
    /// Shows its cuts to too few, and signs too late.
    SpoilsCheckpoints,
    /// Lies in its feed and its blobs, and in nothing else.
    LiesAsSource,
    /// Forges entries, checkpoints, locks and barriers that would do harm if believed.
    Forges,
    /// Lies in recoveries, and claims a new life all the time, differently to each peer.
    ClaimsLives,
    /// Is each of the others in turn, but claims no life.
    Fickle,
    /// Does all that it can, in league with its fellows, to slow the network.
    Worst,
}

impl Kind {
    /// Whether it claims without pause under lineups. That ends the life of the honest validator inside it.
    pub fn claims_lives(self) -> bool {
        matches!(self, Self::ClaimsLives | Self::Worst)
    }

    /// Every kind that can be asked for by name.
    pub const NAMED: &[Self] = Self::VARIANTS;

    /// Every kind that a mixed group is drawn from. The worst works only in a league of its own kind.
    pub const ALL: &[Self] = Self::NAMED.split_last().expect("the worst is the last").1;

    /// The kind of the liar at `index` in a mixed group. Any three in a row hold one that signs everything
    /// and one that is fickle, so a few liars tell every lie.
    pub fn mixed(index: usize) -> Self {
        match index % 3 {
            0 => Self::SignsEverything,
            1 => Self::Fickle,
            _ => Self::ALL[1 + index / 3 % (Self::ALL.len() - 2)],
        }
    }

    /// Makes a liar of `validator`, which was restored with `identity`. Its entropy seeds the lies.
    pub fn wrap(self, identity: Identity, validator: Validator) -> Box<dyn Machine> {
        let dice = Dice::new(decode(&identity.entropy[..8]).expect("eight bytes are a number"));
        let mouth = Mouth {
            identity,
            dice,
            now: Time::default(),
            said: VecDeque::new(),
        };
        match self {
            Self::Worst => Box::new(worst::Worst::new(validator, mouth)),
            _ => Box::new(Liar {
                validator,
                lie: self.lie(),
                mouth,
            }),
        }
    }

    fn lie(self) -> Box<dyn Lie> {
        match self {
            Self::SignsEverything => Box::<signs_everything::SignsEverything>::default(),
            Self::Refuses => Box::new(refuses::Refuses),
            Self::BadSignatures => Box::new(bad_signatures::BadSignatures),
            Self::WrongBatch => Box::<wrong_batch::WrongBatch>::default(),
            Self::LiesInReads => Box::new(reads::LiesInReads),
            Self::LiesInFeeds => Box::new(feeds::LiesInFeeds),
            Self::LiesInRecovery => Box::<recovery::LiesInRecovery>::default(),
            Self::LiesInCheckpoints => Box::<checkpoints::LiesInCheckpoints>::default(),
            Self::Stalls => Box::new(stalls::Stalls),
            Self::Slow => Box::<slow::Slow>::default(),
            Self::SpoilsCheckpoints => Box::<spoils_checkpoints::SpoilsCheckpoints>::default(),
            Self::LiesAsSource => Box::new(source::LiesAsSource),
            Self::Forges => Box::<forges::Forges>::default(),
            Self::ClaimsLives => Box::new(recovery::LiesInRecovery::claiming()),
            Self::Fickle => Box::<fickle::Fickle>::default(),
            Self::Worst => {
                unreachable!("it is a machine of its own, and no other liar imitates it")
            }
        }
    }
}

/// Where a reply goes: the connection, and the request's id.
type To = (Connection, u64);

/// What sets one liar apart. By default it does what the validator inside would.
trait Lie: Send {
    /// Sees a request before the validator inside does.
    fn hear(&mut self, _: &mut Mouth, _: To, _: &Request) {}

    /// Says something, or nothing, in place of the validator's reply.
    fn reply(&mut self, mouth: &mut Mouth, to: To, reply: Reply) {
        mouth.reply(to, reply);
    }

    /// Says something, or nothing, in place of the validator's request.
    fn ask(&mut self, mouth: &mut Mouth, audience: Audience, ask: RequestFrame) {
        mouth.said.push_back(Effect::Request(audience, ask));
    }

    /// Time passed.
    fn tick(&mut self, _: &mut Mouth) {}
}

/// What a liar sends its messages with: its validator's identity and key, and a queue of effects.
struct Mouth {
    identity: Identity,
    dice: Dice,
    now: Time,
    said: VecDeque<Effect>,
}

impl Mouth {
    fn reply(&mut self, (connection, id): To, reply: Reply) {
        self.said
            .push_back(Effect::Reply(connection, ReplyFrame { id, reply }));
    }

    fn tell(&mut self, audience: Audience, request: Request) {
        self.said
            .push_back(Effect::Request(audience, RequestFrame { id: 0, request }));
    }

    fn vote(&mut self, to: To, header: Header, short: Vec<(Shortfall, VoteRefusal)>) {
        let (
            Identity {
                network, me, key, ..
            },
            (shortfalls, refusals),
        ) = (&self.identity, short.into_iter().unzip());
        let vote = Vote::new(network, *me, key, &header, shortfalls);
        self.reply(
            to,
            Reply::Vote {
                header,
                vote,
                refusals,
            },
        );
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(
            &self.identity.network,
            self.identity.me,
            &self.identity.key,
            statement,
        )
    }

    fn committee(&self) -> u16 {
        self.identity.network.committee().number()
    }

    /// That of its key.
    fn generation(&self) -> lantern_protocol::Generation {
        let Identity { network, key, .. } = &self.identity;
        let held = network.committee().holder_of(&key.address());
        held.map_or(0, |(_, generation)| generation)
    }

    /// A number near `truth`, or at an extreme.
    fn distort(&mut self, truth: u64) -> u64 {
        let near = self.dice.within(1..=20);
        self.dice.pick(&[
            0,
            truth.saturating_sub(near),
            truth.saturating_add(near),
            u64::MAX,
        ])
    }

    fn false_position(&mut self, truth: Position) -> Position {
        if self.dice.percent(25) {
            Position {
                incarnation: self.distort(truth.incarnation),
                ..truth
            }
        } else {
            Position {
                index: self.distort(truth.index),
                ..truth
            }
        }
    }
}

struct Liar {
    validator: Validator,
    lie: Box<dyn Lie>,
    mouth: Mouth,
}

impl Machine for Liar {
    fn handle(&mut self, now: Time, input: Input) {
        self.mouth.now = now;
        match &input {
            Input::Request(Caller { connection, .. }, ask) => {
                self.lie
                    .hear(&mut self.mouth, (*connection, ask.id), &ask.request);
            }
            Input::Tick => self.lie.tick(&mut self.mouth),
            _ => {}
        }
        self.validator.handle(now, input);
    }

    fn poll(&mut self) -> Option<Effect> {
        while self.mouth.said.is_empty() {
            match self.validator.poll()? {
                Effect::Reply(connection, ReplyFrame { id, reply }) => {
                    self.lie.reply(&mut self.mouth, (connection, id), reply);
                }
                Effect::Request(audience, ask) => self.lie.ask(&mut self.mouth, audience, ask),
                effect => return Some(effect),
            }
        }
        self.mouth.said.pop_front()
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}
