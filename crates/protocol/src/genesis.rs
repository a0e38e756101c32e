//! The genesis: the committee, the opening balances and the parameters. Its hash is the network's id.

use crate::{Digest, Member, Millis, Protocol, State, decimal, text::Amount};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;
use utoipa::ToSchema;

/// What all validators must agree on, apart from the committee and the balances.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Δ: how far ahead of a validator's clock a batch may be issued.
    #[schema(value_type = u64)]
    pub skew_ms: Millis,
    /// W: how long a batch may take to arrive.
    #[schema(value_type = u64)]
    pub delay_ms: Millis,
    /// The time between chances to propose a cut. Computing a state under load should take less.
    #[schema(value_type = u64)]
    pub checkpoint_turn_ms: Millis,
    /// How much log makes a new checkpoint due.
    pub checkpoint_bytes: u64,
    /// How many accounts each chunk of a state holds.
    pub chunk_accounts: u32,
    /// What it takes to open an account, and what an account can never spend. Unless it is zero,
    /// payments can open at most `supply / reserve` accounts. It is also the price of depth, so zero is for tests only.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub reserve: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            skew_ms: 2_000,
            delay_ms: 3_000,
            checkpoint_turn_ms: 30_000,
            checkpoint_bytes: 1536 << 20,
            chunk_accounts: 32_768,
            reserve: 0,
        }
    }
}

impl Parameters {
    /// How old a live batch can seem, if its gateway's clock is Δ behind and it takes W to arrive.
    pub fn arrival_age(&self) -> Millis {
        self.skew_ms + self.delay_ms
    }

    /// How far a validator's ledger may be ahead of a proposer's, in time, and still agree on its cut.
    pub fn cut_margin(&self) -> Millis {
        self.cut_lag().min(self.delay_ms)
    }

    /// How far a validator's ledger may be behind a proposer's, in time, and still agree on its
    /// cut.
    pub fn cut_lag(&self) -> Millis {
        self.checkpoint_turn_ms / 3
    }
}

/// The founding document of a network.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of the formats: [`Genesis::VERSION`].
    pub version: u16,
    /// The network's name, for people.
    pub name: String,
    /// Whether this network's money is worthless, so that test keys may be used on it.
    pub test: bool,
    /// How many of an amount's digits people write after the point.
    pub decimals: u8,
    /// The committee's epoch. Votes sign it, so that a later committee can be told from this one. Its high 32 bits
    /// are the version of the rules that the network began with: see [`Genesis::EPOCH`].
    pub epoch: u64,
    /// The committee. A validator's index here is its id.
    pub validators: Vec<Member>,
    /// The parameters.
    pub parameters: Parameters,
    /// The sum of all balances, now and for ever.
    #[serde(with = "decimal")]
    #[schema(value_type = Amount)]
    pub supply: u64,
    /// The opening balances.
    pub state: State,
    /// What people call the money, such as `USD`: up to 12 letters and digits. It is last, and is written with no
    /// length, so that a network that names no asset has the bytes and the id that it always had.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    #[borsh(serialize_with = "write_asset", deserialize_with = "read_asset")]
    pub asset: String,
}

/// The longest name of an asset. It must fit beside an amount on a phone's button.
pub(crate) const MAX_ASSET: usize = 12;

fn write_asset(asset: &str, writer: &mut impl io::Write) -> io::Result<()> {
    writer.write_all(asset.as_bytes())
}

fn read_asset(reader: &mut impl io::Read) -> io::Result<String> {
    io::read_to_string(reader)
}

impl Genesis {
    /// The only version that this build understands.
    pub const VERSION: u16 = 1;

    /// The epoch of a new network, which [thaws](crate::Network::thaws) from the start. The mark is here, and not in `version`,
    /// because a client that knows nothing of lanes takes any epoch, and so can still pay on such a network.
    pub const EPOCH: u64 = Self::epoch_of(Protocol::NEWEST);

    /// The epoch of a network that begins with that version of the rules.
    pub const fn epoch_of(protocol: Protocol) -> u64 {
        (protocol.0 as u64) << 32
    }

    /// The epoch of a network that takes the place of the one with the id `former`. Its low 32 bits name that, and are odd.
    pub fn epoch_after(former: &Digest) -> u64 {
        let [a, b, c, d, ..] = former.0;
        Self::EPOCH | u64::from(u32::from_be_bytes([a, b, c, d]) | 1)
    }

    /// Whether it takes the place of another network. Its accounts then have a past, though their sequences begin again.
    pub fn is_founded_again(&self) -> bool {
        self.protocol() >= Protocol::LINEUPS && self.epoch % 2 == 1
    }

    /// Whether that other network has the id `former`.
    pub fn follows(&self, former: &Digest) -> bool {
        self.is_founded_again() && self.epoch as u32 == Self::epoch_after(former) as u32
    }

    /// The version of the rules that the network began with.
    pub fn protocol(&self) -> Protocol {
        Protocol((self.epoch >> 32) as u32)
    }
}
