//! Rosters: the changes that operators make to a network after its genesis, which is roster 0.
//!
//! A roster can raise the [`Protocol`], move validators, and give seats new keys. Until it is final it is a *draft*. It takes three [`Step`]s, and
//! each needs a quorum's [`Ballot`]s from one checkpoint turn. `roster.rs` in `lantern-safety` says when those are signed.

mod chain;

pub use chain::{Misfit, Rosters};

use crate::{
    Digest, Invalid, LineupId, Member, Protocol, Signature, ValidatorId, crypto::tag, encode,
    invalid::require, marked,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;
use utoipa::ToSchema;

/// An operator's signed word on who holds a seat, and where.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    /// The seat's index in the genesis.
    pub seat: u16,
    /// Who holds it.
    pub member: Member,
    /// Where it listens, as `host:port`.
    pub endpoint: String,
    /// Whatever a later version of the rules needs to know of it. This build ignores it.
    pub extension: String,
    /// The member's signature on all of that, and on the id of the roster before. So no later draft can use it.
    pub signature: Signature,
}

impl Descriptor {
    /// The longest endpoint, and the longest extension, in bytes.
    pub(crate) const MAX_TEXT: usize = 512;

    /// Whether `text` is a `host:port`, with nothing in it that could disguise it on a terminal.
    pub fn is_endpoint(text: &str) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
        let has_parts = |(host, port): (&str, &str)| {
            !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0)
        };
        text.len() <= Self::MAX_TEXT
            && text.bytes().all(is_plain)
            && text.rsplit_once(':').is_some_and(has_parts)
    }

    /// Whether `text` can be a newcomer's name: short, and with nothing in it that could disguise it on a terminal.
    pub fn is_name(text: &str) -> bool {
        let is_plain = |it: char| it.is_alphanumeric() || it == ' ' || it.is_ascii_punctuation();
        (1..=Self::MAX_TEXT).contains(&text.len()) && text.chars().all(is_plain)
    }
}

/// What changes from one roster to the next.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// One more than its predecessor's.
    pub number: u16,
    /// Its predecessor's id. That of the genesis is the network's.
    pub previous: Digest,
    /// The version of the rules, which never falls.
    pub protocol: Protocol,
    /// The seats that change, in rising order.
    pub descriptors: Vec<Descriptor>,
}

impl Roster {
    /// The most seats that one roster changes.
    pub const MAX_DESCRIPTORS: usize = 128;

    /// Its hash.
    pub fn id(&self) -> Digest {
        Digest::of(&[tag::ROSTER, &encode(self)])
    }

    /// The ballot that takes it through `step` in that `turn`, under the zero lineup.
    pub fn ballot(&self, turn: u64, step: Step) -> Ballot {
        let roster = self.id();
        Ballot {
            turn,
            step,
            roster,
            lineup: LineupId::ZERO,
        }
    }
}

/// What a validator says of a draft, in the order in which it says them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Its operator approves. A quorum of these is a *bond*: whoever holds that backs no other draft.
    Back,
    /// It holds this turn's bond. A quorum of these makes the roster *final*.
    Commit,
    /// It holds the final roster, and can run its version. A quorum of these *opens* the roster, which then applies.
    Open,
}

/// One step of one draft, in one turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    /// The time of day, divided by `checkpoint_turn_ms`.
    pub turn: u64,
    /// The step.
    pub step: Step,
    /// The draft's id.
    pub roster: Digest,
    /// The lineup that it counts in. A vote to open names [only its committee](LineupId::of_committee), so clients need know no lineup.
    pub lineup: LineupId,
}

impl BorshSerialize for Ballot {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        marked::write_time(&self.lineup, self.turn, writer)?;
        BorshSerialize::serialize(&(self.step, self.roster), writer)
    }
}

impl BorshDeserialize for Ballot {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (lineup, turn) = marked::read_time(reader)?;
        let (step, roster) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            turn,
            step,
            roster,
            lineup,
        })
    }
}

impl Ballot {
    /// Checks that a vote to open names no lives.
    pub(crate) fn check_fields(&self) -> Result<(), Invalid> {
        require(
            self.step != Step::Open || self.lineup == LineupId::of_committee(self.lineup.committee),
            Invalid::Encoding,
        )
    }
}

/// One validator's signature on a ballot.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct BallotSignature {
    /// Who signed.
    #[schema(value_type = u16)]
    pub signer: ValidatorId,
    /// The signature.
    pub signature: Signature,
}

/// A roster, with a quorum's ballots for one step of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvedRoster {
    /// The roster.
    pub roster: Roster,
    /// The turn of the ballots.
    pub turn: u64,
    /// Their step.
    pub step: Step,
    /// Their signatures, in rising order of signer.
    pub signatures: Vec<BallotSignature>,
    /// The number of the committee that signed. It is left out if that is the genesis's.
    // In full this is their lineup. JSON carries only open rosters, whose ballots name no more of that.
    #[serde(rename = "committee", default, with = "only_committee")]
    #[serde(skip_serializing_if = "LineupId::is_zero")]
    #[schema(value_type = u16)]
    pub lineup: LineupId,
}

mod only_committee {
    use super::LineupId;
    use serde::{Deserialize as _, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(lineup: &LineupId, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u16(lineup.committee)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<LineupId, D::Error> {
        u16::deserialize(from).map(LineupId::of_committee)
    }
}

impl BorshSerialize for ProvedRoster {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.roster, writer)?;
        marked::write_time(&self.lineup, self.turn, writer)?;
        BorshSerialize::serialize(&(self.step, &self.signatures), writer)
    }
}

impl BorshDeserialize for ProvedRoster {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let roster = Roster::deserialize_reader(reader)?;
        let (lineup, turn) = marked::read_time(reader)?;
        let (step, signatures) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            roster,
            turn,
            step,
            signatures,
            lineup,
        })
    }
}

impl ProvedRoster {
    /// The most that one answer lists.
    pub const PAGE: usize = 8;

    /// How far it shows the chain to have got.
    pub fn rank(&self) -> Rank {
        Rank::new(self.roster.number, self.step, self.turn)
    }
}

/// How far a chain of rosters has got. A proof of a higher rank supersedes one of a lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    number: u16,
    step: Step,
    /// Only bonds are ranked by their turns.
    turn: u64,
}

impl Rank {
    /// The rank of a quorum's ballots for the roster with this `number`.
    pub fn new(number: u16, step: Step, turn: u64) -> Self {
        let turn = if step == Step::Back { turn } else { 0 };
        Self { number, step, turn }
    }

    /// The roster with this `number` is open, and no draft after it has a bond.
    pub fn open(number: u16) -> Self {
        Self::new(number, Step::Open, 0)
    }
}
