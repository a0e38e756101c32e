//! Voting, settling, finishing, reads, restarts and recovery.
//!
//! Eve opens with two coins and signs three transfers for her first slot and two for her second. Mia and
//! Ned open with nothing. Mia is honest, and spends a coin as soon as she has one.

mod properties;
mod store;
mod world;

pub use properties::{FINISHABLE, FRESH, ONE_VOTE, SOLVENT, UNIQUE};

use crate::{Set, Time, members};

/// An account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the module introduces them")]
pub enum Account {
    Eve,
    Mia,
    Ned,
}

/// A signed transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer {
    /// Eve's first: a coin to Mia.
    ToMia,
    /// Its rival: a coin to Ned.
    ToNed,
    /// Another rival: both coins to Ned, which leaves Eve's second unfunded.
    AllToNed,
    /// Eve's second: a coin to Mia.
    ThenToMia,
    /// Its rival: a coin to Ned.
    ThenToNed,
    /// Mia's first: a coin to Ned.
    Onward,
}

use {Account::*, Transfer::*};

const TRANSFERS: [Transfer; 6] = [ToMia, ToNed, AllToNed, ThenToMia, ThenToNed, Onward];

/// Eve's first slot, her second, and Mia's first.
const SLOTS: usize = 3;

impl Transfer {
    fn bit(self) -> Set {
        1 << self as u8
    }

    fn all_in(set: Set) -> impl Iterator<Item = Self> {
        members(set).map(|member| TRANSFERS[member])
    }

    fn slot(self) -> usize {
        [0, 0, 0, 1, 1, 2][self as usize]
    }

    /// Every transfer for its slot, itself included.
    fn rivals(self) -> Set {
        [0b111, 0b1_1000, 0b10_0000][self.slot()]
    }

    /// Every transfer for the slot before its own.
    fn predecessors(self) -> Set {
        if self.slot() == 1 { ToMia.rivals() } else { 0 }
    }

    fn sender(self) -> Account {
        if self == Onward { Mia } else { Eve }
    }

    fn recipient(self) -> Account {
        if matches!(self, ToMia | ThenToMia) {
            Mia
        } else {
            Ned
        }
    }

    fn amount(self) -> i8 {
        if self == AllToNed { 2 } else { 1 }
    }

    fn touches(self, account: Account) -> bool {
        self.sender() == account || self.recipient() == account
    }
}

/// A batch of one run, of one transfer or two, and when it was issued: 1 at first, and 1 more for each
/// disk lost before it.
pub type Batch = (Time, &'static [Transfer]);

/// The most batches in a scenario.
const BATCHES: usize = 6;

/// What the adversary has to work with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// The batches.
    pub batches: &'static [Batch],
    /// Transfers that are signed but in no batch, for the liar to report as its locks.
    pub decoys: &'static [Transfer],
    /// How many times some validator crashes.
    pub crashes: u8,
    /// The validators that lose their disks, in this order.
    pub losses: &'static [usize],
    /// How each of those starts again. One that is not listed here is [`Start::Wiped`].
    pub starts: &'static [Start],
    /// The account that is read, once, at any time.
    pub read: Option<Account>,
    /// The rule that is weakened.
    pub flaw: Option<Flaw>,
}

/// A start with no witness to say that the disk is whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Its disk is empty or known to be old, so it recovers.
    Wiped,
    /// Its machine has rebooted, so it doubts its disk, which is whole.
    Rebooted,
    /// As that, but the disk has gone back to before all that happens here, as `lantern init` left it.
    RolledBack,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A quorum is one short, or there is one liar too many.
    ShortQuorum,
    /// A vote leaves before its lock is durable.
    VoteBeforeSync,
    /// A vote has a bit for each transfer, rather than a prefix.
    BitPerTransfer,
    /// A run may start with any transfer for a settled slot.
    AnyIdIfSettled,
    /// A validator votes for the transfer that beat its own lock.
    VoteForTheWinner,
    /// A contested slot is unlocked.
    UnlockContested,
    /// A certified transfer is applied without the funds.
    SettleUnfunded,
    /// A receipt holds only its own transfer, and not those before it in its run.
    BareReceipts,
    /// A mark does not wait for open locks.
    MarkAtOnce,
    /// A mark waits for locks from the account, but not to it.
    MarkSendersOnly,
    /// A mark waits for dormant locks too.
    WaitForDormant,
    /// A mark does not say that it skipped a contested lock.
    SkipInSilence,
    /// A validator answers after its own mark, without following a quorum's.
    NoMeeting,
    /// A recovering validator asks for locks, but for no fence.
    NoFence,
    /// It fences at its own clock, not Δ beyond.
    FenceWithoutSkew,
    /// Validators vote on batches from any time in the future.
    NoLimitOnIssue,
    /// A recovering validator counts itself in its quorum.
    RecoverWithSelf,
    /// It counts a peer that doubts its disk.
    RecoverWithDoubters,
    /// A validator that doubts its disk counts itself, as if after a timeout.
    DoubtWithSelf,
    /// It does so only if it has settled nothing, as at a network's first start.
    NewWithSelf,
    /// It adopts locks, but does not follow the feeds.
    RecoverWithoutFollowing,
    /// Of two reported locks it keeps the first, and votes for that.
    AdoptFirst,
    /// Of three reported locks it keeps the first two, and does not note that there were more.
    DropInSilence,
    /// It does not take on a peer's note that there were more.
    IgnoreOthersDrops,
    /// It takes Eve's depth for one, and drops the reported locks beyond that instead of refusing the report.
    DropDeepLocks,
    /// It reports the locks that it voted for, but not those that it adopted.
    HideAdopted,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn start(&self, loss: usize) -> Start {
        self.starts.get(loss).copied().unwrap_or(Start::Wiped)
    }

    fn signed(&self) -> Set {
        let batched = self.batches.iter().flat_map(|(_, run)| *run);
        batched
            .chain(self.decoys)
            .fold(0, |set, transfer| set | transfer.bit())
    }
}
